"""A bind mount of one file, beside opens of the file's name on the same host."""

import errno
import os

import pytest

from support.jobs import Job

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount and unmount")

MAP_AND_CLOSE = """
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
with open(path, "rb") as file:
    address = ctypes.c_void_p(libc.mmap(None, 4, mmap.PROT_READ, mmap.MAP_PRIVATE, file.fileno(), 0))
"""


@pytest.fixture
def container(testbed, tmp_path):
    """A job whose `path` is a bind mount of a kernel inode that the name no longer leads to."""
    (testbed.remote / "model").write_bytes(b"1111")
    volume = tmp_path / "volume"
    volume.touch()
    container = Job(testbed, prefix=["unshare", "--mount"])
    container.run_statements(f"subprocess.check_call(['mount', '--bind', path, '{volume}']); path = '{volume}'")
    container.run_statements(MAP_AND_CLOSE)
    (testbed.remote / "model").write_bytes(b"2222")
    (testbed.local / "model").read_bytes()
    container.run_statements("libc.munmap(address, 4)")
    return container


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/file-bind-mount-splits-local-writers.md")
def test_bind_mount_shares_the_open_file_of_its_host_after_a_mapping_has_ended(testbed, container):
    job = Job(testbed).run_statements("fd = os.open(path, os.O_RDWR); os.pwrite(fd, b'A', 0)")
    container.run_statements("fd = os.open(path, os.O_RDWR); os.pwrite(fd, b'B', 3); os.fsync(fd); os.close(fd)")
    job.run_statements("os.fsync(fd)")
    testbed.assert_head(b"A22B")


def test_writer_through_a_superseded_bind_mount_is_refused_beside_one_by_name(testbed, container):
    job = Job(testbed).run_statements("fd = os.open(path, os.O_RDWR); os.pwrite(fd, b'A', 0)")
    container.run_statements("os.open(path, os.O_RDWR)", errno.ESTALE)
    job.run_statements("os.close(fd)")
    container.run_statements("fd = os.open(path, os.O_RDWR); os.pwrite(fd, b'B', 3); os.close(fd)")
    testbed.assert_head(b"A22B")


def test_writer_by_name_joins_one_through_a_superseded_bind_mount(testbed, container):
    Job(testbed).run_statements("fd = os.open(path, os.O_RDONLY)")
    container.run_statements("fd = os.open(path, os.O_RDWR); os.pwrite(fd, b'B', 3)")
    Job(testbed).run_statements("fd = os.open(path, os.O_RDWR); os.pwrite(fd, b'A', 0); os.fsync(fd)")
    container.run_statements("os.fsync(fd)")
    testbed.assert_head(b"A22B")
