"""`restore` on a host that has uncommitted writes to the file."""

import contextlib

from harness.processes import wait_until
from support.file_model import BackgroundCall, assert_same_bytes
from support.jobs import WRITE_DELTA, Job

SELECTION_TIMEOUT_SECONDS = 5


def test_restore_after_a_killed_save_selects_the_last_complete_revision(testbed):
    testbed.publish_file()
    expected = testbed.publish_file()
    with testbed.stall_store("puts") as wait_for_stall:
        Job(testbed).run_statements("os.write(os.open(path, os.O_WRONLY | os.O_TRUNC), b'half')").kill_process()
        wait_for_stall()
        restore = BackgroundCall(testbed.cluster.run, "restore", testbed.local / "model", "head~1")
        # A restore that waits for the stalled commit adds no revision here.
        with contextlib.suppress(AssertionError):
            wait_until(
                lambda: len(testbed.cluster.get_log(testbed.remote / "model")) > 2, timeout=SELECTION_TIMEOUT_SECONDS
            )
    restore.result()
    testbed.assert_head(expected)


def test_tree_restore_replaces_a_file_with_unsynced_writes_of_an_idle_process(testbed):
    expected = testbed.publish_file()
    testbed.cluster.run("snapshot", "create", testbed.remote.directory, "best")
    try:
        job = Job(testbed).run_statements(WRITE_DELTA)
        testbed.cluster.run("restore", testbed.local.directory, "best")
    finally:
        testbed.cluster.run("snapshot", "delete", testbed.remote.directory, "best")
    assert_same_bytes((testbed.local / "model").read_bytes(), expected, "a new open after the restore")
    job.exit_process()
    testbed.assert_head(expected)
