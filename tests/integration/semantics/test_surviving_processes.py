"""A close or an unlock by one process does not publish the unfinished edit of another."""

import errno
import os

import pytest

from support.file_model import MAPPING_OPEN_FLAGS, MIB, requires_shared_mappings
from support.jobs import Job, apply_delta, publish_synced_file

OPEN_FILE = f"fd = os.open(path, {MAPPING_OPEN_FLAGS})"
MAP_FILE = "mapping = mmap.mmap(fd, 0)"
STORE_DELTA = f"mapping[:{MIB}] = b'x' * {MIB}"
# The kernel frees the memory of a killed process before it closes its files.
START_LARGE_WORKER = f"""
reader, writer = os.pipe()
if (worker_id := os.fork()) == 0:
    memory = b'x' * {256 * MIB}
    os.pwrite(fd, memory[:{MIB}], 0)
    os.write(writer, b'1')
    time.sleep(60)
    os._exit(0)
os.read(reader, 1)
"""


@pytest.mark.parametrize("call", ["os.close(fd)", "fcntl.flock(fd, fcntl.LOCK_UN)"], ids=["close", "unlock"])
def test_flush_during_the_exit_of_a_killed_writer_does_not_publish_its_edit(testbed, call):
    base = publish_synced_file(testbed)
    parent = Job(testbed).run_statements("fd = os.open(path, os.O_RDWR); fcntl.flock(fd, fcntl.LOCK_EX)")
    parent.run_statements(START_LARGE_WORKER).run_statements(f"os.kill(worker_id, 9); {call}", errno.EIO)
    parent.exit_process()
    testbed.assert_draft(base, apply_delta(base))


@pytest.mark.parametrize("read", ["open(path, 'rb').read()", "mapping[:]"], ids=["read", "load"])
def test_killed_mapper_of_pages_that_another_process_has_cached_leaves_a_draft(testbed, read):
    base = publish_synced_file(testbed)
    victim, survivor = (Job(testbed).run_statements(f"{OPEN_FILE}; {MAP_FILE}") for _ in range(2))
    survivor.run_statements(read)
    victim.run_statements(STORE_DELTA).kill_process()
    survivor.run_statements("os.close(fd)", errno.EIO).exit_process()
    testbed.assert_draft(base, apply_delta(base))


@requires_shared_mappings
def test_close_by_an_idle_opener_publishes_no_store_that_was_made_while_it_was_open(testbed):
    base = publish_synced_file(testbed)
    editor = Job(testbed).run_statements(f"{OPEN_FILE}; {MAP_FILE}; mapping[-1]")
    opener = Job(testbed).run_statements(f"{OPEN_FILE}; os.read(fd, 100)")
    editor.run_statements(STORE_DELTA)
    opener.run_statements("os.close(fd)")
    testbed.assert_head(base)
    editor.run_statements("os.close(fd)")
    testbed.assert_head(apply_delta(base))


@requires_shared_mappings
@pytest.mark.parametrize("flags", [os.O_RDWR, os.O_RDWR | os.O_DSYNC])
def test_death_of_an_opener_without_a_mapping_fails_no_stores(testbed, flags):
    base = publish_synced_file(testbed)
    opener = Job(testbed).run_statements(f"os.open(path, {flags})")
    editor = Job(testbed).run_statements(f"{OPEN_FILE}; {MAP_FILE}; {STORE_DELTA}")
    opener.kill_process()
    editor.run_statements("os.close(fd)")
    testbed.assert_head(apply_delta(base))


@pytest.mark.parametrize("mapper", ["opener", "child"])
def test_close_commits_stores_to_pages_that_an_earlier_mapping_has_cached(testbed, mapper):
    base = publish_synced_file(testbed)
    reader = Job(testbed).run_statements(f"{OPEN_FILE}; {MAP_FILE}; mapping[0]")
    job = Job(testbed).run_statements(OPEN_FILE)
    if mapper == "child":
        job.run_statements("if os.fork() != 0: os.wait()")
    job.run_statements(MAP_FILE)
    reader.run_statements("mapping[:]")
    job.run_statements(STORE_DELTA)
    if mapper == "child":
        job.run_statements("os._exit(0)")  # The parent replies.
    job.run_statements("os.close(fd)")
    testbed.assert_head(apply_delta(base))
