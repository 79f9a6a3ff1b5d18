"""A process may hold POSIX and OFD locks through one description."""

import fcntl

from support.file_model import MIB
from support.locks import lock_description, try_lock

OFD_RANGE = (0, 1)  # Start and length.
POSIX_RANGE = (1, 10)  # Length and start.


def test_posix_lock_keeps_its_owner_beside_an_ofd_lock(testbed):
    first_file, _ = testbed.open_base_file(size=MIB)
    second_file = testbed.open_file(first_file.path)
    lock_description(first_file.descriptor, fcntl.LOCK_EX, *OFD_RANGE)
    first_file.close_duplicate()
    fcntl.lockf(first_file.descriptor, fcntl.LOCK_EX, *POSIX_RANGE)
    assert try_lock(fcntl.lockf, second_file.descriptor, fcntl.LOCK_EX, *POSIX_RANGE)
    fcntl.lockf(first_file.descriptor, fcntl.LOCK_UN, *POSIX_RANGE)
    lock_description(first_file.descriptor, fcntl.LOCK_UN, *OFD_RANGE)
    assert try_lock(fcntl.lockf, testbed.open_file(testbed.remote / "model").descriptor)
