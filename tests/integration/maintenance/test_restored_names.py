"""A file or directory that a restore of the metadata brings back works on the host that had removed it."""

import os
import shutil
import subprocess

import pytest

from support.backups import take_backup


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(meta=1, stores=1)


def roll_back_metadata(cluster, backup_id):
    cluster.run_with_config("metadata", "restore", "--from-store", "--id", backup_id, "--overwrite")


@pytest.mark.parametrize("is_replaced", [False, True])
def test_save_to_a_restored_file_commits_beside_a_reader_of_the_removed_one(cluster, is_replaced):
    path, remote_path = (mount / "model" for mount in cluster.mounts)
    path.write_bytes(b"first")
    backup_id = take_backup(cluster)
    with path.open("rb"):
        if is_replaced:
            path.with_name("temporary").write_bytes(b"second")
            path.with_name("temporary").replace(path)
        else:
            path.unlink()
        roll_back_metadata(cluster, backup_id)
        with path.open("wb", buffering=0) as file:
            file.write(b"third")
            os.fsync(file)
        assert remote_path.read_bytes() == b"third"


@pytest.mark.parametrize("is_replaced", [False, True])
def test_restored_directory_has_its_entries_beside_a_process_in_the_removed_one(cluster, is_replaced):
    directory = cluster.mounts[0] / "run"
    directory.mkdir()
    (directory / "model").write_bytes(b"weights")
    backup_id = take_backup(cluster)
    with subprocess.Popen(["cat"], cwd=directory, stdin=subprocess.PIPE):
        if is_replaced:
            (directory / "model").unlink()
            directory.with_name("empty").mkdir()
            directory.with_name("empty").replace(directory)
        else:
            shutil.rmtree(directory)
        roll_back_metadata(cluster, backup_id)
        assert os.listdir(directory) == ["model"]
        assert (directory / "model").read_bytes() == b"weights"
        cluster.kill("mount-0")
        cluster.restart("mount-0")
        assert os.listdir(directory) == ["model"]
