"""A lock neither publishes the unfinished edit of another process, nor that of its killed holder."""

import errno
import signal
import subprocess

import pytest

from harness.cluster import wait_until
from support.file_model import get_errno, requires_shared_mappings
from support.jobs import Job, apply_delta, assert_unpublished, publish_synced_file, sync_path

OPEN_FILE = "fd = os.open(path, os.O_RDWR)"
LOCK_AND_UNLOCK = "fcntl.flock(fd, fcntl.LOCK_EX); fcntl.flock(fd, fcntl.LOCK_UN)"

CLOSED_DUPLICATE_MARK = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the editor counts as closed")


def lock_and_unlock(testbed):
    """By a close, and then explicitly. The second lock waits for the release of the first."""
    subprocess.run(["flock", testbed.local / "model", "true"], check=True)
    Job(testbed).run_statements(f"{OPEN_FILE}; {LOCK_AND_UNLOCK}; fcntl.lockf(fd, fcntl.LOCK_EX); os.close(fd)")


@pytest.mark.parametrize("is_killed", [False, True])
def test_idle_holder_does_not_publish_the_truncation_of_a_redirection(testbed, is_killed):
    base = publish_synced_file(testbed)
    job = Job(testbed).run_statements("fd = os.open(path, os.O_WRONLY | os.O_TRUNC); os.close(os.dup(fd))")
    lock_and_unlock(testbed)
    testbed.assert_head(base)
    if is_killed:
        job.kill_process()
    else:
        job.run_statements("os.write(fd, b'output'); os.close(fd)")
    testbed.assert_head(base if is_killed else b"output")


def test_idle_holder_does_not_publish_an_edit_that_began_beside_a_shared_lock(testbed):
    base = publish_synced_file(testbed)
    reader = Job(testbed).run_statements("fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_SH)")
    editor = Job(testbed).run_statements(f"{OPEN_FILE}; os.write(fd, b'half')")
    reader.exit_process()
    lock_and_unlock(testbed)
    testbed.assert_head(base)
    editor.run_statements("os.write(fd, b'rest'); os.close(fd)")
    testbed.assert_head(apply_delta(base, b"halfrest"))


@CLOSED_DUPLICATE_MARK
def test_idle_holder_does_not_publish_an_unsynced_edit_whose_writer_closed_a_duplicate(testbed):
    base = publish_synced_file(testbed)
    testbed.cluster.run("policy", "set", testbed.remote / "", "commit=fsync")
    editor = Job(testbed).run_statements(f"{OPEN_FILE}; os.write(fd, b'half'); os.close(os.dup(fd))")
    lock_and_unlock(testbed)
    testbed.assert_head(base)
    editor.run_statements("os.write(fd, b'rest'); os.fsync(fd)")
    testbed.assert_head(apply_delta(base, b"halfrest"))


@requires_shared_mappings
@pytest.mark.parametrize("policy", ["commit=close", "commit=fsync"])
@pytest.mark.parametrize(
    "statements",
    [pytest.param("os.close(fd)", marks=CLOSED_DUPLICATE_MARK), "open(path, 'rb').read(8)"],
    ids=["memmap", "cached"],
)
def test_idle_holder_does_not_publish_the_stores_of_a_living_mapper(testbed, statements, policy):
    base = publish_synced_file(testbed)
    testbed.cluster.run("policy", "set", testbed.remote / "", policy)
    editor = Job(testbed).run_statements(
        f"{OPEN_FILE}; mapping = mmap.mmap(fd, 0); {statements}; mapping[:4] = b'half'"
    )
    lock_and_unlock(testbed)
    testbed.assert_head(base)
    editor.run_statements("mapping[:4] = b'full'; mapping.flush()")
    testbed.assert_head(apply_delta(base, b"full"))


@requires_shared_mappings
@pytest.mark.parametrize("policy", ["commit=close", "commit=fsync"])
def test_unlock_publishes_the_finished_stores_of_a_living_worker(testbed, policy):
    """The `memmap` case above sends the same requests, and needs no commit."""
    base = publish_synced_file(testbed)
    testbed.cluster.run("policy", "set", testbed.remote / "", policy)
    Job(testbed).run_statements(f"{OPEN_FILE}; mapping = mmap.mmap(fd, 0); os.close(fd); mapping[:4] = b'done'")
    lock_and_unlock(testbed)
    testbed.assert_head(apply_delta(base, b"done"))


def test_unlock_publishes_the_finished_writes_of_a_worker_that_closed_a_duplicate(testbed):
    """Likewise for the unsynced edit above."""
    base = publish_synced_file(testbed)
    testbed.cluster.run("policy", "set", testbed.remote / "", "commit=fsync")
    Job(testbed).run_statements(f"{OPEN_FILE}; os.write(fd, b'done'); os.close(os.dup(fd))")
    lock_and_unlock(testbed)
    testbed.assert_head(apply_delta(base, b"done"))


def start_record_writer(testbed, offset):
    return Job(testbed).run_statements(
        f"{OPEN_FILE}; fcntl.lockf(fd, fcntl.LOCK_EX, 8, {offset}); os.pwrite(fd, b'half', {offset})"
    )


@pytest.mark.parametrize("is_synced", [False, True])
def test_killed_edit_under_a_range_lock_is_committed_unless_the_base_is_synced(testbed, is_synced):
    base = publish_synced_file(testbed) if is_synced else testbed.publish_file()
    start_record_writer(testbed, 0).kill_process()
    edited = apply_delta(base, b"half")
    if is_synced:
        assert_unpublished(testbed, base, edited)
        assert get_errno(sync_path, testbed.local / "model") == errno.EIO
    else:
        wait_until(lambda: (testbed.remote / "model").read_bytes() == edited, "the commit")


def test_killed_holder_of_a_range_without_unsynced_writes_fails_no_other_holder(testbed):
    base = publish_synced_file(testbed)
    victim = start_record_writer(testbed, 0).run_statements("os.fsync(fd)")
    survivor = start_record_writer(testbed, 8)
    victim.kill_process()
    survivor.run_statements("os.pwrite(fd, b'rest', 12); os.close(fd)")
    testbed.assert_head(apply_delta(apply_delta(base, b"half"), b"halfrest", 8))


@requires_shared_mappings
@pytest.mark.parametrize("statements", ["pass", "os.close(fd)", "open(path, 'rb').read(8)"])
def test_unlock_commits_the_stores_of_its_holder_to_an_inherited_mapping(testbed, statements):
    base = publish_synced_file(testbed)
    Job(testbed).run_statements(
        f"{OPEN_FILE}; mapping = mmap.mmap(fd, 0); {statements}; mapping[:4] = b'head'; "
        "stop, ready = os.pipe(), os.pipe()\n"
        "if os.fork() == 0: os.close(stop[1]); lock = open(path); fcntl.flock(lock, fcntl.LOCK_EX); "
        "mapping[4:8] = b'work'; fcntl.flock(lock, fcntl.LOCK_UN); os.close(ready[1]); "
        "os.read(stop[0], 1); os._exit(0)\n"
        "os.close(ready[1]); os.read(ready[0], 1)"
    )
    testbed.assert_head(apply_delta(base, b"headwork"))


def test_unlock_by_a_shell_commits_its_writes_with_commit_fsync(testbed):
    base = publish_synced_file(testbed)
    testbed.cluster.run("policy", "set", testbed.remote / "", "commit=fsync")
    script = 'set -e; exec 3>>"$0" 9<"$0"; printf head >&3; flock 9; printf row >&3; flock -u 9; true'
    subprocess.run(["bash", "-c", script, testbed.local / "model"], check=True)
    testbed.assert_head(base + b"headrow")


MAP_AND_EDIT_RECORD = (
    f"{OPEN_FILE}; fcntl.lockf(fd, fcntl.LOCK_EX, 8); mapping = mmap.mmap(fd, 0); mapping[:4] = b'edit'"
)


@requires_shared_mappings
def test_killed_reader_of_a_mapped_range_fails_no_other_holder(testbed):
    base = publish_synced_file(testbed)
    reader = Job(testbed).run_statements(
        f"{OPEN_FILE}; fcntl.lockf(fd, fcntl.LOCK_SH, 8, 8); mapping = mmap.mmap(fd, 0); mapping[8]"
    )
    editor = Job(testbed).run_statements(MAP_AND_EDIT_RECORD)
    reader.kill_process()
    editor.run_statements("os.close(fd)")
    testbed.assert_head(apply_delta(base, b"edit"))


@requires_shared_mappings
def test_killed_mapped_edit_under_a_range_lock_keeps_a_synced_head(testbed):
    base = publish_synced_file(testbed)
    Job(testbed).run_statements(MAP_AND_EDIT_RECORD).kill_process()
    wait_until(lambda: len(testbed.get_log()) > 1, "the commit or the draft")
    testbed.assert_head(base)


@requires_shared_mappings
@pytest.mark.parametrize(
    "statements",
    [MAP_AND_EDIT_RECORD, f"{OPEN_FILE}; mapping = mmap.mmap(fd, 0); os.closerange(3, 100); mapping[:4] = b'edit'"],
    ids=["range lock", "closed descriptor"],
)
def test_killed_mapped_edit_keeps_a_synced_head_beside_an_opener_without_a_mapping(testbed, statements):
    base = publish_synced_file(testbed)
    opener = Job(testbed).run_statements(OPEN_FILE)
    Job(testbed).run_statements(statements).kill_process()
    opener.exit_process()
    wait_until(lambda: len(testbed.get_log()) > 1, "the commit or the draft")
    testbed.assert_head(base)


@requires_shared_mappings
def test_stores_under_a_range_lock_of_a_worker_that_its_pool_terminates_are_committed(testbed):
    base = publish_synced_file(testbed)
    Job(testbed).run_statements(MAP_AND_EDIT_RECORD).kill_process(signal.SIGTERM)
    wait_until(lambda: len(testbed.get_log()) > 1, "the commit or the draft")
    testbed.assert_head(apply_delta(base, b"edit"))
