"""A bind mount of one file, beside opens of the file's name on the same host."""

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the superseded kernel inode opens the file again")
def test_bind_mount_shares_the_open_file_of_its_host_after_a_mapping_has_ended(testbed, tmp_path):
    (testbed.remote / "model").write_bytes(b"1111")
    volume = tmp_path / "volume"
    volume.touch()
    container = Job(testbed, prefix=["unshare", "--mount"])
    container.run_statements(f"subprocess.check_call(['mount', '--bind', path, '{volume}']); path = '{volume}'")
    container.run_statements(MAP_AND_CLOSE)
    (testbed.remote / "model").write_bytes(b"2222")
    (testbed.local / "model").read_bytes()
    container.run_statements("libc.munmap(address, 4)")

    job = Job(testbed).run_statements("fd = os.open(path, os.O_RDWR); os.pwrite(fd, b'A', 0)")
    container.run_statements("fd = os.open(path, os.O_RDWR); os.pwrite(fd, b'B', 3); os.fsync(fd); os.close(fd)")
    job.run_statements("os.fsync(fd)")
    testbed.assert_head(b"A22B")
