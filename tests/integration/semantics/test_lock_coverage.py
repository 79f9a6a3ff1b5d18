"""A lock's flush and fencing cover every change that began under it, and no other."""

import contextlib
import errno
import fcntl
import mmap
import os
import sqlite3
from pathlib import Path

import pytest

from harness.processes import wait_until
from support.file_model import (
    KERNEL_VERSION,
    MAPPING_OPEN_FLAGS,
    MIB,
    BackgroundCall,
    Mapping,
    expect_errno,
    libc,
    requires_shared_mappings,
)
from support.jobs import Job
from support.locks import lock_description, try_lock

DEAD_HOST_SECONDS = 30
SYNC_FILE_RANGE_WRITE = 2


def open_outdated_file(testbed, flags=os.O_RDONLY):
    """Returns a descriptor of `model` whose kernel inode is not that of later opens."""
    testbed.cluster.run("policy", "set", testbed.remote / "", "visibility=open")
    (testbed.remote / "model").write_bytes(b"00")
    file = testbed.open_file(testbed.local / "model", flags)
    (testbed.remote / "model").write_bytes(b"11")
    assert (testbed.local / "model").read_bytes() == b"11"
    return file


def read_under_lock(path):
    with path.open("rb") as file:
        BackgroundCall(fcntl.flock, file, fcntl.LOCK_EX).result()
        return file.read()


@pytest.mark.parametrize("is_opened_first", [False, True])
@pytest.mark.parametrize("is_closed", [False, True])
@pytest.mark.parametrize("set_lock", [fcntl.flock, fcntl.lockf])
def test_unlock_flushes_a_descriptor_of_another_revision(testbed, set_lock, is_closed, is_opened_first):
    holder = open_outdated_file(testbed, os.O_RDWR)
    writer = testbed.open_file(holder.path) if is_opened_first else None
    set_lock(holder.descriptor, fcntl.LOCK_EX)
    (writer or testbed.open_file(holder.path)).write(0, b"2")
    holder.close() if is_closed else set_lock(holder.descriptor, fcntl.LOCK_UN)
    assert read_under_lock(testbed.remote / "model") == b"21"


@pytest.mark.parametrize("is_closed", [False, True])
def test_descriptor_of_another_revision_releases_a_record_lock(testbed, is_closed):
    holder = open_outdated_file(testbed, os.O_RDWR)
    other = testbed.open_file(holder.path)
    fcntl.lockf(holder.descriptor, fcntl.LOCK_EX)
    holder.write(0, b"2")
    other.close() if is_closed else fcntl.lockf(other.descriptor, fcntl.LOCK_UN)
    with (testbed.remote / "model").open("rb") as file:
        wait_until(lambda: try_lock(fcntl.flock, file), "the release", timeout=DEAD_HOST_SECONDS)
        assert file.read() == b"21"


def test_older_descriptor_does_not_overwrite_an_update_under_its_lock(testbed):
    holder = open_outdated_file(testbed, os.O_RDWR)
    fcntl.flock(holder.descriptor, fcntl.LOCK_EX)
    writer = testbed.open_file(holder.path)
    writer.write(0, b"2")
    writer.close()
    holder.write(1, b"3")
    with expect_errno(errno.ESTALE):
        fcntl.flock(holder.descriptor, fcntl.LOCK_UN)
    testbed.assert_head(b"21")


def test_host_that_lost_its_lock_cannot_commit_through_a_new_open(testbed):
    testbed.use_private_mount()
    holder = open_outdated_file(testbed)
    fcntl.flock(holder.descriptor, fcntl.LOCK_EX)
    testbed.cluster.pause(testbed.local.name)
    try:
        with (testbed.remote / "model").open("r+b") as file:
            wait_until(lambda: try_lock(fcntl.flock, file), "the lock", timeout=2 * DEAD_HOST_SECONDS)
            file.write(b"22")
    finally:
        testbed.cluster.resume(testbed.local.name)
    with expect_errno(errno.ESTALE):
        holder.path.write_bytes(b"33")
    testbed.assert_head(b"22")


@pytest.mark.parametrize("contents", [b"", b"0123456789"])
@pytest.mark.parametrize("operation", [fcntl.LOCK_SH, fcntl.LOCK_EX])
def test_write_range_excludes_other_hosts_from_the_whole_file(testbed, operation, contents):
    """The ranges may stand for records of another file, of which only one host at a time can commit an update."""
    (testbed.remote / "lock").write_bytes(contents)
    local, remote = (testbed.open_file(host / "lock").descriptor for host in (testbed.local, testbed.remote))
    lock_description(local, fcntl.LOCK_EX, 0, 1)
    assert not try_lock(lock_description, remote, operation, 1, 1)
    assert try_lock(lock_description, testbed.open_file(testbed.local / "lock").descriptor, operation, 1, 1)


@pytest.mark.parametrize("ending", ["os._exit(0)", "os.kill(os.getpid(), 9)", "os.execv('/bin/true', ['true'])"])
@requires_shared_mappings
def test_lock_on_a_wal_database_outlasts_the_commit_of_its_log(testbed, ending):
    with contextlib.closing(sqlite3.connect(testbed.local / "database", isolation_level=None)) as connection:
        connection.executescript("PRAGMA journal_mode=WAL; CREATE TABLE rows (number)")
    job = Job(testbed, "database").run_statements(
        "import sqlite3; connection = sqlite3.connect(path, isolation_level=None)\n"
        "connection.executescript('PRAGMA synchronous=NORMAL; INSERT INTO rows VALUES (1), (2)')"
    )
    with (testbed.remote / "database").open("rb") as file, testbed.stall_store("puts") as wait_for_stall:
        job.send_statements(ending)
        wait_for_stall()
        assert not any(try_lock(fcntl.flock, file, fcntl.LOCK_SH) for _ in range(4))
    read_under_lock(testbed.remote / "database")
    with contextlib.closing(sqlite3.connect(testbed.remote / "database", timeout=60)) as connection:
        assert connection.execute("SELECT * FROM rows").fetchall() == [(1,), (2,)]


def store_under_lock(connection, directory, set_lock, is_unmapped):
    set_lock(os.open(directory / "lock", os.O_RDWR), fcntl.LOCK_EX)
    descriptor = os.open(directory / "model", MAPPING_OPEN_FLAGS)
    mapping = Mapping(descriptor, 1)
    os.close(descriptor)
    connection.send(mapping.load())
    connection.recv()
    mapping.store(0, b"1")
    if is_unmapped:
        mapping.__exit__()
        connection.recv()
    os._exit(0)


def start_storing_holder(testbed, set_lock, *, is_unmapped):
    (testbed.remote / "lock").touch()
    (testbed.remote / "model").write_bytes(b"0")
    holder = testbed.start_process(store_under_lock, testbed.local.directory, set_lock, is_unmapped)
    assert holder.receive_message() == b"0"
    return holder


@pytest.mark.parametrize("set_lock", [fcntl.flock, fcntl.lockf])
def test_exit_keeps_its_lock_until_the_stores_of_an_unmapped_file_are_committed(testbed, set_lock):
    holder = start_storing_holder(testbed, set_lock, is_unmapped=True)
    with (testbed.remote / "lock").open("rb") as file, testbed.stall_store("puts") as wait_for_stall:
        holder.connection.send("store")
        wait_for_stall()
        holder.connection.send("exit")
        assert not any(try_lock(fcntl.flock, file) for _ in range(4))
    read_under_lock(testbed.remote / "lock")
    assert (testbed.remote / "model").read_bytes() == b"1"


def test_exit_releases_its_lock_beside_an_earlier_commit_of_another_file(testbed):
    (testbed.remote / "lock").touch()
    logger = Job(testbed, "log").run_statements("file = open(path, 'ab', 0)")
    with testbed.stall_store("puts"):
        logger.run_statements("file.write(b'row')").kill_process()
        Job(testbed, "lock").run_statements("fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX)").exit_process()
        read_under_lock(testbed.remote / "lock")


def queue_page_writeback(connection, path, holder_connection):
    size = 96 * MIB
    descriptor = os.open(path, MAPPING_OPEN_FLAGS | os.O_CREAT)
    os.ftruncate(descriptor, size)
    mapping = mmap.mmap(descriptor, size)
    for offset in range(0, size, 2 * mmap.PAGESIZE):
        mapping[offset] = 1
    assert libc.sync_file_range(descriptor, 0, 0, SYNC_FILE_RANGE_WRITE) == 0
    holder_connection.send("store")
    mapping.flush()


@pytest.mark.skipif(KERNEL_VERSION >= (6, 16), reason="an exit waits for its page writeback")
@pytest.mark.skipif(os.geteuid() != 0, reason="only root can raise the limit on dirty pages")
def test_exit_keeps_its_lock_until_its_queued_stores_are_committed(testbed):
    """Before Linux 6.16, the FLUSH of the lock file overtakes the writeback that the exit has queued."""
    testbed.use_private_mount()
    limits = Path(f"/sys/class/bdi/0:{os.minor(testbed.local.mountpoint.stat().st_dev)}")
    (limits / "max_ratio").write_text("100")
    (limits / "min_ratio").write_text("30")
    holder = start_storing_holder(testbed, fcntl.flock, is_unmapped=False)
    with (testbed.remote / "lock").open("rb") as file:
        other_job = testbed.start_process(queue_page_writeback, testbed.local / "other", holder.connection)
        fcntl.flock(file, fcntl.LOCK_EX)
        assert (testbed.remote / "model").read_bytes() == b"1"
    assert other_job.wait_for_exit() == 0


def test_killed_holder_does_not_fail_an_edit_that_began_before_its_lock(testbed):
    testbed.publish_file(size=2)
    editor = Job(testbed).run_statements("fd = os.open(path, os.O_RDWR); os.write(fd, b'1')")
    Job(testbed).run_statements("fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX)").kill_process()
    read_under_lock(testbed.remote / "model")
    editor.run_statements("os.write(fd, b'2'); os.fsync(fd)")
    testbed.assert_head(b"12")


def test_idle_holder_does_not_publish_the_parts_of_closed_workers_with_commit_fsync(testbed):
    base = testbed.publish_file(size=2)
    testbed.cluster.run("policy", "set", testbed.remote / "", "commit=fsync")
    parent = Job(testbed).run_statements("fd = os.open(path, os.O_RDWR)")
    Job(testbed).run_statements("fd = os.open(path, os.O_RDWR); os.write(fd, b'12'); os.close(fd)")
    Job(testbed).run_statements("fd = os.open(path, 0); fcntl.flock(fd, fcntl.LOCK_EX); fcntl.flock(fd, fcntl.LOCK_UN)")
    testbed.assert_head(base)
    parent.run_statements("os.fsync(fd)")
    testbed.assert_head(b"12")


def test_exit_of_a_holder_does_not_publish_an_edit_through_a_handle_that_it_has_closed(testbed):
    base = testbed.publish_file(size=2)
    (testbed.remote / "lock").touch()
    descriptor = testbed.open_file(testbed.local / "model").descriptor
    launcher = Job(testbed).run_statements(
        "import select; poller = select.poll(); poller.register(0, select.POLLHUP); wait_for_hangup = poller.poll\n"
        "fd = os.open(path, os.O_RDWR); mapping = mmap.mmap(fd, 0, access=mmap.ACCESS_COPY)\n"
        "mapping[0]; mapping.close(); reader, writer = os.pipe()\n"
        "if os.fork() == 0: os.read(reader, 1); os.write(fd, b'x'); wait_for_hangup(); os._exit(0)\n"
        "os.close(fd); os.write(writer, b'1')\n"
        "fcntl.flock(os.open(os.path.dirname(path) + '/lock', os.O_RDONLY), fcntl.LOCK_EX)"
    )
    wait_until(lambda: testbed.local.get_counter("written_bytes") > 0, "the worker's write")
    assert os.pread(descriptor, 1, 0) == b"x"
    launcher.exit_process()
    testbed.assert_head(base)


def test_lmdb_data_file_with_another_name_does_not_replace_a_concurrent_commit(testbed):
    (testbed.remote / "lock.mdb").touch()
    (testbed.remote / "model").write_bytes(bytes(16) + (0xBEEFC0DE).to_bytes(4, "little"))
    fcntl.lockf(testbed.open_file(testbed.local / "lock.mdb").descriptor, fcntl.LOCK_SH, 1)
    file = testbed.open_file(testbed.local / "model")
    file.write(0, b"transaction")
    contents = testbed.publish_file(size=10)
    with expect_errno(errno.ESTALE):
        file.fsync()
    testbed.assert_head(contents)


def test_killed_holder_does_not_fail_a_logger_of_another_revision(testbed):
    testbed.cluster.run("policy", "set", testbed.remote / "", "visibility=open", "conflict=append")
    (testbed.remote / "model").touch()
    logger = Job(testbed).run_statements("file = open(path, 'ab', 0)")
    (testbed.remote / "model").write_bytes(b"remote\n")
    holder = Job(testbed).run_statements("fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX)")
    logger.run_statements("file.write(b'local')")
    holder.kill_process()
    read_under_lock(testbed.remote / "model")
    logger.run_statements("os.fsync(file)")
    testbed.assert_head(b"remote\nlocal")


def start_edit_under_killed_holder(testbed):
    testbed.publish_file(size=2)
    holder = Job(testbed).run_statements("fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX)")
    editor = Job(testbed).run_statements("fd = os.open(path, os.O_RDWR); os.write(fd, b'12')")
    holder.kill_process()
    return editor


def test_killed_holder_does_not_fail_an_unrelated_edit_that_began_under_its_lock(testbed):
    editor = start_edit_under_killed_holder(testbed)
    with (testbed.remote / "model").open("rb") as file:
        BackgroundCall(fcntl.flock, file, fcntl.LOCK_EX).result()
        fcntl.flock(file, fcntl.LOCK_UN)  # A close returns before its release.
    editor.run_statements("os.fsync(fd)")
    testbed.assert_head(b"12")


@pytest.mark.parametrize("is_unlocked", [False, True])
def test_edit_under_a_killed_holder_does_not_overwrite_the_next_holder(testbed, is_unlocked):
    editor = start_edit_under_killed_holder(testbed)
    with (testbed.remote / "model").open("r+b", buffering=0) as file:
        BackgroundCall(fcntl.flock, file, fcntl.LOCK_EX).result()
        file.write(b"34")
        if is_unlocked:
            fcntl.flock(file, fcntl.LOCK_UN)
        editor.run_statements("os.fsync(fd)", errno.ESTALE)
    testbed.assert_head(b"34")


def test_lmdb_reader_does_not_make_its_other_commits_stale(testbed):
    (testbed.remote / "lock.mdb").touch()
    fcntl.lockf(testbed.open_file(testbed.local / "lock.mdb").descriptor, fcntl.LOCK_SH, 1)
    file, _ = testbed.open_base_file(size=10)
    file.write_random(0, 5)
    testbed.publish_file(size=10)
    file.fsync()
    testbed.assert_head(file.expected)
