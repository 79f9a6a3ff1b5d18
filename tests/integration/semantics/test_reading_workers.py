"""A forked worker inherits its parent's handle, and opens the same file again only to read it."""

import os
import signal

import pytest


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
