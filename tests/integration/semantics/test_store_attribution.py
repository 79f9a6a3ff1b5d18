"""Which of the processes that hold a file has made the stores to its mappings."""

import errno
import mmap
import os
import time

import pytest

from support.file_model import MIB, get_errno, requires_shared_mappings
from support.jobs import Job, apply_delta, publish_synced_file

pytestmark = requires_shared_mappings

OPEN_FILE = "fd = os.open(path, os.O_RDWR)"
MAP_FILE = f"{OPEN_FILE}; mapping = mmap.mmap(fd, 0)"
CLOSE_FILE = "mapping.close(); os.close(fd)"
FINISH_WORKER = "os.close(start[1]); result = os.waitpid(worker_id, 0)[1]"


def start_worker(job, first_statements="pass", last_statements="pass"):
    """Forks a worker, which runs `last_statements` at FINISH_WORKER or at the end of `job`."""
    return job.run_statements(
        "start, ready = os.pipe(), os.pipe()\n"
        f"if (worker_id := os.fork()) == 0: os.close(start[1]); {first_statements}; os.write(ready[1], b'x'); "
        f"os.read(start[0], 1); {last_statements}; os._exit(0)\n"
        "os.close(ready[1]); assert os.read(ready[0], 1)"
    )


def start_unsynced_edit(testbed):
    testbed.cluster.run("policy", "set", testbed.remote / "", "commit=fsync")
    return Job(testbed).run_statements(f"{MAP_FILE}; mapping[:3] = b'new'")


@pytest.mark.parametrize("call_name", ["rename", "open"])
def test_call_keeps_the_stores_of_an_inheritor_that_uses_its_mapping(testbed, call_name):
    base = publish_synced_file(testbed)
    job = start_worker(start_unsynced_edit(testbed), "mapping[3:4] = b'1'", "mapping[4:5] = b'2'; mapping.flush()")
    job.run_statements(CLOSE_FILE)
    if call_name == "rename":
        os.rename(testbed.local / "model", testbed.local / "moved")
    else:
        Job(testbed).run_statements(f"{OPEN_FILE}; os.close(fd)")
    job.run_statements(FINISH_WORKER, 0)
    testbed.assert_head(apply_delta(base, b"new12"), "moved" if call_name == "rename" else "model")


def test_unused_mapping_of_an_inheritor_does_not_publish_an_interrupted_save(testbed):
    base = publish_synced_file(testbed)
    start_worker(start_unsynced_edit(testbed)).run_statements(CLOSE_FILE)
    assert get_errno(os.rename, testbed.local / "model", testbed.local / "moved") == errno.EIO
    testbed.assert_head(base)


@pytest.mark.xfail(strict=True, raises=OSError, reason="journal/bugs/threaded-mapping-publishes-interrupted-save.md")
def test_rename_keeps_the_stores_that_a_living_inheritor_has_mapped(testbed):
    """Makes the calls of the previous test, for a worker that would begin to store after the rename."""
    publish_synced_file(testbed)
    start_worker(start_unsynced_edit(testbed)).run_statements(CLOSE_FILE)
    os.rename(testbed.local / "model", testbed.local / "moved")


def test_close_by_an_earlier_idle_opener_does_not_publish_the_stores_of_another_process(testbed):
    base = publish_synced_file(testbed)
    opener = Job(testbed).run_statements(OPEN_FILE)
    editor = Job(testbed).run_statements(f"{MAP_FILE}; mapping[:4] = b'half'")
    opener.run_statements("os.close(fd)")
    testbed.assert_head(base)
    editor.run_statements(CLOSE_FILE)
    testbed.assert_head(apply_delta(base, b"half"))


def test_close_by_an_earlier_opener_commits_the_stores_of_its_child(testbed):
    base = publish_synced_file(testbed)
    opener = start_worker(Job(testbed).run_statements(OPEN_FILE), "mapping = mmap.mmap(fd, 0)", "mapping[1:2] = b'2'")
    Job(testbed).run_statements(f"{MAP_FILE}; mapping[:1] = b'1'")
    opener.run_statements(FINISH_WORKER, 0).run_statements("os.close(fd)")
    testbed.assert_head(apply_delta(base, b"12"))


def start_opener_with_many_mappings(testbed):
    return Job(testbed).run_statements(f"mappings = [mmap.mmap(-1, 1) for _ in range(3000)]; {OPEN_FILE}")


def measure_page_faults(testbed, fault_count):
    """Returns the mount's CPU time in seconds."""
    reader = Job(testbed).run_statements(
        "fd = os.open(path, os.O_RDONLY); mapping = mmap.mmap(fd, 0, access=mmap.ACCESS_READ); "
        "mapping.madvise(mmap.MADV_RANDOM)"
    )
    clock_id = ~testbed.local.get_pid() << 3 | 2  # As clock_getcpuclockid(3) computes it.
    start_time = time.clock_gettime(clock_id)
    reader.run_statements(
        f"for _ in range({fault_count}): mapping.madvise(mmap.MADV_DONTNEED); "
        f"os.posix_fadvise(fd, 0, {MIB}, os.POSIX_FADV_DONTNEED); mapping[0]"
    )
    return time.clock_gettime(clock_id) - start_time


def test_cost_of_a_page_fault_does_not_depend_on_the_mappings_of_an_idle_opener(testbed):
    testbed.use_private_mount()
    testbed.publish_file()
    base_seconds = measure_page_faults(testbed, 5000)
    start_opener_with_many_mappings(testbed)
    start_time = time.monotonic()
    cpu_seconds = measure_page_faults(testbed, 5000)
    assert cpu_seconds < 3 * base_seconds + 1 + (time.monotonic() - start_time) / 8


@pytest.mark.parametrize("mapping_order", ["never", "first", "last"])
def test_death_of_an_opener_whose_checks_were_skipped_counts_only_with_a_mapping(testbed, mapping_order):
    base = publish_synced_file(testbed)
    opener = start_opener_with_many_mappings(testbed)
    measure_page_faults(testbed, 1000)
    if mapping_order == "first":
        opener.run_statements("mapping = mmap.mmap(fd, 0)")
    editor = Job(testbed).run_statements(f"{MAP_FILE}; mapping[:4] = b'edit'")
    if mapping_order == "last":
        opener.run_statements("mapping = mmap.mmap(fd, 0)")
    editor.run_statements(f"mapping[{mmap.PAGESIZE}]")
    if mapping_order != "never":
        opener.run_statements(f"mapping[{mmap.PAGESIZE}] ^= 1")
    opener.kill_process()
    editor.run_statements("os.close(fd)", None if mapping_order == "never" else errno.EIO)
    testbed.assert_head(apply_delta(base, b"edit") if mapping_order == "never" else base)
