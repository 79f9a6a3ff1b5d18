"""The error for an undone commit survives a directory edit, a closed delta and another host's later commit."""

import errno
import os

import pytest

from support.backups import restore_metadata, take_backup
from support.file_model import get_errno
from support.jobs import sync_path

is_open = pytest.mark.xfail(strict=True, reason="journal/bugs/rollback-marks-are-bypassed.md")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(meta=1, mounts=2, maintenance=0)


def roll_back(cluster, backup_id):
    restore_metadata(cluster, "--from-store", "--id", backup_id, "--overwrite")


def append_row(path, row):
    with path.open("ab", buffering=0) as file:
        file.write(row)
        os.fsync(file)


def test_edit_or_rename_of_a_directory_fails_if_a_shard_was_undone(cluster):
    (directory := cluster.mounts[0] / "step.tmp").mkdir()
    backup_id = take_backup(cluster)
    (directory / "shard").write_bytes(b"step 2")
    roll_back(cluster, backup_id)
    edit = cluster.run("edit", directory, "--", "touch", "{}/_SUCCESS", check=False)
    assert edit.returncode != 0 or get_errno(directory.rename, directory.with_name("step")) == errno.EIO


@is_open
def test_fsync_after_a_closed_delta_reports_the_undone_save(cluster):
    (path := cluster.mounts[0] / "model").write_bytes(b"step 1")
    backup_id = take_backup(cluster)
    path.write_bytes(b"step 2")
    roll_back(cluster, backup_id)
    descriptor = os.open(path, os.O_RDWR)
    os.write(descriptor, b"S")
    assert errno.EIO in (get_errno(os.close, descriptor), get_errno(sync_path, path))


def test_fsync_reports_an_undone_row_that_was_not_the_last(cluster):
    (cluster.mounts[0] / "logs").mkdir()
    cluster.run("policy", "set", cluster.mounts[0] / "logs", "conflict=append")
    paths = [mountpoint / "logs/log" for mountpoint in cluster.mounts]
    append_row(paths[0], b"header\n")
    backup_id = take_backup(cluster)
    for path in paths:
        append_row(path, b"undone\n")
    roll_back(cluster, backup_id)
    assert get_errno(append_row, paths[0], b"later\n") == errno.EIO
