"""A lock belongs to the description that took it, and a refused request belongs to nobody."""

import errno
import fcntl
import os

import pytest

from harness.cluster import wait_until
from support.file_model import MIB, BackgroundCall, Mapping, expect_errno, requires_shared_mappings
from support.locks import find_conflict, lock_description, try_lock

CONTENDER_COUNT = 3


@pytest.fixture
def single_cpu():
    """The kernel then gives the address of a closed description to this thread's next one."""
    cpu_ids = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(cpu_ids)})
    yield
    os.sched_setaffinity(0, cpu_ids)


@requires_shared_mappings
@pytest.mark.parametrize("set_lock", [fcntl.flock, lock_description])
def test_lock_of_a_mapping_excludes_the_next_descriptions(testbed, single_cpu, set_lock):
    file, _ = testbed.open_base_file(size=MIB)
    remote_file = testbed.open_file(testbed.remote / "model")
    set_lock(file.descriptor, fcntl.LOCK_EX)
    with Mapping(file.descriptor, MIB) as mapping:
        file.close()
        for contender in [testbed.open_file(file.path) for _ in range(CONTENDER_COUNT)]:
            assert not try_lock(set_lock, contender.descriptor)
            set_lock(contender.descriptor, fcntl.LOCK_UN)
        assert not try_lock(set_lock, remote_file.descriptor)
        mapping.store_random(file.expected, 0, 100)
    wait_until(lambda: try_lock(set_lock, remote_file.descriptor), "the end of the lock")
    testbed.assert_head(file.expected)


def test_posix_lock_keeps_its_owner_after_a_child_has_closed_its_descriptor(testbed):
    first_file, _ = testbed.open_base_file(size=MIB)
    second_file = testbed.open_file(first_file.path)
    fcntl.lockf(first_file.descriptor, fcntl.LOCK_EX)
    os.waitpid(os.posix_spawnp("true", ["true"], os.environ), 0)
    assert try_lock(fcntl.lockf, second_file.descriptor)
    fcntl.lockf(second_file.descriptor, fcntl.LOCK_UN)
    assert try_lock(fcntl.lockf, testbed.open_file(testbed.remote / "model").descriptor)


def test_refused_lock_keeps_the_rows_of_a_logger(testbed):
    testbed.cluster.run("policy", "set", testbed.local.directory, "conflict=append")
    append_flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND
    logger = testbed.open_file(testbed.local / "log", append_flags)
    locker = testbed.open_file(logger.path, os.O_RDONLY)
    os.write(logger.descriptor, b"first\n")
    logger.close_duplicate()  # A lock call waits for seconds for the release of a handle that seems closed.
    remote_file = testbed.open_file(testbed.remote / "log", append_flags)
    os.write(remote_file.descriptor, b"remote\n")
    remote_file.fsync()

    lock_call = BackgroundCall(fcntl.flock, locker.descriptor, fcntl.LOCK_EX)
    wait_until(
        lambda: lock_call.done() or find_conflict(remote_file.descriptor, fcntl.LOCK_EX)[0] == fcntl.F_WRLCK,
        "the key of the lock",
    )
    testbed.open_file(logger.path, append_flags)
    os.write(logger.descriptor, b"second\n")
    with expect_errno(errno.ESTALE):
        lock_call.result()

    os.write(logger.descriptor, b"third\n")
    logger.fsync()
    testbed.assert_head(b"first\nremote\nsecond\nthird\n", "log")
