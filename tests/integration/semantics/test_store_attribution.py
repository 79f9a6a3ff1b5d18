"""Which of the processes that hold a file has made the stores to its mappings."""

import errno
import mmap
import os
import signal
import sys
import time

import pytest

from harness.cluster import wait_until
from support.file_model import (
    KERNEL_VERSION,
    MIB,
    TIMEOUT_SECONDS,
    check_libc_result,
    get_errno,
    libc,
    requires_shared_mappings,
)
from support.jobs import Job, apply_delta, assert_unpublished, publish_synced_file, sync_path

pytestmark = requires_shared_mappings

IN_CLOSE_NOWRITE = 0x10
IN_OPEN = 0x20
INOTIFY_EVENT_SIZE = 16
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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/threaded-mapping-publishes-interrupted-save.md"
)
def test_open_by_the_job_keeps_the_stores_beside_an_unused_mapping(testbed):
    base = publish_synced_file(testbed)
    job = start_worker(start_unsynced_edit(testbed), last_statements="mapping[3:4] = b'1'; mapping.flush()")
    job.run_statements(f"{CLOSE_FILE}; {OPEN_FILE}; os.close(fd)").run_statements(FINISH_WORKER, 0)
    testbed.assert_head(apply_delta(base, b"new1"))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/threaded-mapping-publishes-interrupted-save.md"
)
def test_open_by_an_inheritor_keeps_the_stores_of_its_parent(testbed):
    base = publish_synced_file(testbed)
    job = start_worker(
        start_unsynced_edit(testbed), last_statements=f"{OPEN_FILE}; os.pwrite(fd, b'1', 3); os.fsync(fd)"
    )
    job.run_statements(CLOSE_FILE).run_statements(FINISH_WORKER, 0)
    testbed.assert_head(apply_delta(base, b"new1"))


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


def run_page_faults(testbed, fault_count):
    reader = Job(testbed).run_statements(
        "fd = os.open(path, os.O_RDONLY); mapping = mmap.mmap(fd, 0, access=mmap.ACCESS_READ); "
        "mapping.madvise(mmap.MADV_RANDOM)"
    )
    reader.run_statements(
        f"for _ in range({fault_count}): mapping.madvise(mmap.MADV_DONTNEED); "
        f"os.posix_fadvise(fd, 0, {MIB}, os.POSIX_FADV_DONTNEED); mapping[0]"
    )


def test_cost_of_a_page_fault_does_not_depend_on_the_mappings_of_an_idle_opener(testbed):
    """Counts the listings of those mappings. Each takes over 1 ms, and together they get an eighth of the time."""
    testbed.use_private_mount()
    testbed.publish_file()
    opener = start_opener_with_many_mappings(testbed)
    with open(check_libc_result(libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)), "rb", buffering=0) as events:
        for name in ("maps", "smaps"):
            path = f"/proc/{opener.process.pid}/{name}".encode()
            # Equal events in a row would be merged.
            check_libc_result(libc.inotify_add_watch(events.fileno(), path, IN_OPEN | IN_CLOSE_NOWRITE))
        start_time = time.monotonic()
        run_page_faults(testbed, 5000)
        listing_count = len(events.read(MIB) or b"") / (2 * INOTIFY_EVENT_SIZE)
    assert 0 < listing_count < 500 + (time.monotonic() - start_time) / 8 / 0.001


@pytest.mark.parametrize("mapping_order", ["never", "first", "last"])
def test_death_of_an_opener_whose_checks_were_skipped_counts_only_with_a_mapping(testbed, mapping_order):
    base = publish_synced_file(testbed)
    opener = start_opener_with_many_mappings(testbed)
    run_page_faults(testbed, 1000)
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


def start_job_that_has_read_its_pages(testbed):
    return Job(testbed).run_statements(f"{MAP_FILE}; mapping[:{MIB}]")


@pytest.mark.parametrize("worker_statements", ["mapping[:4]", "mapping[:4] = b'part'; mapping.flush()"])
def test_killed_worker_without_unsynced_stores_does_not_fail_its_parent(testbed, worker_statements):
    base = publish_synced_file(testbed)
    job = start_worker(start_job_that_has_read_its_pages(testbed), worker_statements)
    job.run_statements(f"mapping[:4] = b'full'; os.kill(worker_id, signal.SIGKILL); {FINISH_WORKER}", signal.SIGKILL)
    job.run_statements("os.close(fd)")
    testbed.assert_head(apply_delta(base, b"full"))


def test_stores_of_a_finished_worker_that_its_pool_terminates_are_committed(testbed):
    base = publish_synced_file(testbed)
    job = start_worker(start_job_that_has_read_its_pages(testbed), "mapping[:4] = b'edit'")
    job.run_statements(f"os.kill(worker_id, signal.SIGTERM); {FINISH_WORKER}", signal.SIGTERM).exit_process()
    testbed.assert_head(apply_delta(base, b"edit"))


def start_mapper_without_descriptor(testbed):
    return Job(testbed, prefix=["prlimit", "--core=0"]).run_statements(
        f"sys.path[:0] = {sys.path!r}; from support.file_model import Mapping; "
        f"{OPEN_FILE}; mapping = Mapping(fd, {4 * MIB}); os.close(fd)"
    )


@pytest.mark.xfail(KERNEL_VERSION < (6, 16), strict=False, reason="the exit does not wait for its writeback")
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGABRT])
def test_stores_after_the_close_of_a_killed_process_keep_a_synced_head(testbed, signal_number):
    base = publish_synced_file(testbed)
    job = start_mapper_without_descriptor(testbed)
    job.run_statements(f"mapping.store(0, b'x' * {3 * MIB})").kill_process(signal_number)
    assert_unpublished(testbed, base, apply_delta(base, b"x" * 3 * MIB))
    assert get_errno(sync_path, testbed.local / "model") == errno.EIO


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a finished worker of a pool makes the same calls")
def test_stores_after_the_close_of_a_terminated_process_keep_a_synced_head(testbed):
    base = publish_synced_file(testbed)
    start_mapper_without_descriptor(testbed).run_statements("mapping.store(0, b'half')").kill_process(signal.SIGTERM)
    wait_until(lambda: len(testbed.get_log()) > 1, "the commit or the draft")
    testbed.assert_head(base)


def test_killed_reader_without_a_descriptor_does_not_fail_an_edit(testbed):
    base = publish_synced_file(testbed)
    editor = Job(testbed).run_statements(MAP_FILE)
    reader = start_mapper_without_descriptor(testbed).run_statements("mapping.load(0, 8)")
    editor.run_statements("mapping[:4] = b'half'")
    reader.kill_process()
    time.sleep(0.5)  # For the RELEASE.
    editor.run_statements("mapping[:4] = b'full'; os.close(fd)")
    testbed.assert_head(apply_delta(base, b"full"))


def test_exit_of_one_of_two_mappers_that_store_does_not_publish_the_other(testbed):
    base = publish_synced_file(testbed)
    first, second = start_mapper_without_descriptor(testbed), start_mapper_without_descriptor(testbed)
    second.run_statements(f"mapping.store({MIB}, b'half')")
    first.run_statements("mapping.store(0, b'full')").exit_process()
    time.sleep(0.5)  # For the RELEASE.
    second.run_statements(f"mapping.store({MIB}, b'full')").exit_process()
    wait_until(lambda: len(testbed.get_log()) > 1, "the commit")
    testbed.assert_history(base, apply_delta(apply_delta(base, b"full"), b"full", MIB))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="neither a request nor writeback shows that mapping")
def test_killed_synchronous_handle_that_was_mapped_twice_leaves_a_draft(testbed):
    base = publish_synced_file(testbed)
    killed_process = Job(testbed).run_statements("fd = os.open(path, os.O_RDWR | os.O_DSYNC); mmap.mmap(fd, 0).close()")
    remaining_writer = start_job_that_has_read_its_pages(testbed)
    killed_process.run_statements("mapping = mmap.mmap(fd, 0); mapping[:4] = b'half'").kill_process()
    remaining_writer.run_statements("os.close(fd)", errno.EIO)
    testbed.assert_head(base)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a race: the checks of that opener are being skipped")
def test_killed_opener_that_mapped_twice_during_skipped_checks_leaves_a_draft(testbed):
    testbed.use_private_mount()
    base = publish_synced_file(testbed)
    killed_process = start_opener_with_many_mappings(testbed)
    killed_process.run_statements("mappings += [mmap.mmap(-1, 1) for _ in range(20000)]; mmap.mmap(fd, 0).close()")
    remaining_writer = Job(testbed).run_statements(f"{MAP_FILE}; mapping[0]")
    reader = Job(testbed).run_statements(
        "fd = os.open(path, os.O_RDONLY); os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_RANDOM)"
    )
    reader.run_statements(
        f"for _ in range(1000): os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED); os.pread(fd, 1, {MIB})"
    )
    killed_process.run_statements("mapping = mmap.mmap(fd, 0)")
    remaining_writer.run_statements("mapping[0]")
    killed_process.run_statements("mapping[:4] = b'half'").kill_process()
    remaining_writer.run_statements("try: os.close(fd)\nexcept OSError: pass")
    testbed.assert_head(base)


def test_close_by_a_later_idle_opener_does_not_publish_stores_to_pages_that_a_reader_cached(testbed):
    base = publish_synced_file(testbed)
    editor = Job(testbed).run_statements(f"{MAP_FILE}; open(path, 'rb').read(8); mapping[:4] = b'half'")
    Job(testbed).run_statements(f"{OPEN_FILE}; os.close(fd)")
    testbed.assert_head(base)
    editor.run_statements(CLOSE_FILE)
    testbed.assert_head(apply_delta(base, b"half"))


@pytest.mark.parametrize("first_statements", ["pass", "os.write(fd, b'x'); os.fsync(fd)"], ids=["idle", "written"])
def test_restart_of_the_mount_reports_later_stores_to_pages_that_a_reader_cached(testbed, first_statements):
    testbed.use_private_mount()
    publish_synced_file(testbed)
    job = Job(testbed).run_statements(
        f"{OPEN_FILE}; {first_statements}; mapping = mmap.mmap(fd, 0); os.close(fd); open(path, 'rb').read(8)"
    )
    testbed.cluster.restart(testbed.local.name, is_cold=True)
    job.send_statements("mapping[:4] = b'lost'; os._exit(0)")
    job.process.wait(TIMEOUT_SECONDS)
    assert get_errno(sync_path, testbed.local / "model") == errno.EIO


@pytest.mark.parametrize("is_killed", [False, True])
@pytest.mark.parametrize("is_mapped", [False, True])
def test_killed_appender_leaves_its_commit_to_a_mapper_or_a_redirection(testbed, is_mapped, is_killed):
    base = publish_synced_file(testbed)
    redirect = "fd = os.open(path, os.O_WRONLY | os.O_TRUNC); os.close(os.dup(fd))"
    editor = Job(testbed).run_statements(f"{MAP_FILE}; mapping[:4] = b'edit'" if is_mapped else redirect)
    Job(testbed).run_statements("os.write(os.open(path, os.O_WRONLY | os.O_APPEND), b'row')").kill_process()
    testbed.assert_head(base)
    if is_killed:
        editor.kill_process()
        testbed.assert_head(base)
    else:
        editor.exit_process()
        testbed.assert_head((apply_delta(base, b"edit") if is_mapped else b"") + b"row")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the checks for a mapping end at the first write")
def test_close_by_an_idle_opener_does_not_publish_cached_stores_of_an_earlier_writer(testbed):
    base = publish_synced_file(testbed)
    editor = Job(testbed).run_statements(f"{OPEN_FILE}; os.write(fd, b'x'); os.fsync(fd); mapping = mmap.mmap(fd, 0)")
    editor.run_statements("open(path, 'rb').read(); mapping[:4] = b'half'")
    Job(testbed).run_statements(f"{OPEN_FILE}; os.close(fd)")
    testbed.assert_head(apply_delta(base, b"x"))


def test_restart_of_the_mount_reports_later_stores_of_an_inheritor_to_cached_pages(testbed):
    testbed.use_private_mount()
    publish_synced_file(testbed)
    job = start_worker(Job(testbed).run_statements(OPEN_FILE), "mapping = mmap.mmap(fd, 0)", "mapping[:4] = b'lost'")
    job.run_statements("open(path, 'rb').read()")
    testbed.cluster.restart(testbed.local.name, is_cold=True)
    job.run_statements(FINISH_WORKER, 0)
    assert get_errno(sync_path, testbed.local / "model") == errno.EIO


def test_killed_parent_without_a_descriptor_does_not_abandon_the_stores_of_its_worker(testbed):
    base = publish_synced_file(testbed)
    job = start_mapper_without_descriptor(testbed)
    start_worker(job, "mapping.store(0, b'one')", "mapping.store(3, b'two')").kill_process()
    wait_until(lambda: (testbed.remote / "model").read_bytes() == apply_delta(base, b"onetwo"), "the commit")


def assert_head_survives_the_release(testbed, base):
    wait_until(lambda: len(testbed.get_log()) > 1, "the commit or the draft")
    testbed.assert_head(base)


def test_stores_after_the_close_of_a_killed_process_keep_a_synced_head_beside_a_writable_handle(testbed):
    base = publish_synced_file(testbed)
    opener = Job(testbed).run_statements("fd = os.open(path, os.O_WRONLY)")
    start_mapper_without_descriptor(testbed).run_statements("mapping.store(0, b'half')").kill_process()
    opener.exit_process()
    assert_head_survives_the_release(testbed, base)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the death sends no request that names the process")
def test_stores_after_the_close_of_a_killed_process_keep_a_synced_head_after_their_writeback(testbed):
    base = publish_synced_file(testbed)
    job = start_mapper_without_descriptor(testbed).run_statements("mapping.store(0, b'half')")
    job.run_statements("os.close(os.open(path, os.O_RDONLY))")  # Writes the page back.
    wait_until(lambda: testbed.local.get_counter("written_bytes") > 0, "the page writeback")
    job.kill_process()
    assert_head_survives_the_release(testbed, base)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="writeback names the handle that was mapped last")
def test_stores_of_an_exited_process_survive_the_kill_of_a_later_idle_mapper(testbed):
    base = publish_synced_file(testbed)
    writer = start_mapper_without_descriptor(testbed)
    reader = start_job_that_has_read_its_pages(testbed)
    writer.run_statements("mapping.store(0, b'full')").exit_process()
    reader.kill_process()
    wait_until(lambda: len(testbed.get_log()) > 1, "the commit or the draft")
    testbed.assert_head(apply_delta(base, b"full"))


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a resident page does not show whether it was stored to")
def test_mapping_that_an_inheritor_has_only_read_does_not_publish_an_interrupted_save(testbed):
    base = publish_synced_file(testbed)
    start_worker(start_unsynced_edit(testbed), "mapping[0]").run_statements(CLOSE_FILE)
    testbed.publish_file("final", 10)
    error_number = get_errno(os.rename, testbed.local / "model", testbed.local / "final")
    testbed.assert_head(base, "model" if error_number else "final")
