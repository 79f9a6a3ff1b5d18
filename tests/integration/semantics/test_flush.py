"""What fsync and close commit, and when they may return."""

import ctypes
import errno
import mmap
import os
import signal

import pytest

from harness.cluster import wait_until
from support.file_model import (
    CHUNK_SIZE,
    FILE_SIZE,
    MIB,
    BackgroundCall,
    ModelFile,
    apply_write,
    assert_same_bytes,
    check_libc_result,
    generate_bytes,
    libc,
    repeat_in_background,
    run_concurrently,
)
from support.interceptors import use_intercepted_mount
from support.live_mounts import SHORT_TIMEOUT_CONFIG
from support.slot_writers import open_slot_file

RWF_DSYNC = 2
RWF_SYNC = 4
DURABLE_WRITE_METHODS = {
    "fsync": (0, os.fsync),
    "fdatasync": (0, os.fdatasync),
    "close": (0, lambda descriptor: os.close(os.dup(descriptor))),
    "O_SYNC": (os.O_SYNC, None),
    "O_DSYNC": (os.O_DSYNC, None),
    "O_SYNC-O_DIRECT": (os.O_SYNC | os.O_DIRECT, None),
}


@pytest.mark.parametrize("method", DURABLE_WRITE_METHODS)
def test_flush_returns_only_after_the_commit(testbed, method):
    flags, flush = DURABLE_WRITE_METHODS[method]
    testbed.use_private_mount()
    file, base = testbed.open_base_file(os.O_RDWR | flags)
    aligned_data = mmap.mmap(-1, 3 * MIB)
    aligned_data.write(generate_bytes(3 * MIB))

    def write_durably():
        file.write(CHUNK_SIZE - MIB, aligned_data)
        if flush:
            flush(file.descriptor)

    with testbed.stall_call("puts", write_durably) as call:
        testbed.assert_history(base)
        assert not call.done()
    testbed.cluster.kill(testbed.local.name)
    testbed.assert_history(base, file.expected)


@pytest.mark.parametrize("open_flags", [0, os.O_DSYNC], ids=["plain", "O_DSYNC"])
@pytest.mark.parametrize("write_flag", [RWF_DSYNC, RWF_SYNC], ids=["RWF_DSYNC", "RWF_SYNC"])
def test_synchronous_pwritev_is_durable_or_refused(testbed, open_flags, write_flag):
    file, base = testbed.open_base_file(os.O_RDWR | open_flags)
    data = generate_bytes(3 * MIB)
    vector = (ctypes.c_void_p * 2)(ctypes.cast(data, ctypes.c_void_p), len(data))
    try:
        assert check_libc_result(libc.pwritev2(file.descriptor, vector, 1, ctypes.c_long(1000), write_flag)) == len(
            data
        )
    except OSError as error:
        assert error.errno == errno.EOPNOTSUPP and not open_flags
        file.fsync()
        testbed.assert_history(base)
    else:
        apply_write(file.expected, 1000, data)
        testbed.assert_history(base, file.expected)
    file.assert_contents()


@pytest.mark.parametrize("flush", [ModelFile.fsync, ModelFile.close_duplicate], ids=["fsync", "close"])
def test_stalled_flush_commits_one_cut_in_time(testbed, flush):
    file, base = testbed.open_base_file()
    file.write_random(0, MIB)
    states = [file.write_random(3 * CHUNK_SIZE, MIB)]
    with testbed.stall_call("puts", flush, file):
        writer = BackgroundCall(lambda: [file.write_random(0, MIB), file.write_random(3 * CHUNK_SIZE, MIB)])
        if flush is ModelFile.close_duplicate:  # The kernel blocks writers during an fsync.
            writer.result()
    states += writer.result()
    file.fsync()
    history = list(testbed.read_history())
    assert [[base, *states].index(revision) for revision in history] in ([0, 1, 3], [0, 2, 3], [0, 3])


def test_commit_keeps_the_writes_made_during_it(testbed):
    file, base = testbed.open_base_file()
    first_revision = file.write_random(0, 2 * MIB)
    with testbed.stall_call("puts", file.close_duplicate):
        file.write_random(MIB, MIB)
        file.write_random(FILE_SIZE + 10, MIB)
        file.assert_contents()
    file.assert_contents()
    file.fsync()
    file.assert_contents()
    testbed.assert_history(base, first_revision, file.expected)


def test_nonstop_writers_do_not_starve_a_flush(testbed):
    testbed.use_private_mount({"mount.staging_size": "64MiB"})
    writers, file = open_slot_file(testbed, 31, MIB)
    with testbed.inject_faults(bandwidth_mibps=48), writers.write_in_background(file.descriptor):
        wait_until(lambda: min(writers.get_acknowledged_counts()) >= 2, "the writers to fill the staging area")
        minimum_counts = [None]
        for flush in (file.close_duplicate, file.fsync):
            minimum_counts.append(writers.get_acknowledged_counts())
            BackgroundCall(flush).result()
    for revision, counts in zip(testbed.read_history(), minimum_counts, strict=True):
        writers.check_revision(revision, counts)


@pytest.mark.parametrize("second_flush", [ModelFile.fsync, ModelFile.close_duplicate], ids=["fsync", "close"])
def test_second_flush_does_not_join_an_older_one(testbed, second_flush):
    file, base = testbed.open_base_file()
    first_revision = file.write_random(0, 2 * CHUNK_SIZE)

    def flush_and_read_head():
        second_flush(file)
        return (testbed.remote / "model").read_bytes()

    with testbed.stall_call("puts", file.close_duplicate):
        file.write_random(3 * CHUNK_SIZE, 100)
        second_call = BackgroundCall(flush_and_read_head).wait_until_blocked()
    assert_same_bytes(second_call.result(), file.expected)
    testbed.assert_history(base, first_revision, file.expected)


@pytest.mark.parametrize("flush", [ModelFile.fsync, ModelFile.close_duplicate], ids=["fsync", "close"])
def test_running_write_is_wholly_in_or_out_of_a_revision(testbed, flush):
    testbed.use_private_mount({"mount.staging_size": "64MiB"})
    writers, file = open_slot_file(testbed, 1, 16 * MIB)
    minimum_counts = [[0]]
    with writers.write_in_background(file.descriptor):
        for _ in range(8):
            writers.wait_for_writes(2)
            minimum_counts.append(writers.get_acknowledged_counts())
            flush(file)
    for revision, counts in zip(testbed.read_history(), minimum_counts, strict=True):
        writers.check_revision(revision, counts)


def test_failed_flush_keeps_the_writes_and_affects_no_other_file(testbed):
    testbed.use_private_mount({"mount.io_timeout": "8s"})
    file, base = testbed.open_base_file()
    other_file, other_base = testbed.open_base_file(name="other")
    with testbed.inject_faults(error_rate=1):
        file.write_random(0, MIB)
        other_file.write_random()
        for call in [BackgroundCall(file.fsync), BackgroundCall(file.close_duplicate)]:
            with pytest.raises(OSError, match=os.strerror(errno.EIO)):
                call.result()
        file.assert_range(0, MIB)
    other_file.fsync()
    testbed.assert_history(other_base, other_file.expected, name="other")
    file.assert_contents()
    file.fsync()
    testbed.assert_history(base, file.expected)


def test_close_of_a_read_only_handle_commits_nothing(testbed):
    file, base = testbed.open_base_file()
    file.write_random()
    assert_same_bytes(file.path.read_bytes(), file.expected)
    testbed.assert_history(base)
    file.write_random(0, 10)
    file.close()
    testbed.assert_history(base, file.expected)


def run_calls_under_signals(connection, path, data):
    """Calls libc directly, because Python repeats an interrupted call."""
    signal_numbers = []
    signal.signal(signal.SIGALRM, lambda number, frame: signal_numbers.append(number))
    descriptor = os.open(path, os.O_RDWR)
    buffer = ctypes.create_string_buffer(MIB)
    signal.setitimer(signal.ITIMER_REAL, 0.002, 0.002)
    assert check_libc_result(libc.pread(descriptor, buffer, MIB, 3 * CHUNK_SIZE)) == MIB
    for offset, flush in [(0, libc.fsync), (CHUNK_SIZE, libc.close)]:
        os.pwrite(descriptor, data, offset)
        check_libc_result(flush(descriptor))
    signal.setitimer(signal.ITIMER_REAL, 0)
    connection.send((buffer.raw, len(signal_numbers)))


def test_signals_interrupt_no_read_fsync_or_close(testbed):
    base = testbed.publish_file()
    data = generate_bytes(MIB)
    with testbed.inject_faults(latency_ms=200):
        child = testbed.start_process(run_calls_under_signals, testbed.local / "model", data)
        read_bytes, signal_count = child.receive_message()
    assert signal_count >= 3
    assert_same_bytes(read_bytes, base[3 * CHUNK_SIZE :][:MIB])
    first_revision = data + base[MIB:]
    testbed.assert_history(base, first_revision, first_revision[:CHUNK_SIZE] + data + base[CHUNK_SIZE + MIB :])


def test_commit_with_a_lost_reply_applies_once(testbed):
    interceptor = use_intercepted_mount(testbed)
    file, base = testbed.open_base_file()
    file.write_random()
    with interceptor.hold_commits(is_applied=True) as wait_for_commit:
        call = BackgroundCall(file.fsync)
        wait_for_commit()
        newer = testbed.publish_file()
    call.result()
    file.close()
    testbed.assert_history(base, file.expected, newer)


def test_commit_of_unknown_outcome_applies_once_after_a_failed_fsync(testbed):
    interceptor = use_intercepted_mount(testbed, SHORT_TIMEOUT_CONFIG)
    file, base = testbed.open_base_file()
    first_revision = file.write_random()
    with interceptor.hold_commits(is_applied=True) as wait_for_commit:
        with pytest.raises(OSError, match=os.strerror(errno.EIO)):
            file.fsync()
        wait_for_commit()
    newer = testbed.publish_file()
    file.write_random(0, 100)
    file.fsync()
    testbed.assert_history(base, first_revision, newer, file.expected)


def test_delayed_duplicate_of_a_commit_changes_nothing(testbed):
    interceptor = use_intercepted_mount(testbed)
    file, base = testbed.open_base_file()
    first_revision = file.write_random()
    with interceptor.hold_commits(is_applied=False) as wait_for_commit:
        call = BackgroundCall(file.fsync)
        send_duplicate = wait_for_commit()
    call.result()
    file.write_random(0, 100)
    file.fsync()
    assert send_duplicate()[0] == 200
    file.close()
    assert send_duplicate()[0] == 200
    testbed.assert_history(base, first_revision, file.expected)


@pytest.mark.parametrize("fault", ["drop_reply_rate", "corrupt_rate", "error_rate"])
def test_failed_puts_are_retried(testbed, fault):
    file, base = testbed.open_base_file()
    with testbed.inject_faults(**{fault: 0.3}):
        file.write_random(1000, 24 * MIB)
        file.fsync()
    testbed.assert_history(base, file.expected)


def test_hundreds_of_simultaneous_closes_return_and_tear_nothing(testbed):
    testbed.use_private_mount({"mount.staging_size": "32MiB"})
    writers, file = open_slot_file(testbed, 2, 2 * MIB)

    def rename_back_and_forth():
        os.rename(file.path, testbed.local / "renamed")
        os.rename(testbed.local / "renamed", file.path)

    with writers.write_in_background(file.descriptor), repeat_in_background(file.fsync, rename_back_and_forth):
        run_concurrently(lambda _: file.close_duplicate(), range(300))
    file.close()
    counts = None
    for revision in testbed.read_history():
        counts = writers.check_revision(revision, counts)
    assert counts == writers.get_acknowledged_counts()
