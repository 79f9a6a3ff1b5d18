"""After a rollback, no call confirms or publishes what it undid, and a job that starts again gets no false error."""

import errno
import os

import pytest

from support.backups import list_backups, lose_etcd_disks, restore_metadata, take_backup
from support.cold_files import MIB, publish_file
from support.file_model import get_errno
from support.jobs import sync_path
from support.maintenance_support import assert_committed


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(meta=1, mounts=1, maintenance=0)


def roll_back(cluster, backup_id):
    restore_metadata(cluster, "--from-store", "--id", backup_id, "--overwrite")


def undo_save(cluster, path):
    """Leaves the contents `step 1`."""
    path.write_bytes(b"step 1")
    backup_id = take_backup(cluster)
    path.write_bytes(b"step 2")
    roll_back(cluster, backup_id)


@pytest.mark.parametrize("delta", [b"", b"S"])
def test_fsync_through_a_new_descriptor_reports_the_undone_save_once(cluster, delta):
    path = cluster.mounts[0] / "model"
    undo_save(cluster, path)
    with path.open("r+b", buffering=0) as file:
        file.write(delta)
        assert [get_errno(os.fsync, file) for _ in range(2)] == [errno.EIO, 0]
    assert get_errno(path.rename, path.with_name("final")) == (0 if delta else errno.EIO)


def test_rewrite_of_the_whole_file_gets_no_error(cluster):
    undo_save(cluster, path := cluster.mounts[0] / "model")
    assert_committed(cluster, "model", publish_file(path, MIB))


def test_recovery_gives_no_error(cluster):
    (directory := cluster.mounts[0] / "step.tmp").mkdir()
    (directory / "shard").write_bytes(b"step 1")
    lose_etcd_disks(cluster)
    restore_metadata(cluster, "--from-store")
    sync_path(directory / "shard")
    directory.rename(directory.with_name("step"))


@pytest.mark.parametrize("shard_name", ["new", "old", "inner/new", "added/new"])
def test_rename_of_a_directory_fails_once_if_a_shard_was_undone(cluster, shard_name):
    directory, other_directory = cluster.mounts[0] / "step.tmp", cluster.mounts[0] / "other"
    (directory / "inner").mkdir(parents=True)
    other_directory.mkdir()
    (directory / "old").write_bytes(b"step 1")
    backup_id = take_backup(cluster)
    (directory / shard_name).parent.mkdir(exist_ok=True)
    (directory / "shard.tmp").write_bytes(b"step 2")
    (directory / "shard.tmp").rename(directory / shard_name)
    roll_back(cluster, backup_id)
    other_directory.rename(other_directory.with_name("renamed"))
    assert [get_errno(directory.rename, directory.with_name("step")) for _ in range(2)] == [errno.EIO, 0]


@pytest.mark.parametrize("is_undo", [False, True])
def test_second_rollback_keeps_the_errors_unless_it_undoes_the_first(cluster, is_undo):
    path, directory = cluster.mounts[0] / "model.tmp", cluster.mounts[0] / "step.tmp"
    path.write_bytes(b"header")
    directory.mkdir()
    older_id, newer_id = take_backup(cluster), take_backup(cluster)
    path.write_bytes(b"step 2")
    (directory / "shard").write_bytes(b"step 2")
    roll_back(cluster, newer_id)
    (preserved_id,) = (backup["id"] for backup in list_backups(cluster) if backup["kind"] == "preserved")
    roll_back(cluster, preserved_id if is_undo else older_id)
    for source in (path, directory):
        assert get_errno(source.rename, source.with_suffix("")) == (0 if is_undo else errno.EIO)
