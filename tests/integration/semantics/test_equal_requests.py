"""Programs that work, and that send the same requests as the program of an expected failure.

Each docstring names that test. A rule that made it pass would break the program here.
"""

import errno
import os
import signal

import pytest

from harness.processes import wait_until
from support.file_model import MIB, get_errno, requires_shared_mappings
from support.jobs import WRITE_DELTA, Job, apply_delta, publish_synced_file, sync_path

pytestmark = requires_shared_mappings

OPEN_FILE = "fd = os.open(path, os.O_RDWR)"
MAP_FILE = f"{OPEN_FILE}; mapping = mmap.mmap(fd, 0)"
# mmap.mmap keeps a duplicate of its descriptor.
MAP_AND_CLOSE_FILE = f"{MAP_FILE}; os.closerange(3, 100)"


def run_worker(job, statements):
    job.run_statements(f"if os.fork() == 0: {statements}; os._exit(0)\nassert os.wait()[1] == 0")


@pytest.mark.parametrize("flags", [os.O_RDWR, os.O_RDWR | os.O_DSYNC])
def test_close_of_a_second_handle_commits_the_stores_of_its_process_to_an_inherited_mapping(testbed, flags):
    """test_close_by_an_idle_opener_does_not_publish_cached_stores_of_an_earlier_writer"""
    base = publish_synced_file(testbed)
    job = Job(testbed).run_statements(f"{OPEN_FILE}; os.write(fd, b'x'); os.fsync(fd); mapping = mmap.mmap(fd, 0)")
    job.run_statements("open(path, 'rb').read()")
    run_worker(job, f"mapping[:4] = b'full'; os.close(os.open(path, {flags}))")
    testbed.assert_head(apply_delta(base, b"full"))


def test_worker_that_maps_the_file_again_commits_its_stores_to_an_inherited_mapping(testbed):
    """test_worker_that_only_reads_does_not_commit_the_stores_of_its_parent"""
    base = publish_synced_file(testbed)
    job = Job(testbed).run_statements(f"{MAP_FILE}; mapping[0]")
    run_worker(job, f"mapping[:4] = b'full'; {OPEN_FILE}; mmap.mmap(fd, 0)[0]")
    testbed.assert_head(apply_delta(base, b"full"))


def test_parent_commits_the_stores_that_preceded_the_kill_of_an_idle_worker(testbed):
    """test_killed_worker_keeps_a_synced_head_whose_pages_its_parent_read"""
    base = publish_synced_file(testbed)
    Job(testbed).run_statements(
        f"{MAP_FILE}; mapping[:]; mapping[:4] = b'full'\nif os.fork() == 0: os.kill(os.getpid(), 9)\n"
        "os.wait(); os.close(fd)"
    )
    testbed.assert_head(apply_delta(base, b"full"))


def test_exit_of_a_parent_does_not_commit_its_header_without_the_weights_of_a_killed_worker(testbed):
    """test_update_after_a_killed_writer_without_a_lock_is_committed"""
    base = publish_synced_file(testbed)
    parent = Job(testbed).run_statements("pass")
    Job(testbed).run_statements(WRITE_DELTA).kill_process()
    parent.run_statements("os.pwrite(os.open(path, os.O_RDWR), b'header', 0)").exit_process()
    testbed.assert_head(base)
    assert get_errno(sync_path, testbed.local / "model") == errno.EIO


def test_exit_of_an_earlier_idle_mapper_does_not_publish_the_edit_of_a_job_that_is_then_killed(testbed):
    """test_stores_of_an_exited_process_survive_the_kill_of_a_later_idle_mapper"""
    base = publish_synced_file(testbed)
    reader = Job(testbed).run_statements(MAP_AND_CLOSE_FILE)
    editor = Job(testbed).run_statements(f"{MAP_FILE}; mapping[:{MIB}]; mapping[:4] = b'half'")
    reader.exit_process()
    editor.kill_process()
    testbed.assert_draft(base, apply_delta(base, b"half"))


def test_kill_of_an_idle_synchronous_opener_does_not_fail_a_mapped_edit(testbed):
    """test_killed_synchronous_handle_that_was_mapped_twice_leaves_a_draft"""
    base = publish_synced_file(testbed)
    opener = Job(testbed).run_statements("fd = os.open(path, os.O_RDWR | os.O_DSYNC); mmap.mmap(fd, 0).close()")
    editor = Job(testbed).run_statements(f"{MAP_FILE}; mapping[:{MIB}]; mapping[:4] = b'full'")
    opener.kill_process()
    editor.run_statements("os.close(fd)")
    testbed.assert_head(apply_delta(base, b"full"))


def test_stores_of_a_finished_worker_without_a_descriptor_survive_its_termination(testbed):
    """test_stores_after_the_close_of_a_terminated_process_keep_a_synced_head"""
    base = publish_synced_file(testbed)
    Job(testbed).run_statements(f"{MAP_AND_CLOSE_FILE}; mapping[:4] = b'full'").kill_process(signal.SIGTERM)
    wait_until(lambda: len(testbed.get_log()) > 1, "the commit or the draft")
    testbed.assert_head(apply_delta(base, b"full"))
