"""Lock files that their holder removes, as filelock does."""

import errno
import fcntl
import os

import pytest

from harness.cluster import wait_until
from support.file_model import expect_errno

LOCK_FILE_FLAGS = os.O_RDWR | os.O_CREAT | os.O_TRUNC
INCREMENT_COUNT = 8


@pytest.mark.parametrize("contents", [b"", b"1234"])
def test_link_count_is_0_after_a_lock_on_a_file_that_the_previous_holder_removed(testbed, contents):
    (testbed.remote / "lock").write_bytes(contents)
    with open(testbed.local / "lock", "ab") as waiter:
        assert os.fstat(waiter.fileno()).st_nlink == 1
        (testbed.remote / "lock").unlink()
        fcntl.flock(waiter, fcntl.LOCK_EX)
        assert os.fstat(waiter.fileno()).st_nlink == 0
        assert not (testbed.local / "lock").exists()


@pytest.mark.parametrize("contents", [b"", b"1234"])
def test_name_leads_to_the_next_lock_file_after_the_renamed_one_is_removed(testbed, contents):
    (testbed.remote / "lock").write_bytes(contents)
    with open(testbed.local / "lock", "r+b") as waiter:
        if not contents:
            (testbed.remote / "lock").write_bytes(b"1234")
        (testbed.remote / "lock").rename(testbed.remote / "released")
        fcntl.flock(waiter, fcntl.LOCK_EX)
        (testbed.remote / "released").unlink()
        (testbed.remote / "lock").write_bytes(b"5678")
        assert (testbed.local / "lock").stat().st_ino == (testbed.remote / "lock").stat().st_ino


def test_name_is_gone_after_a_lock_on_a_file_that_the_previous_holder_renamed(testbed):
    with open(testbed.local / "lock", "ab") as waiter:
        assert (testbed.local / "lock").exists()
        (testbed.remote / "lock").rename(testbed.remote / "released")
        fcntl.flock(waiter, fcntl.LOCK_EX)
        assert not (testbed.local / "lock").exists()


def test_flush_of_a_removed_file_succeeds_only_while_it_is_empty(testbed):
    (testbed.remote / "lock").touch()
    file = testbed.open_file(testbed.local / "lock", LOCK_FILE_FLAGS)
    (testbed.remote / "lock").unlink()
    os.fsync(file.descriptor)
    file.write_random(0, 10)
    with expect_errno(errno.ESTALE):
        file.close()


@pytest.mark.parametrize("is_replaced", [False, True])
def test_close_by_a_refused_waiter_leaves_the_next_lock_file_unchanged(testbed, is_replaced):
    (testbed.remote / "lock").write_bytes(b"first")
    with open(testbed.remote / "lock", "rb") as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        waiter = testbed.open_file(testbed.local / "lock", LOCK_FILE_FLAGS)
        with expect_errno(errno.EAGAIN):
            fcntl.flock(waiter.descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        (testbed.remote / "lock").unlink()
    if is_replaced:
        (testbed.remote / "lock").write_bytes(b"second")
    waiter.close()
    assert [path.read_bytes() for path in testbed.remote.directory.iterdir()] == [b"second"] * is_replaced


def test_lock_through_a_removed_file_that_is_still_open_covers_its_replacement(testbed):
    testbed.open_file(testbed.local / "lock", LOCK_FILE_FLAGS)
    (testbed.remote / "lock").unlink()
    with open(testbed.remote / "lock", "wb") as first, open(testbed.local / "lock", "wb") as second:
        for holder, waiter in ((first, second), (second, first)):
            fcntl.flock(holder, fcntl.LOCK_EX)
            with expect_errno(errno.EAGAIN):
                fcntl.flock(waiter, fcntl.LOCK_EX | fcntl.LOCK_NB)
            fcntl.flock(holder, fcntl.LOCK_UN)


def try_increment_counter(directory, operation):
    descriptor = os.open(directory / "lock", LOCK_FILE_FLAGS)
    try:
        os.fchmod(descriptor, 0o644)
        fcntl.flock(descriptor, operation)
        if os.fstat(descriptor).st_nlink == 0:
            return False
        counter_path = directory / "counter"
        counter_path.write_text(str(int(counter_path.read_text()) + 1))
        (directory / "lock").unlink()
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        return True
    except BlockingIOError:
        return False
    finally:
        os.close(descriptor)


def increment_counter(_, directory, operation):
    success_count = 0
    while success_count < INCREMENT_COUNT:
        success_count += try_increment_counter(directory, operation)


@pytest.mark.parametrize("operation", [fcntl.LOCK_EX, fcntl.LOCK_EX | fcntl.LOCK_NB])
def test_lock_file_that_each_holder_removes_loses_no_update(testbed, operation):
    (testbed.remote / "counter").write_text("0")
    hosts = [testbed.local, testbed.remote] * 3
    children = [testbed.start_process(increment_counter, host.directory, operation) for host in hosts]
    assert [child.wait_for_exit() for child in children] == [0] * len(hosts)
    assert int((testbed.remote / "counter").read_text()) == INCREMENT_COUNT * len(hosts)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="other hosts get the bytes only after a flush")
def test_other_host_reads_the_owner_of_an_open_marker(testbed):
    """filelock.SoftFileLock removes a marker that names no owner."""
    with (testbed.local / "lock").open("xb", buffering=0) as marker:
        marker.write(b"1234\nhost\n")
        with (testbed.remote / "lock").open("rb") as waiter:
            assert waiter.read() == b"1234\nhost\n"


def test_other_host_reads_the_owner_of_an_open_marker_with_commit_always(testbed):
    """A marker that waited for the periodic commit would leave one revision of the log too."""
    testbed.cluster.run("policy", "set", testbed.local / "", "commit=always")
    testbed.use_private_mount()
    with (testbed.local / "log").open("ab", buffering=0) as log:
        for index in range(12):
            log.write(b"row")
            with (testbed.local / str(index)).open("xb", buffering=0) as marker:
                marker.write(b"1234\nhost\n")
                wait_until((testbed.remote / str(index)).read_bytes, "the commit of the marker")
        assert len(testbed.get_log("log")) < 11
