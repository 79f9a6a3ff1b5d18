"""A tree restore supersedes the uncommitted writes to a file whose head is that of the snapshot."""

import os

import pytest

from harness.processes import wait_until
from support.file_model import MIB, generate_bytes, get_errno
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
        if base:
            job.run_statements("os.close(os.dup(fd))")  # Stores the key. A killed close has only 1 s for that.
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


def test_tree_restore_keeps_a_draft_that_is_still_uploading(testbed):
    directory = testbed.remote / "run"
    directory.mkdir()
    (directory / "model").touch()
    testbed.cluster.run("policy", "set", directory, "commit=fsync")
    testbed.cluster.run("snapshot", "create", directory, "best")
    host = testbed.add_host()
    with testbed.stall_call("puts", (host / "run/model").write_bytes, generate_bytes(MIB)):
        testbed.cluster.run("restore", directory, "best")
    testbed.cluster.run("snapshot", "delete", directory, "best")

    def read_outcome():
        is_saved = any(entry["size"] == MIB for entry in testbed.get_log("run/model"))
        return "saved" if is_saved else "lost" if host.get_counter("lost_drafts") else None

    assert wait_until(read_outcome, "the outcome of the draft") == "saved"
