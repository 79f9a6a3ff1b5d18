"""A rollback gives no error to a job whose commits are all present."""

import os

import pytest

from support.backups import list_backups, restore_metadata, take_backup
from support.file_model import get_errno

pytestmark = pytest.mark.xfail(strict=True, reason="journal/bugs/rollback-gives-false-errors.md")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(meta=1, mounts=1, maintenance=0, config={"mount.io_timeout": "8s"})


def roll_back(cluster, backup_id):
    restore_metadata(cluster, "--from-store", "--id", backup_id, "--overwrite")


def test_unchanged_file_stays_syncable_during_an_outage_of_etcd(cluster):
    (path := cluster.mounts[0] / "model").write_bytes(b"step 1")
    roll_back(cluster, take_backup(cluster))
    with path.open("r+b", buffering=0) as file:
        os.fsync(file)
        cluster.pause("meta-0")
        try:
            assert get_errno(os.fsync, file) == 0
        finally:
            cluster.resume("meta-0")


def test_directory_can_be_renamed_after_the_rollback_was_undone(cluster):
    (directory := cluster.mounts[0] / "step.tmp").mkdir()
    (directory / "shard").write_bytes(b"step 1")
    backup_id = take_backup(cluster)
    (directory / "shard.tmp").write_bytes(b"step 2")
    (directory / "shard.tmp").rename(directory / "shard")
    roll_back(cluster, backup_id)
    (preserved_id,) = (backup["id"] for backup in list_backups(cluster) if backup["kind"] == "preserved")
    roll_back(cluster, preserved_id)
    assert get_errno(directory.rename, directory.with_name("step")) == 0
