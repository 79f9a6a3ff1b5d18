"""An mtime appears together with the bytes that it describes, because mirrors compare only size and mtime."""

import errno
import os

import pytest

from harness.cluster import wait_until
from support.file_model import BackgroundCall, expect_errno
from support.interceptors import refuse_commit, use_intercepted_mount
from support.live_mounts import SHORT_TIMEOUT_CONFIG

EXPLICIT_MTIME_NS = 1_500_000_000_123_456_789


def get_head_mtime(testbed):
    descriptor = os.open(testbed.cold / "model", os.O_RDONLY)
    try:
        return os.fstat(descriptor).st_mtime_ns
    finally:
        os.close(descriptor)


def set_explicit_mtime(file):
    os.utime(file.descriptor, ns=(0, EXPLICIT_MTIME_NS))
    assert os.fstat(file.descriptor).st_mtime_ns == EXPLICIT_MTIME_NS


def test_explicit_mtime_of_a_dirty_file_is_committed_with_its_bytes(testbed):
    file, _ = testbed.open_base_file()
    base_mtime = get_head_mtime(testbed)
    file.write_random()
    set_explicit_mtime(file)
    assert get_head_mtime(testbed) == base_mtime
    file.close()
    assert get_head_mtime(testbed) == EXPLICIT_MTIME_NS


@pytest.mark.parametrize("cause", ["outage", "policy"])
def test_explicit_mtime_is_discarded_with_its_bytes(testbed, cause):
    testbed.use_private_mount(SHORT_TIMEOUT_CONFIG)
    if cause == "policy":
        testbed.cluster.run("policy", "set", testbed.remote.directory, "commit=fsync")
    file, base = testbed.open_base_file() if cause == "outage" else open_synced_file(testbed)
    base_mtime = get_head_mtime(testbed)
    if cause == "outage":
        with testbed.stall_store("puts"), expect_errno(errno.EIO):
            write_and_close(file)
    else:
        write_and_close(file)
    testbed.assert_draft(base, file.expected)
    assert get_head_mtime(testbed) == base_mtime
    wait_until(lambda: (testbed.local / "model").stat().st_mtime_ns == base_mtime, "the local mtime", timeout=10)


@pytest.mark.parametrize("is_applied", [False, True])
def test_explicit_mtime_after_a_failed_fsync_appears_with_its_bytes(testbed, is_applied):
    interceptor = use_intercepted_mount(testbed)
    file, base = testbed.open_base_file()
    base_mtime = get_head_mtime(testbed)
    file.write_random(0)

    def apply_and_refuse_commit(body, forward):
        response = forward()
        return refuse_commit(body, lambda: response)

    with interceptor.use_rule(apply_and_refuse_commit if is_applied else refuse_commit), expect_errno(errno.EIO):
        file.fsync()
    set_explicit_mtime(file)
    testbed.assert_head(file.expected if is_applied else base)
    assert get_head_mtime(testbed) == (EXPLICIT_MTIME_NS if is_applied else base_mtime)
    file.close()
    testbed.assert_head(file.expected)
    assert get_head_mtime(testbed) == EXPLICIT_MTIME_NS


def open_synced_file(testbed):
    creator = testbed.open_file(testbed.remote / "model", os.O_RDWR | os.O_CREAT)
    base = creator.write_random(0)
    creator.fsync()
    creator.close()
    return testbed.open_file(testbed.local / "model", os.O_RDWR, base), base


def write_and_close(file):
    file.write_random(0)
    set_explicit_mtime(file)
    file.close()


def test_touch_of_a_dirty_file_reaches_other_hosts_at_once(testbed):
    file, _ = testbed.open_base_file()
    base_mtime = get_head_mtime(testbed)
    file.write_random()
    os.utime(file.descriptor)
    touch_time = get_head_mtime(testbed)
    assert touch_time > base_mtime
    file.close()
    assert get_head_mtime(testbed) > touch_time


def test_truncation_of_a_dirty_file_to_its_size_publishes_no_mtime(testbed):
    file, base = testbed.open_base_file()
    base_mtime = get_head_mtime(testbed)
    file.write_random()
    file.truncate(len(base))
    assert get_head_mtime(testbed) == base_mtime
    file.close()
    assert get_head_mtime(testbed) > base_mtime


def test_explicit_mtime_during_an_upload_is_that_of_the_commit(testbed):
    file, _ = testbed.open_base_file()
    with testbed.stall_store("puts"):
        file.write_random()
        close_call = BackgroundCall(file.close_duplicate).wait_until_blocked()
        set_explicit_mtime(file)
    close_call.result()
    assert get_head_mtime(testbed) == EXPLICIT_MTIME_NS


def test_commit_does_not_have_the_mtime_of_a_later_write(testbed):
    file, _ = testbed.open_base_file()
    with testbed.stall_store("puts") as wait_for_stall:
        file.write_random(0, 100)
        first_mtime = os.fstat(file.descriptor).st_mtime_ns
        close_call = BackgroundCall(file.close_duplicate).wait_until_blocked()
        wait_until(lambda: testbed.local.get_counter("barrier_seconds_count"), "the barrier of the close")
        wait_for_stall()
        file.write_random(100, 100)
    close_call.result()
    assert get_head_mtime(testbed) == first_mtime
    file.close()
    assert get_head_mtime(testbed) > first_mtime


def test_ctime_after_fsync_is_the_stored_one(testbed):
    with (testbed.local / "model").open("wb", buffering=0) as file:
        file.write(b"new")
        os.fstat(file.fileno())  # The kernel caches the ctime of the write.
        os.fsync(file)
        assert os.fstat(file.fileno()).st_ctime_ns == (testbed.remote / "model").stat().st_ctime_ns


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/git-rebase-sees-false-local-changes.md")
def test_close_keeps_the_ctime_that_the_writer_saw(testbed):
    with (testbed.local / "source").open("wb", buffering=0) as file:
        file.write(b"new")
        expected_ctime = os.fstat(file.fileno()).st_ctime_ns
    assert (testbed.local / "source").stat().st_ctime_ns == expected_ctime
