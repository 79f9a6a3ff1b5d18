"""The cases in which the RELEASE that ends a closed `flock` still affects the next edit."""

import fcntl
import os

import pytest

from support.file_model import requires_shared_mappings
from support.jobs import Job
from support.restricted_mounts import OWN_PID_NAMESPACE, start_restricted_mount

pytestmark = [
    requires_shared_mappings,
    pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/late-lock-release-hits-next-edit.md"),
]

# Unlike the mmap module, this keeps no duplicate of the descriptor.
MAP_FILE = (
    "libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p; size = ctypes.c_long(4); "
    "address = ctypes.c_void_p(libc.mmap(None, size, mmap.PROT_READ, mmap.MAP_PRIVATE, fd, None))"
)
UNMAP_FILE = "libc.munmap(address, size)"
CLOSE_FILE = "os.close(fd)"
CLOSE_AND_EXEC_IN_CHILD = "if os.fork() == 0: os.close(fd); os.execlp('true', 'true')\nos.wait()"
HOLDER_STATEMENTS = {
    "mapped at the close": [MAP_FILE, CLOSE_FILE, UNMAP_FILE],
    "written and mapped at the close": ["os.write(fd, b'base')", MAP_FILE, CLOSE_FILE, UNMAP_FILE],
    "child closed before an exec": [MAP_FILE, CLOSE_AND_EXEC_IN_CHILD, UNMAP_FILE, CLOSE_FILE],
    "used mapping": ["with mmap.mmap(fd, 0) as mapping: mapping[0]", CLOSE_FILE],
    "cached pages": ["idle_fd = os.open(path, os.O_RDWR); open(path, 'rb').read()", CLOSE_FILE],
}


def begin_edit_before_release(testbed, holder_statements, path="model"):
    """Returns a job that has locked `path`, run `holder_statements`, and written through a new descriptor `fd`.

    A duplicate in a socket's queue delays the RELEASE until after that write, as a busy mount does.
    """
    with (testbed.remote / "model").open("wb", 0) as file:
        file.write(b"base")
        os.fsync(file)
    job = Job(testbed, path).run_statements(
        "import socket; sender, receiver = socket.socketpair(); fd = os.open(path, os.O_RDWR); "
        "fcntl.flock(fd, fcntl.LOCK_EX); socket.send_fds(sender, [b'x'], [fd])"
    )
    for statements in holder_statements:
        job.run_statements(statements)
    return job.run_statements("fd = os.open(path, os.O_WRONLY); os.write(fd, b'ed'); receiver.close()")


def read_after_release(testbed):
    with (testbed.cold / "model").open("rb") as next_holder:
        fcntl.flock(next_holder, fcntl.LOCK_SH)
        return next_holder.read()


@pytest.mark.parametrize("trigger", HOLDER_STATEMENTS)
def test_late_release_commits_no_part_of_the_next_edit(testbed, trigger):
    begin_edit_before_release(testbed, HOLDER_STATEMENTS[trigger])
    assert read_after_release(testbed) == b"base"


@pytest.mark.skipif(os.geteuid() != 0, reason="a PID namespace needs root")
def test_late_release_of_a_hidden_holder_commits_no_part_of_the_next_edit(testbed):
    directory = start_restricted_mount(testbed, OWN_PID_NAMESPACE, {"mount.allow_hidden_writers": True})
    begin_edit_before_release(testbed, [CLOSE_FILE], directory / "model")
    assert read_after_release(testbed) == b"base"


def test_late_release_does_not_fail_the_next_edit_with_commit_fsync(testbed):
    testbed.cluster.run("policy", "set", testbed.remote / "", "commit=fsync")
    job = begin_edit_before_release(testbed, HOLDER_STATEMENTS["mapped at the close"])
    read_after_release(testbed)
    job.run_statements("os.write(fd, b'it'); os.fsync(fd)")
