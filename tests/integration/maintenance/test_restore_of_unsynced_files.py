"""A tree restore supersedes the uncommitted writes to a file whose head is that of the snapshot."""

import os

import pytest

from support.file_model import get_errno
from support.jobs import Job, sync_path


@pytest.mark.parametrize("base", [b"", b"good"], ids=["first save", "overwrite"])
@pytest.mark.parametrize("is_killed", [False, True], ids=["closed", "killed"])
@pytest.mark.parametrize("restoring_host", ["local", "remote"])
@pytest.mark.parametrize("renaming_host", ["local", "remote"])
def test_tree_restore_supersedes_unsynced_writes(testbed, base, is_killed, restoring_host, renaming_host):
    directory = testbed.remote / "run"
    directory.mkdir()
    for name in ("model", "unchanged"):
        (directory / name).write_bytes(base)
        sync_path(directory / name)
    unchanged_inode = (directory / "unchanged").stat().st_ino
    testbed.cluster.run("policy", "set", directory, "commit=fsync")
    testbed.cluster.run("snapshot", "create", directory, "best")
    job = Job(testbed, "run/model").run_statements("fd = os.open(path, os.O_WRONLY); os.write(fd, b'bad')")
    if is_killed:
        job.kill_process()
    else:
        job.run_statements("os.close(fd)").exit_process()
    testbed.cluster.run("restore", getattr(testbed, restoring_host) / "run", "best")
    testbed.cluster.run("snapshot", "delete", directory, "best")
    host = getattr(testbed, renaming_host)
    assert get_errno(os.rename, host / "run", host / "final") == 0
    for host in (testbed.local, testbed.remote):
        assert get_errno(sync_path, host / "final/model") == 0
        assert (host / "final/model").read_bytes() == base
    assert (testbed.remote / "final/unchanged").stat().st_ino == unchanged_inode
