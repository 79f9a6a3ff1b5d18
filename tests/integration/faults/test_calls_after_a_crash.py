"""Directory calls that follow the crash and restart of a mount."""

import errno
import os

from support.file_model import expect_errno
from support.jobs import WRITE_DELTA, Job


def test_fsync_of_a_directory_descriptor_from_before_a_crash_keeps_the_mount_running(testbed):
    testbed.use_private_mount()
    job = Job(testbed).run_statements("directory = os.open(os.path.dirname(path), os.O_RDONLY)")
    testbed.cluster.kill(testbed.local.name)
    testbed.cluster.restart(testbed.local.name)
    job.send_statements("os.fsync(directory)")
    job.process.stdout.readline()  # The call may succeed or fail.
    job.run_statements("os.statvfs(os.path.dirname(path))")


def test_rename_on_another_host_reports_the_writes_that_a_crash_has_lost(testbed):
    testbed.use_private_mount()
    (testbed.remote / "run.tmp").mkdir()
    testbed.publish_file("run.tmp/model")
    job = Job(testbed, "run.tmp/model").run_statements(WRITE_DELTA)
    testbed.cluster.kill(testbed.local.name)
    testbed.cluster.restart(testbed.local.name)
    job.exit_process()
    with expect_errno(errno.EIO):
        os.rename(testbed.remote / "run.tmp", testbed.remote / "run")
    os.rename(testbed.remote / "run.tmp", testbed.remote / "run")


def test_save_that_followed_the_crash_on_another_host_is_renamed(testbed):
    testbed.use_private_mount()
    testbed.publish_file()
    job = Job(testbed).run_statements(WRITE_DELTA)
    testbed.cluster.kill(testbed.local.name)
    job.kill_process()
    (testbed.remote / "model").write_bytes(b"restarted job")
    testbed.cluster.restart(testbed.local.name)
    os.rename(testbed.remote / "model", testbed.remote / "final")
