"""A call that changes no byte must neither publish another process's edit nor remove the synced mark."""

import fcntl
import os
import signal

import pytest

from support.file_model import (
    FALLOC_FL_KEEP_SIZE,
    FALLOC_FL_PUNCH_HOLE,
    MAPPING_OPEN_FLAGS,
    Mapping,
    check_libc_result,
    libc,
)
from support.jobs import publish_synced_file


def run_idle_call(connection, path, call):
    descriptor = os.open(path, os.O_RDONLY if call.startswith("flock") else os.O_RDWR)
    size = os.fstat(descriptor).st_size
    if call == "truncate":
        os.truncate(path, size)
    elif call == "ftruncate":
        os.ftruncate(descriptor, size)
    elif call == "fallocate":
        os.posix_fallocate(descriptor, 0, size)
    else:
        set_lock = fcntl.flock if call.startswith("flock") else fcntl.lockf
        set_lock(descriptor, fcntl.LOCK_EX)
        if call.endswith("unlock"):
            set_lock(descriptor, fcntl.LOCK_UN)
    os.close(descriptor)
    with open(path, "rb") as file:  # Waits for the RELEASE that ends a flock.
        fcntl.flock(file, fcntl.LOCK_SH)
    connection.send("done")


def run_editor(connection, path, is_mapped):
    """Makes half of an edit. Then it syncs or is killed, as the next message says."""
    descriptor = os.open(path, MAPPING_OPEN_FLAGS if is_mapped else os.O_RDWR)
    if is_mapped:
        Mapping(descriptor, 4096).store(0, b"half")
    else:
        os.write(descriptor, b"half")
    connection.send("edited")
    if connection.recv() == "kill":
        os.kill(os.getpid(), signal.SIGKILL)
    os.fsync(descriptor)
    connection.send("synced")


@pytest.mark.parametrize("call", ["truncate", "ftruncate", "fallocate"])
def test_resize_to_the_same_size_keeps_the_synced_head(testbed, call):
    base = publish_synced_file(testbed)
    path = testbed.local / "model"
    os.utime(path, (1, 1))
    testbed.start_process(run_idle_call, path, call).receive_message()
    testbed.assert_history(base)
    assert (path.stat().st_mtime > 1) == (call != "fallocate")


@pytest.mark.parametrize(
    ("call", "is_mapped", "ending"),
    [
        ("flock", False, "kill"),
        ("flock", False, "sync"),
        ("flock", True, "kill"),
        ("flock_and_unlock", False, "kill"),
        ("lockf", False, "sync"),
        ("lockf", False, "kill"),
        ("lockf_and_unlock", False, "sync"),
        ("truncate", False, "kill"),
        ("ftruncate", False, "kill"),
        ("fallocate", False, "kill"),
    ],
)
def test_idle_process_does_not_publish_the_edit_of_another(testbed, call, is_mapped, ending):
    base = publish_synced_file(testbed)
    editor = testbed.start_process(run_editor, testbed.local / "model", is_mapped)
    editor.receive_message()
    testbed.start_process(run_idle_call, testbed.local / "model", call).receive_message()
    testbed.assert_history(base)
    editor.connection.send(ending)
    if ending == "sync":
        editor.receive_message()
        testbed.assert_history(base, b"half" + base[4:])
    else:
        assert editor.wait_for_exit() == -signal.SIGKILL
        testbed.assert_draft(base, b"half" + base[4:])


@pytest.mark.parametrize("is_mapped", [False, True])
def test_idle_holder_commits_an_edit_that_began_under_its_lock(testbed, is_mapped):
    base = publish_synced_file(testbed)
    holder = testbed.open_file(testbed.local / "model", os.O_RDONLY)
    fcntl.flock(holder.descriptor, fcntl.LOCK_EX)
    testbed.start_process(run_editor, testbed.local / "model", is_mapped).receive_message()
    fcntl.flock(holder.descriptor, fcntl.LOCK_UN)
    testbed.assert_head(b"half" + base[4:])


def test_hole_punch_in_an_empty_file_leaves_no_unsynced_write(testbed):
    testbed.cluster.run("policy", "set", testbed.local / "", "commit=fsync")
    file = testbed.open_file(testbed.local / "tmp", os.O_WRONLY | os.O_CREAT)
    check_libc_result(libc.fallocate(file.descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 4096))
    file.fsync()
    (testbed.remote / "tmp").rename(testbed.remote / "model")
    assert (testbed.cold / "model").read_bytes() == b""
