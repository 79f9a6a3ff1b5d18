"""A mount that is stopping still serves requests, but confirms and publishes nothing."""

import contextlib
import errno
import os
import signal
import subprocess

import pytest

from harness.processes import wait_until
from support.file_model import HAS_BACKING_MOUNT, MAPPING_OPEN_FLAGS, MIB, expect_errno, requires_shared_mappings
from support.jobs import Job, apply_delta, publish_synced_file
from support.live_mounts import call_in_process

MAP_FILE = f"fd = os.open(path, {MAPPING_OPEN_FLAGS}); mapping = mmap.mmap(fd, 0)"
WRITE_AND_WAIT_FLAGS = 7  # Of sync_file_range(2).


def wait_for_mount_exit(testbed):
    wait_until(lambda: not testbed.cluster.get_node(testbed.local.name)["running"], "the mount to exit", timeout=120)


@contextlib.contextmanager
def hold_mount_in_shutdown(testbed):
    """The block runs while the local mount waits for its last upload, and has saved the file `model`."""
    logger = Job(testbed, "log").run_statements("file = open(path, 'ab', 0)")

    def is_write_refused():
        logger.send_statements("file.write(b'row')")
        return logger.process.stdout.readline() == f"{errno.EIO}\n"

    with testbed.stall_store("puts"):
        assert not is_write_refused()
        os.kill(testbed.local.get_pid(), signal.SIGTERM)
        wait_until(is_write_refused, "the mount to refuse writes")
        yield
    wait_for_mount_exit(testbed)


@pytest.mark.parametrize(
    "call",
    [
        "mapping.flush()",
        "os.fsync(fd)",
        "os.close(fd)",
        "fcntl.flock(fd, fcntl.LOCK_UN)",
        "os.replace(path, path + '.final')",
        "os.link(path, path + '.link')",
    ],
)
def test_stopping_mount_confirms_no_refused_store(testbed, call):
    testbed.use_private_mount()
    base, final = testbed.publish_file(size=100), testbed.publish_file("model.final", 100)
    job = Job(testbed).run_statements(f"{MAP_FILE}; fcntl.flock(fd, fcntl.LOCK_EX); mapping[0]")
    if HAS_BACKING_MOUNT:
        job.run_statements("reader = os.open(path, os.O_RDONLY)")

    def count_refusals():
        return testbed.cluster.read_node_log(testbed.local.name).count("returning EIO: the mount is shutting down")

    def is_store_refused():
        """Not by msync, which already fails while the stop still saves this file's pages."""
        if HAS_BACKING_MOUNT:  # sync_file_range() does not reach the pages, but a close writes them back.
            error_count = count_refusals()
            job.run_statements("mapping[:] = mapping[:]; os.close(os.dup(reader))")
            return count_refusals() > error_count
        job.send_statements(
            "libc = ctypes.CDLL(None, use_errno=True); mapping[:] = mapping[:]; zero = ctypes.c_long(); "
            f"result = libc.sync_file_range(fd, zero, zero, {WRITE_AND_WAIT_FLAGS}) and ctypes.get_errno()"
        )
        return job.process.stdout.readline() == f"{errno.EIO}\n"

    with hold_mount_in_shutdown(testbed):
        wait_until(is_store_refused, "the mount to refuse page writeback")
        job.run_statements("mapping[:3] = b'new'; mapping.flush()", errno.EIO)
        job.run_statements(call, errno.EIO)
    testbed.assert_head(base)
    testbed.assert_head(final, "model.final")
    assert not (testbed.remote / "model.link").exists()


def test_stopping_mount_creates_no_file(testbed):
    testbed.use_private_mount()
    with hold_mount_in_shutdown(testbed), expect_errno(errno.EROFS):
        os.open(testbed.local / "model", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
    assert not (testbed.remote / "model").exists()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can unmount")
def test_forced_unmount_leaves_the_stores_of_a_live_mapping_as_a_draft(testbed):
    testbed.use_private_mount()
    base = publish_synced_file(testbed)
    job = Job(testbed).run_statements(f"{MAP_FILE}; os.close(fd); mapping[:{MIB}] = b'x' * {MIB}")
    os.close(os.open(testbed.local / "model", os.O_RDONLY))  # Writes the pages back.
    wait_until(lambda: testbed.local.get_counter("written_bytes") >= MIB, "the page writeback")
    job.run_statements(f"mapping[{MIB}] ^= 1")
    call_in_process(subprocess.run, ["umount", "--force", testbed.local.mountpoint], capture_output=True)
    wait_for_mount_exit(testbed)
    testbed.assert_head(base)
    testbed.assert_draft(base, apply_delta(base))


def test_sigterm_saves_a_draft_of_each_of_many_files(testbed):
    file_count = 1200
    testbed.use_private_mount({"mount.shutdown_timeout": "100s"})
    testbed.cluster.run("policy", "set", testbed.remote / "", "commit=fsync")
    Job(testbed, "shard").run_statements(
        f"import resource; resource.setrlimit(resource.RLIMIT_NOFILE, ({2 * file_count},) * 2)\n"
        f"files = [open(path + str(index), 'wb', 0) for index in range({file_count})]"
        "\nfor file in files: file.write(b'unsynced')"
    )
    with testbed.stall_store("puts"):
        os.kill(testbed.local.get_pid(), signal.SIGTERM)
        wait_until(lambda: count_log_lines(testbed, "are not committed") == file_count, "every discard")
    wait_for_mount_exit(testbed)
    assert count_log_lines(testbed, "are in its history") == file_count


def count_log_lines(testbed, text):
    lines = testbed.cluster.read_node_log(testbed.local.name).splitlines()
    return sum('"shard' in line and text in line for line in lines)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_fsync_of_a_job_that_outlives_a_stop_reports_the_discarded_writes_of_its_worker(testbed, is_restarted):
    testbed.use_private_mount()
    base = publish_synced_file(testbed)
    parent = Job(testbed).run_statements("pass")
    Job(testbed).run_statements("fd = os.open(path, os.O_RDWR); os.pwrite(fd, b'shard', 100)")
    testbed.cluster.restart(testbed.local.name, is_cold=True)
    testbed.assert_head(base)
    if is_restarted:
        parent = Job(testbed)
    parent.run_statements("fd = os.open(path, os.O_RDWR); os.write(fd, b'header'); os.close(os.dup(fd))")
    parent.run_statements("os.fsync(fd)", *([] if is_restarted else [errno.EIO]))


def test_close_reports_a_kill_whose_changes_a_stop_has_discarded(testbed):
    testbed.use_private_mount()
    base = publish_synced_file(testbed)
    parent = Job(testbed).run_statements("idle_fd = os.open(path, os.O_RDWR)")
    Job(testbed).run_statements("fd = os.open(path, os.O_RDWR); os.pwrite(fd, b'shard', 100)").kill_process()
    testbed.cluster.restart(testbed.local.name, is_cold=True)
    parent.run_statements("fd = os.open(path, os.O_RDWR); os.write(fd, b'header')")
    parent.run_statements("os.close(fd)", errno.EIO)
    testbed.assert_head(base)


@requires_shared_mappings
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the mapping may have got stores during the stop")
def test_stop_beside_a_synced_mapping_fails_no_later_fsync(testbed):
    testbed.use_private_mount()
    publish_synced_file(testbed)
    job = Job(testbed).run_statements(
        "mapping = mmap.mmap(os.open(path, os.O_RDWR), 0); mapping[0] ^= 1; mapping.flush()"
    )
    testbed.cluster.restart(testbed.local.name, is_cold=True)
    job.run_statements("fd = os.open(path, os.O_RDWR); os.write(fd, b'header'); os.fsync(fd)")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the mount cannot tell that the rerun is complete")
def test_supervisor_renames_a_file_that_a_rerun_has_completed_after_a_stop(testbed):
    testbed.use_private_mount()
    publish_synced_file(testbed)
    supervisor = Job(testbed).run_statements("pass")
    edit = "fd = os.open(path, os.O_RDWR); os.pwrite(fd, b'shard', 100)"
    Job(testbed).run_statements(edit)
    testbed.cluster.restart(testbed.local.name, is_cold=True)
    Job(testbed).run_statements(f"{edit}; os.fsync(fd); os.close(fd)")
    supervisor.run_statements("os.rename(path, path + '.done')")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the mount cannot tell that the second save is complete")
def test_job_repeats_its_save_in_place_after_a_stop(testbed):
    testbed.use_private_mount()
    publish_synced_file(testbed)
    edit = "fd = os.open(path, os.O_RDWR); os.pwrite(fd, b'shard', 100)"
    job = Job(testbed).run_statements(edit)
    testbed.cluster.restart(testbed.local.name, is_cold=True)
    job.run_statements(f"{edit}; os.fsync(fd)")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the fsync of the rollback reports the discarded pages")
def test_sqlite_reconnects_after_a_stop_with_commit_fsync(testbed):
    testbed.use_private_mount()
    testbed.cluster.run("policy", "set", testbed.remote / "", "commit=fsync")
    connect = "import sqlite3; connection = sqlite3.connect(path, timeout=100)"
    job = Job(testbed).run_statements(
        f"{connect}; connection.executescript('CREATE TABLE steps(data); INSERT INTO steps VALUES (1);"
        "PRAGMA cache_size=5; BEGIN; INSERT INTO steps VALUES (zeroblob(500000));')"
    )
    testbed.cluster.restart(testbed.local.name, is_cold=True)
    job.run_statements(
        f"connection.close(); {connect}\n"
        "try: result = connection.execute('SELECT data FROM steps').fetchall()\n"
        "except sqlite3.OperationalError as error: result = str(error)",
        expected=[[1]],
    )
