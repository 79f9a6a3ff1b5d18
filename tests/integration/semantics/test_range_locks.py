"""Hosts that lock different byte ranges of one file must lose no update without an error."""

import contextlib
import errno
import fcntl
import mmap
import os
import sqlite3
import time

import pytest

from support.file_model import BackgroundCall, expect_errno, requires_shared_mappings
from support.jobs import Job
from support.locks import find_conflict, lock_description, try_lock

RECORD_SIZE = 8
SQLITE_LOCK_OFFSET = 2**30  # The next 512 bytes are the only ones that are exact between hosts.
SQLITE_RESERVED_OFFSET = SQLITE_LOCK_OFFSET + 1


def open_on_each_host(testbed, name, flags=os.O_RDWR):
    return [testbed.open_file(host / name, flags).descriptor for host in (testbed.local, testbed.remote)]


def set_lmdb_policy(testbed):
    testbed.cluster.run("policy", "set", testbed.remote / "", "locks=lmdb")


def increment_record(connection, path, index, count):
    for _ in range(count):
        with open(path, "r+b", buffering=0) as file:
            fcntl.lockf(file, fcntl.LOCK_EX, RECORD_SIZE, index * RECORD_SIZE)
            value = int(os.pread(file.fileno(), RECORD_SIZE, index * RECORD_SIZE))
            os.pwrite(file.fileno(), b"%08d" % (value + 1), index * RECORD_SIZE)


def test_updates_of_different_records_all_succeed(testbed):
    hosts = [testbed.local, testbed.remote] * 2
    (testbed.remote / "records").write_bytes(b"%08d" % 0 * len(hosts))
    children = [
        testbed.start_process(increment_record, host / "records", index, 15) for index, host in enumerate(hosts)
    ]
    assert [child.wait_for_exit() for child in children] == [0] * len(hosts)
    testbed.assert_head(b"%08d" % 15 * len(hosts), "records")


@pytest.mark.parametrize(("lock_name", "name"), [("model", "model"), ("lock", "model")])
def test_second_of_two_concurrent_writers_gets_estale(testbed, lock_name, name):
    (testbed.remote / lock_name).touch()
    base = testbed.publish_file(name, 30)
    descriptors = open_on_each_host(testbed, name)
    for offset, descriptor in enumerate(open_on_each_host(testbed, lock_name)):
        assert try_lock(lock_description, descriptor, fcntl.LOCK_EX, SQLITE_LOCK_OFFSET + offset, 1)
    for offset, descriptor in enumerate(descriptors):
        os.pwrite(descriptor, bytes([base[offset] ^ 1]), offset)
    os.fsync(descriptors[0])
    with expect_errno(errno.ESTALE):
        os.fsync(descriptors[1])
    testbed.assert_head(bytes([base[0] ^ 1]) + base[1:], name)


def write_and_expect_estale(connection, path):
    descriptor = os.open(path, os.O_WRONLY)
    os.pwrite(descriptor, b"child", 10)
    connection.send("written")
    connection.recv()
    with expect_errno(errno.ESTALE):
        os.fsync(descriptor)


def test_child_of_a_range_holder_does_not_replace_a_concurrent_commit(testbed):
    (testbed.remote / "lock").touch()
    testbed.publish_file(size=30)
    fcntl.lockf(testbed.open_file(testbed.local / "lock").descriptor, fcntl.LOCK_EX, 1, SQLITE_LOCK_OFFSET)
    child = testbed.start_process(write_and_expect_estale, testbed.local / "model")
    assert child.receive_message() == "written"
    contents = testbed.publish_file(size=30)
    child.connection.send("sync")
    assert child.wait_for_exit() == 0
    testbed.assert_head(contents)


@pytest.mark.parametrize("is_changed_remotely", [False, True])
@pytest.mark.parametrize("visibility", ["host", "open"])
@pytest.mark.parametrize("has_policy", [False, True])
def test_lmdb_commit_fails_if_the_reader_table_predates_the_data(testbed, has_policy, is_changed_remotely, visibility):
    """LMDB closes its data file first, so the next process can join the old table and open newer data."""
    if has_policy:
        set_lmdb_policy(testbed)
    if visibility == "open":
        testbed.cluster.run("policy", "set", testbed.remote / "", "visibility=open")
    (testbed.remote / "lock.mdb").touch()
    table = testbed.open_file(testbed.local / "lock.mdb").descriptor
    lock_description(table, fcntl.LOCK_EX, 0, 1)
    data, _ = testbed.open_base_file(name="data.mdb", size=30)
    lock_description(table, fcntl.LOCK_SH, 0, 1)
    data.write_random(0, 10)
    data.close()
    contents = testbed.publish_file("data.mdb", 30) if is_changed_remotely else bytes(data.expected)
    data = testbed.open_file(data.path, expected=contents)
    data.write_random(10, 10)
    with expect_errno(errno.ESTALE) if is_changed_remotely else contextlib.nullcontext():
        data.fsync()
    testbed.assert_head(contents if is_changed_remotely else data.expected, "data.mdb")


def test_further_range_is_not_granted_on_stale_contents(testbed):
    testbed.publish_file(size=30)
    local, remote = open_on_each_host(testbed, "model")
    lock_description(local, fcntl.LOCK_SH, SQLITE_LOCK_OFFSET, 10)
    os.pread(local, 10, 0)
    assert try_lock(lock_description, remote, fcntl.LOCK_EX, SQLITE_LOCK_OFFSET + 10, 10)
    os.pwrite(remote, b"new record", 10)
    lock_description(remote, fcntl.LOCK_UN)
    with expect_errno(errno.ESTALE):
        lock_description(local, fcntl.LOCK_SH, SQLITE_LOCK_OFFSET + 10, 10)


def test_lock_file_that_was_truncated_before_a_commit_can_be_written(testbed):
    testbed.publish_file("lock", size=10)
    file = testbed.open_file(testbed.local / "lock", os.O_WRONLY | os.O_TRUNC)
    testbed.publish_file("lock", size=20)
    fcntl.lockf(file.descriptor, fcntl.LOCK_EX, 1)
    os.write(file.descriptor, b"1234")
    file.close()
    testbed.assert_head(b"1234", "lock")


@pytest.mark.parametrize("name", ["lock.mdb", "train.lmdb-lock", "samples.db-lock"])
def test_each_host_has_its_own_lmdb_reader_table(testbed, name):
    """The calls of mdb_env_open and mdb_txn_begin, in two processes that have the same PID."""
    set_lmdb_policy(testbed)
    (testbed.remote / name).touch()
    with contextlib.ExitStack() as mappings:
        for descriptor in open_on_each_host(testbed, name):
            assert try_lock(lock_description, descriptor, fcntl.LOCK_EX, 0, 1)
            os.ftruncate(descriptor, 8192)
            mappings.enter_context(mmap.mmap(descriptor, 8192))[:4] = os.urandom(4)
            assert try_lock(lock_description, descriptor, fcntl.LOCK_SH, 0, 1)
            assert try_lock(lock_description, descriptor, fcntl.LOCK_EX, os.getpid(), 1)
        for descriptor in open_on_each_host(testbed, name):
            assert not try_lock(lock_description, descriptor, fcntl.LOCK_EX, 0, 1)


@pytest.mark.parametrize("name", ["lock.mdb", "samples.db-lock"])
def test_second_host_cannot_join_an_lmdb_reader_table_without_the_policy(testbed, name):
    """mdb_env_open builds the table under a write lock, or if that is refused, joins it under a read lock."""
    (testbed.remote / name).touch()
    local, remote = open_on_each_host(testbed, name)
    second_local = testbed.open_file(testbed.local / name).descriptor
    assert try_lock(lock_description, local, fcntl.LOCK_EX, 0, 1)
    lock_description(local, fcntl.LOCK_SH, 0, 1)
    for descriptor in (second_local, remote):
        assert not try_lock(lock_description, descriptor, fcntl.LOCK_EX, 0, 1)
    lock_description(second_local, fcntl.LOCK_SH, 0, 1)
    with expect_errno(errno.EOPNOTSUPP):
        lock_description(remote, fcntl.LOCK_SH, 0, 1)
    assert "locks=lmdb" in testbed.cluster.read_node_log(testbed.remote.name)
    for descriptor in (local, second_local):
        lock_description(descriptor, fcntl.LOCK_UN)
    assert try_lock(lock_description, remote, fcntl.LOCK_EX, 0, 1)
    lock_description(remote, fcntl.LOCK_SH, 0, 1)


@pytest.mark.parametrize("is_blocking", [False, True])
def test_read_lock_on_a_first_byte_is_refused_only_after_the_calls_of_lmdb(testbed, is_blocking):
    """LMDB's write lock is nonblocking, and its read lock is blocking."""
    (testbed.remote / "shards-lock").touch()
    reader, remote_reader = open_on_each_host(testbed, "shards-lock")
    writer = testbed.open_file(testbed.local / "shards-lock").descriptor
    lock_description(remote_reader, fcntl.LOCK_SH, 0, 1)
    if not is_blocking:
        assert not try_lock(lock_description, writer, fcntl.LOCK_EX, 0, 1)
        assert try_lock(lock_description, reader, fcntl.LOCK_SH, 0, 1)
        return
    write_lock = BackgroundCall(lock_description, writer, fcntl.LOCK_EX, 0, 1).wait_until_blocked()
    time.sleep(0.5)  # For its first try.
    try:
        lock_description(reader, fcntl.LOCK_SH, 0, 1)
    finally:
        for descriptor in (reader, remote_reader):
            lock_description(descriptor, fcntl.LOCK_UN)
        write_lock.result()


def test_read_lock_on_a_first_byte_is_granted_after_the_refused_write_lock_of_another_descriptor(testbed):
    (testbed.remote / "shards-lock").touch()
    reader, remote_reader = open_on_each_host(testbed, "shards-lock")
    lock_description(remote_reader, fcntl.LOCK_SH, 0, 1)
    writer = testbed.open_file(testbed.local / "shards-lock").descriptor
    assert not try_lock(lock_description, writer, fcntl.LOCK_EX, 0, 1)
    lock_description(reader, fcntl.LOCK_SH, 0, 1)


def test_second_of_two_lmdb_writers_gets_estale(testbed):
    set_lmdb_policy(testbed)
    (testbed.remote / "lock.mdb").touch()
    base = testbed.publish_file("data.mdb", 30)
    tables = open_on_each_host(testbed, "lock.mdb")
    assert all(try_lock(lock_description, table, fcntl.LOCK_EX, 0, 1) for table in tables)
    descriptors = open_on_each_host(testbed, "data.mdb")
    for offset, (table, descriptor) in enumerate(zip(tables, descriptors, strict=True)):
        lock_description(table, fcntl.LOCK_SH, 0, 1)
        os.pwrite(descriptor, bytes([base[offset] ^ 1]), offset)
    os.fsync(descriptors[0])
    with expect_errno(errno.ESTALE):
        os.fsync(descriptors[1])
    testbed.assert_head(bytes([base[0] ^ 1]) + base[1:], "data.mdb")


def test_lock_of_an_open_file_description_ends_with_its_last_close(testbed):
    file, _ = testbed.open_base_file(size=10)

    def lock_and_close():
        with file.path.open("r+b") as holder:
            lock_description(holder, fcntl.LOCK_EX, 0, 10)

    for _ in range(50):
        lock_and_close()
        assert find_conflict(file.descriptor, fcntl.LOCK_EX, 0, 10)[0] == fcntl.F_UNLCK
        lock_and_close()
        assert try_lock(lock_description, file.descriptor, fcntl.LOCK_EX, 0, 10)
        lock_description(file.descriptor, fcntl.LOCK_UN)
    with file.path.open("r+b") as holder:
        lock_description(holder, fcntl.LOCK_EX, 0, 10)
        os.close(os.dup(holder.fileno()))
        assert find_conflict(file.descriptor, fcntl.LOCK_EX, 0, 10)[0] == fcntl.F_WRLCK


@pytest.mark.parametrize("call", ["query", "request"])
def test_lock_of_an_open_file_description_ends_while_etcd_is_slow(start_cluster, call):
    cluster = start_cluster(stores=1, mounts=1, meta=1, maintenance=0)
    holder, other = (os.open(cluster.mounts[0] / "file", os.O_RDWR | os.O_CREAT) for _ in range(2))
    lock_description(holder, fcntl.LOCK_EX, 0, 10)
    cluster.pause("meta-0")
    os.close(holder)
    if call == "query":
        is_free = BackgroundCall(lambda: find_conflict(other, fcntl.LOCK_EX, 0, 10)[0] == fcntl.F_UNLCK)
    else:
        is_free = BackgroundCall(try_lock, lock_description, other, fcntl.LOCK_EX, 0, 10)
    time.sleep(1)
    cluster.resume("meta-0")
    assert is_free.result()
    os.close(other)


def test_other_locks_on_an_lmdb_reader_table_exclude_across_hosts(testbed):
    set_lmdb_policy(testbed)
    (testbed.remote / "lock.mdb").touch()
    local, remote = open_on_each_host(testbed, "lock.mdb")
    assert try_lock(lock_description, local, fcntl.LOCK_EX, 0, 2)
    assert not try_lock(fcntl.flock, remote)


@pytest.mark.parametrize("name", ["imdb-lock", "queue.mdb-lock", "lock.mdb"])
def test_mutex_with_the_name_of_a_reader_table_excludes_across_hosts(testbed, name):
    (testbed.remote / name).touch()
    descriptors = open_on_each_host(testbed, name)
    assert [try_lock(lock_description, descriptor, fcntl.LOCK_EX, 0, 1) for descriptor in descriptors] == [True, False]


@requires_shared_mappings
def test_sqlite_in_wal_mode_admits_one_host_at_a_time(testbed):
    def connect(host):
        return contextlib.closing(sqlite3.connect(host / "database", timeout=0, isolation_level=None))

    with connect(testbed.local) as local:
        local.executescript("PRAGMA journal_mode=WAL; CREATE TABLE rows (number)")
        with connect(testbed.remote) as remote, pytest.raises(sqlite3.OperationalError, match="locked"):
            remote.execute("SELECT * FROM rows")
        with connect(testbed.local) as second_local:
            second_local.execute("INSERT INTO rows VALUES (1)")
        local.execute("INSERT INTO rows VALUES (2)")
    with connect(testbed.remote) as remote:
        remote.execute("INSERT INTO rows VALUES (3)")
        assert remote.execute("SELECT * FROM rows").fetchall() == [(1,), (2,), (3,)]


@pytest.mark.parametrize("set_lock", [fcntl.flock, fcntl.lockf])
def test_hosts_append_under_a_lock_without_reopening(testbed, set_lock):
    (testbed.remote / "results").write_bytes(b"header\n")
    assert (testbed.local / "results").read_bytes() == b"header\n"  # Leaves a cached page.
    for index, descriptor in enumerate(open_on_each_host(testbed, "results", os.O_WRONLY | os.O_APPEND) * 3):
        set_lock(descriptor, fcntl.LOCK_EX)
        os.write(descriptor, b"%d\n" % index)
        set_lock(descriptor, fcntl.LOCK_UN)
    assert (testbed.local / "results").read_bytes() == b"header\n0\n1\n2\n3\n4\n"
    testbed.assert_head(b"header\n0\n1\n2\n3\n4\n5\n", "results")


def test_sqlite_writer_begins_beside_a_reader_of_another_host(testbed):
    def connect(host):
        return contextlib.closing(sqlite3.connect(host / "database", timeout=0, isolation_level=None))

    with connect(testbed.local) as writer:
        writer.execute("CREATE TABLE rows (number)")
        with connect(testbed.remote) as reader:
            reader.executescript("BEGIN; SELECT * FROM rows")
            writer.executescript("BEGIN; SELECT * FROM rows; INSERT INTO rows VALUES (1)")
            reader.execute("COMMIT")
            assert reader.execute("SELECT * FROM rows").fetchall() == []
        writer.execute("COMMIT")


@pytest.mark.parametrize("shared_range", [(SQLITE_RESERVED_OFFSET + 1, 510), (0, 0)])
def test_sqlite_does_not_take_a_reader_of_another_host_for_a_writer(testbed, shared_range):
    """It would skip the rollback of a killed writer's journal."""
    testbed.publish_file(size=30)
    local, remote = open_on_each_host(testbed, "model")
    lock_description(remote, fcntl.LOCK_SH, *shared_range)
    assert find_conflict(local, fcntl.LOCK_EX, SQLITE_RESERVED_OFFSET, 1)[0] == fcntl.F_UNLCK
    lock_description(remote, fcntl.LOCK_EX, SQLITE_RESERVED_OFFSET, 1)
    assert find_conflict(local, fcntl.LOCK_EX, SQLITE_RESERVED_OFFSET, 1)[0] == fcntl.F_WRLCK


@requires_shared_mappings
def test_lmdb_processes_of_one_host_share_a_reader_table_of_any_name_with_visibility_open(testbed):
    """The table has the writers' mutex. Each process holds a read lock on byte 0 while it has the database open."""
    set_lmdb_policy(testbed)
    testbed.cluster.run("policy", "set", testbed.remote / "", "visibility=open")
    (testbed.remote / "samples.db-lock").write_bytes(b"free")

    def map_table(host):
        return Job(testbed, host / "samples.db-lock").run_statements(
            "fd = os.open(path, os.O_RDWR); fcntl.lockf(fd, fcntl.LOCK_SH, 1); table = mmap.mmap(fd, 0); table[0]"
        )

    first_writer = map_table(testbed.local)
    map_table(testbed.remote).run_statements("table[:] = b'free'; table.close(); os.close(fd)")
    second_writer = map_table(testbed.local)
    first_writer.run_statements("table[:] = b'held'")
    second_writer.run_statements("result = table[:].decode()", "held")
