"""A write that waits for staging space belongs to the changes that exist when it is applied."""

import errno
import json
import os
import time

from harness.cluster import wait_until
from support.file_model import KIB, MIB, BackgroundCall, assert_same_bytes, is_waiting_for_mount
from support.jobs import WRITE_DELTA, Job, apply_delta, publish_synced_file

STAGING_SIZE = 8 * MIB
BLOCKED_LENGTH = 768 * KIB  # One request, which needs a whole staging segment.


def fill_staging(testbed):
    """The store must hold all puts. Returns the call that writes another file."""
    other_file = testbed.open_file(testbed.local / "other", os.O_WRONLY | os.O_CREAT)
    call = BackgroundCall(lambda: (other_file.write_random(0, 2 * STAGING_SIZE), other_file.close()))
    wait_until(lambda: testbed.local.get_stats()["dirty_bytes"] >= STAGING_SIZE - MIB, "staging to fill")
    return call.wait_until_blocked()


def start_blocked_call(job, statements):
    """Returns once the job has waited for a request in five successive samples."""
    job.send_statements(statements)
    samples = []

    def is_blocked():
        samples.append(is_waiting_for_mount(job.process.pid))
        return samples[-5:] == [True] * 5

    wait_until(is_blocked, "the call to block", interval=0.05)


def read_result(job):
    return json.loads(job.process.stdout.readline())


def test_write_that_waited_during_a_discard_does_not_enter_the_next_save(testbed):
    testbed.use_private_mount({"mount.staging_size": "8MiB"})
    base = publish_synced_file(testbed)
    testbed.open_file(testbed.local / "model", os.O_RDONLY)  # Keeps the file open after the discard.
    survivor = Job(testbed).run_statements("fd = os.open(path, os.O_WRONLY)")
    victim = Job(testbed).run_statements("fd = os.open(path, os.O_WRONLY)")
    with testbed.stall_store("puts"):
        victim.run_statements(f"os.pwrite(fd, b'v' * {MIB}, 0)")
        survivor.run_statements(f"os.pwrite(fd, b's' * {MIB}, {2 * MIB})")
        fill_call = fill_staging(testbed)
        victim.kill_process()
        start_blocked_call(survivor, f"os.pwrite(fd, b's' * {BLOCKED_LENGTH}, {4 * MIB})")
        Job(testbed).run_statements("os.close(os.open(path, os.O_RDONLY))")
    fill_call.result()
    survivor_result = read_result(survivor)
    Job(testbed).run_statements(f"{WRITE_DELTA}; os.fsync(fd)")
    testbed.assert_head(apply_delta(base))
    assert survivor_result == errno.EIO


def test_write_that_waited_during_a_close_is_not_discarded_without_an_error(testbed):
    testbed.use_private_mount({"mount.staging_size": "8MiB", "mount.io_timeout": "15s"})
    base = testbed.publish_file()
    first_closer, writer, second_closer = (
        Job(testbed).run_statements("fd = os.open(path, os.O_RDWR)") for _ in range(3)
    )
    with testbed.stall_store("puts"):
        first_closer.run_statements(f"os.pwrite(fd, b'x' * {MIB}, 0)")
        fill_call = fill_staging(testbed)
        start_blocked_call(writer, f"os.pwrite(fd, b'w' * {BLOCKED_LENGTH}, {MIB})")
        first_closer.send_statements("os.close(fd)")
        time.sleep(0.5)
    assert [read_result(writer), read_result(first_closer)] == [None, None]
    fill_call.result()
    with testbed.stall_store("puts"):
        second_closer.run_statements(f"os.pwrite(fd, b'c', {3 * MIB}); os.close(fd)", expected=errno.EIO)
    writer.send_statements("os.fsync(fd)")
    if read_result(writer) is None:
        head = (testbed.cold / "model").read_bytes()
        assert_same_bytes(head[: 3 * MIB], apply_delta(apply_delta(base), b"w" * BLOCKED_LENGTH, MIB)[: 3 * MIB])
