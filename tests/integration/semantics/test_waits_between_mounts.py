"""No call waits without a bound for a lock or for space that another call holds."""

import os
import signal
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import pytest

from harness.cluster import wait_until
from harness.processes import list_child_pids
from support.file_model import (
    MIB,
    BackgroundCall,
    Mapping,
    generate_bytes,
    is_waiting_for_mount,
    repeat_in_background,
    requires_backing_mount,
)
from support.jobs import Job


@contextmanager
def stop_process(pid):
    def are_threads_stopped():
        return all("T (stopped)" in (task / "status").read_text() for task in Path(f"/proc/{pid}/task").iterdir())

    os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(are_threads_stopped, f"process {pid} to stop", interval=0.01)
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def wait_for_request(job):
    wait_until(lambda: is_waiting_for_mount(job.process.pid), "a request of the job", interval=0.01)


@requires_backing_mount
def test_msync_passes_a_synchronous_writer_that_was_killed_before_its_first_request(testbed):
    testbed.use_private_mount()
    mount_pid = testbed.local.get_pid()
    (helper_pid,) = list_child_pids(mount_pid)
    expected = bytearray(testbed.publish_file(size=MIB))
    mapper = Job(testbed).run_statements("mapping = mmap.mmap(os.open(path, os.O_RDWR), 0); mapping[0] = 1")
    victim = Job(testbed).run_statements("fd = os.open(path, os.O_WRONLY | os.O_DSYNC)")
    Job(testbed).run_statements("fd = os.open(path, os.O_WRONLY); os.pwrite(fd, b'direct', 10000)")
    expected[0], expected[10000:10006] = 1, b"direct"
    with stop_process(helper_pid):
        mapper.send_statements("mapping.flush(); os._exit(0)")
        wait_until(lambda: "request_wait_answer" in Path(f"/proc/{mapper.process.pid}/wchan").read_text(), "the FSYNC")
        with stop_process(mount_pid):
            victim.send_statements("os.pwrite(fd, b'never', 20000)")
            wait_for_request(victim)  # It has the outer inode's lock.
            victim.process.kill()
            wait_until(lambda: not is_waiting_for_mount(victim.process.pid), "the kernel to drop its GETXATTR")
    assert mapper.process.wait(60) == 0
    assert victim.process.wait(60) == -signal.SIGKILL
    testbed.assert_head(expected)


@requires_backing_mount
def test_msync_gets_staging_space_beside_more_writers_than_it_has_segments(testbed):
    writer_count, mapping_size = 24, 16 * MIB
    testbed.use_private_mount({"mount.staging_size": "8MiB"})
    file = testbed.open_file(testbed.local / "model", os.O_RDWR | os.O_CREAT)
    file.truncate(mapping_size + writer_count * MIB)
    payload = generate_bytes(MIB)
    file.expected[mapping_size:] = payload * writer_count
    writers = [
        partial(os.pwrite, file.descriptor, payload, mapping_size + index * MIB) for index in range(writer_count)
    ]
    with Mapping(file.descriptor, mapping_size) as mapping, Mapping(file.descriptor, 4096) as first_page:
        with repeat_in_background(*writers):
            for _ in range(4):
                mapping.store_random(file.expected, 0, mapping_size)
                BackgroundCall(first_page.msync).result()
    file.fsync()
    testbed.assert_head(file.expected)


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="journal/bugs/killed-writer-waits-for-page-read.md")
def test_killed_writer_does_not_wait_for_the_page_read_of_another_process(testbed):
    reader, _ = testbed.open_base_file(os.O_RDONLY, size=10000)
    writer = Job(testbed).run_statements("fd = os.open(path, os.O_WRONLY)")
    with testbed.stall_call("gets", reader.read, 0, 10000):
        writer.send_statements("os.pwrite(fd, b'x', 0)")
        wait_for_request(writer)
        writer.process.kill()
        BackgroundCall(writer.process.wait).result(5)
