"""Store disks that are missing at a start, or have damage that nothing has read."""

import os
import shutil
import subprocess

import pytest

from harness.processes import wait_until
from support.cold_files import MIB, publish_file
from support.etcd_members import get_data_directory, run_status
from support.maintenance_support import run_fsck


@pytest.mark.skipif(os.geteuid() != 0, reason="a bind mount needs root")
def test_node_does_not_start_without_its_bind_mounted_disk(start_cluster, tmp_path):
    cluster = start_cluster(stores=1, mounts=0, meta=1, maintenance=0)
    directory = get_data_directory(cluster, "store-0")
    cluster.kill("store-0")
    source = shutil.move(directory, tmp_path / "subdirectory")
    directory.mkdir()

    def start_on_disk():
        subprocess.run(["mount", "--bind", source, directory], check=True)
        try:
            cluster.restart("store-0")
            cluster.kill("store-0")
        finally:
            subprocess.run(["umount", "--lazy", directory], check=True)

    start_on_disk()
    result = cluster.run_cluster_command("restart", "store-0", check=False)
    assert result.returncode != 0 and "is not mounted" in result.stderr
    shutil.rmtree(source)
    source.mkdir()
    start_on_disk()


@pytest.fixture
def rotten_cluster(start_cluster):
    """A cluster in which one copy of a file has a flipped bit. No repair runs."""
    cluster = start_cluster(mounts=1, meta=1, maintenance=0)
    pattern = publish_file(cluster.mounts[0] / "file", MIB)[1000:1064]
    wait_until(lambda: run_status(cluster)["is_fully_redundant"], "full redundancy")
    for path in get_data_directory(cluster, "store-0").glob("data.*"):
        with path.open("r+b", buffering=0) as file:
            if (offset := file.read(16 * MIB).find(pattern)) >= 0:
                os.pwrite(file.fileno(), bytes([pattern[0] ^ 1]), offset)
    return cluster


def test_status_leaves_the_erasure_of_a_disk_to_fsck_which_finds_bit_rot(rotten_cluster):
    assert "Before you erase a disk" in rotten_cluster.run_with_config("status", check=False).stdout
    assert run_fsck(rotten_cluster)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="status reads no file data")
def test_status_finds_bit_rot(rotten_cluster):
    assert not run_status(rotten_cluster)["is_fully_redundant"]
