"""A forked worker inherits its parent's handle, and opens the same file again only to read it."""

import os
import signal

import pytest

from support.file_model import requires_shared_mappings
from support.jobs import Job, publish_synced_file


def edit_beside_worker(connection, path, is_worker_killed):
    descriptor = os.open(path, os.O_RDWR)
    os.pwrite(descriptor, b"first", 0)
    if (worker_id := os.fork()) == 0:
        os.pread(os.open(path, os.O_RDWR), 10, 0)
        if is_worker_killed:
            os.kill(os.getpid(), signal.SIGKILL)
        os._exit(0)
    os.waitpid(worker_id, 0)
    connection.send(None)
    connection.recv()
    os.pwrite(descriptor, b"second", 5)
    os.close(descriptor)


@pytest.mark.parametrize("is_worker_killed", [False, True])
def test_worker_that_only_reads_neither_commits_nor_fails_the_edit_of_its_parent(testbed, is_worker_killed):
    base = testbed.publish_file(size=100)
    parent = testbed.start_process(edit_beside_worker, testbed.local / "model", is_worker_killed)
    parent.receive_message()
    testbed.assert_history(base)
    parent.connection.send(None)
    assert parent.wait_for_exit() == 0
    testbed.assert_history(base, b"firstsecond" + base[11:])


@requires_shared_mappings
@pytest.mark.parametrize(
    "read_statement",
    [
        pytest.param("os.pread(fd, 10, 0)", id="pread"),
        pytest.param(
            "mmap.mmap(fd, 0)[0]",
            id="mmap",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="either mapping may have the stores"),
        ),
    ],
)
def test_worker_that_only_reads_does_not_commit_the_stores_of_its_parent(testbed, read_statement):
    base = publish_synced_file(testbed)
    Job(testbed).run_statements(
        "mapping = mmap.mmap(os.open(path, os.O_RDWR), 0); mapping[:4] = b'half'\n"
        f"if os.fork() == 0: fd = os.open(path, os.O_RDWR); {read_statement}; os._exit(0)\n"
        "assert os.wait()[1] == 0"
    )
    testbed.assert_head(base)
