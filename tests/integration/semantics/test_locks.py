"""flock and fcntl locks, within a host and across hosts."""

import contextlib
import errno
import fcntl
import mmap
import os
import signal
import sqlite3
import time
from concurrent.futures import wait

import pytest

from harness.processes import wait_until
from support.file_model import BackgroundCall, Mapping, assert_same_bytes, expect_errno
from support.interceptors import use_intercepted_mount
from support.jobs import sync_path
from support.live_mounts import SHORT_TIMEOUT_CONFIG
from support.locks import find_conflict, lock_description, try_lock

DEAD_HOST_SECONDS = 30
MAX_LOCK_COUNT = 4096

each_lock_call = pytest.mark.parametrize("set_lock", [fcntl.flock, fcntl.lockf, lock_description])


def open_on_both_hosts(testbed):
    file, base = testbed.open_base_file(size=1000)
    return file, testbed.open_file(testbed.remote / "model", expected=base)


@each_lock_call
def test_locks_exclude_across_hosts(testbed, set_lock):
    file, remote_file = open_on_both_hosts(testbed)
    set_lock(file.descriptor, fcntl.LOCK_SH)
    assert try_lock(set_lock, remote_file.descriptor, fcntl.LOCK_SH)
    assert not try_lock(set_lock, file.descriptor)
    set_lock(remote_file.descriptor, fcntl.LOCK_UN)
    assert try_lock(set_lock, file.descriptor)
    assert not try_lock(set_lock, remote_file.descriptor, fcntl.LOCK_SH)
    set_lock(file.descriptor, fcntl.LOCK_SH)
    assert not try_lock(set_lock, remote_file.descriptor)
    assert try_lock(set_lock, remote_file.descriptor, fcntl.LOCK_SH)
    file.close()
    assert try_lock(set_lock, remote_file.descriptor)


@pytest.mark.parametrize(("host_name", "offset"), [("local", 0), ("remote", 2**30)])
def test_byte_ranges_are_exact(testbed, host_name, offset):
    """Between hosts, only the 512 bytes that SQLite locks are."""
    file, _ = testbed.open_base_file(size=1000)
    other = testbed.open_file(getattr(testbed, host_name) / "model").descriptor
    lock_description(file.descriptor, fcntl.LOCK_EX, offset + 100, 100)
    lock_description(file.descriptor, fcntl.LOCK_UN, offset + 140, 10)
    assert try_lock(lock_description, other, fcntl.LOCK_SH, offset + 200, 1)
    assert try_lock(lock_description, other, fcntl.LOCK_EX, offset + 140, 10)
    assert not try_lock(lock_description, other, fcntl.LOCK_SH, offset + 199, 5)
    assert find_conflict(other, fcntl.LOCK_SH, offset + 145, 100) == (fcntl.F_WRLCK, offset + 150, 50)
    assert find_conflict(other, fcntl.LOCK_EX, offset + 200, 100)[0] == fcntl.F_UNLCK
    assert try_lock(fcntl.flock, other) == (host_name == "local")
    assert not try_lock(fcntl.flock, file.descriptor)


def test_number_of_locked_ranges_is_limited(testbed):
    file, _ = testbed.open_base_file(size=10)
    for index in range(MAX_LOCK_COUNT):
        fcntl.lockf(file.descriptor, fcntl.LOCK_SH, 1, 2 * index)
    with expect_errno(errno.ENOLCK):
        fcntl.lockf(file.descriptor, fcntl.LOCK_SH, 1, 2 * MAX_LOCK_COUNT)
    fcntl.lockf(file.descriptor, fcntl.LOCK_SH)


@each_lock_call
@pytest.mark.parametrize("release", [fcntl.LOCK_UN, fcntl.LOCK_SH])
def test_releasing_a_write_lock_is_a_flush(testbed, set_lock, release):
    file, remote_file = open_on_both_hosts(testbed)
    set_lock(file.descriptor, fcntl.LOCK_EX)
    remote_file.expected[:] = file.write_random(900, 500)
    waiter = BackgroundCall(set_lock, remote_file.descriptor, fcntl.LOCK_SH).wait_until_blocked()
    set_lock(file.descriptor, release)
    waiter.result()
    remote_file.assert_contents()


def test_releasing_a_write_lock_commits_the_stores_to_a_mapping(testbed):
    file, _ = testbed.open_base_file(size=1000)
    with Mapping(file.descriptor, 1000) as mapping:
        fcntl.flock(file.descriptor, fcntl.LOCK_EX)
        mapping.store_random(file.expected, 10, 20)
        fcntl.flock(file.descriptor, fcntl.LOCK_UN)
        assert (testbed.remote / "model").read_bytes() == file.expected


@each_lock_call
def test_close_that_releases_a_write_lock_flushes_the_other_handles(testbed, set_lock):
    """Closing any descriptor of the file releases a process's fcntl locks."""
    file, remote_file = open_on_both_hosts(testbed)
    closed_file = testbed.open_file(file.path, os.O_RDWR if set_lock is lock_description else os.O_RDONLY)
    set_lock((file if set_lock is fcntl.lockf else closed_file).descriptor, fcntl.LOCK_EX)
    remote_file.expected[:] = file.write_random(0, 100)
    closed_file.close()
    set_lock(remote_file.descriptor, fcntl.LOCK_EX)
    remote_file.assert_contents()


def increment_counter(connection, path, set_lock, count):
    for _ in range(count):
        with open(path, "r+b", buffering=0) as file:
            set_lock(file.fileno(), fcntl.LOCK_EX)
            os.pwrite(file.fileno(), b"%08d" % (int(file.read()) + 1), 0)


def increment_counter_under_lock_file(connection, path, set_lock, count):
    for _ in range(count):
        with open(path.with_suffix(".lock"), "wb") as lock_file:
            set_lock(lock_file.fileno(), fcntl.LOCK_EX)
            lock_file.write(b"%d" % os.getpid())
            path.with_suffix(".tmp").write_bytes(b"%08d" % (int(path.read_bytes()) + 1))
            path.with_suffix(".tmp").rename(path)


@pytest.mark.parametrize("set_lock", [fcntl.flock, fcntl.lockf])
@pytest.mark.parametrize("increment", [increment_counter, increment_counter_under_lock_file])
def test_locked_counter_loses_no_update(testbed, increment, set_lock):
    (testbed.remote / "counter").write_bytes(b"%08d" % 0)
    hosts = [testbed.local, testbed.remote] * 2
    children = [testbed.start_process(increment, host / "counter", set_lock, 20) for host in hosts]
    assert [child.wait_for_exit() for child in children] == [0] * len(hosts)
    testbed.assert_head(b"%08d" % 80, "counter")


def insert_rows(connection, path, writer, count):
    """SQLite reads the header before its first lock, so a commit in between gives an I/O error and needs a reopen."""
    for index in range(count):
        while True:
            with contextlib.closing(sqlite3.connect(path, timeout=60, isolation_level=None)) as database:
                try:
                    database.execute("BEGIN IMMEDIATE")
                except sqlite3.OperationalError as error:
                    assert error.sqlite_errorname.startswith("SQLITE_IOERR"), error
                    continue
                database.execute("INSERT INTO rows SELECT count(*), ?, ? FROM rows", (writer, index))
                database.execute("COMMIT")
                break


def test_sqlite_keeps_every_transaction_of_two_hosts(testbed):
    with contextlib.closing(sqlite3.connect(testbed.remote / "database")) as database:
        database.execute("CREATE TABLE rows (number PRIMARY KEY, writer, writer_index)")
    hosts = [testbed.local, testbed.remote]
    children = [testbed.start_process(insert_rows, host / "database", host.name, 15) for host in hosts]
    assert [child.wait_for_exit() for child in children] == [0, 0]
    with contextlib.closing(sqlite3.connect(testbed.cold / "database")) as database:
        assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        rows = database.execute("SELECT writer, writer_index FROM rows").fetchall()
    assert sorted(rows) == sorted((host.name, index) for host in hosts for index in range(15))


@pytest.mark.parametrize("size", [100, 5000])
def test_lock_moves_unused_handles_to_the_head(testbed, size):
    file, _ = testbed.open_base_file(os.O_RDWR | os.O_APPEND, size=1000)
    reader = testbed.open_file(file.path, os.O_RDONLY)
    reader.expected[:] = testbed.publish_file(size=size) + b"appended"
    fcntl.flock(file.descriptor, fcntl.LOCK_EX)
    os.write(file.descriptor, b"appended")
    assert os.lseek(file.descriptor, 0, os.SEEK_CUR) == len(reader.expected)
    reader.assert_contents()
    file.close()
    testbed.assert_head(reader.expected)


@pytest.mark.parametrize("access", ["read", "write", "map", "truncate"])
def test_lock_gives_estale_if_a_handle_has_used_older_contents(testbed, access):
    file, base = testbed.open_base_file(size=1000)
    other = testbed.open_file(file.path, expected=base)
    if access == "map":
        with Mapping(other.descriptor, 1000, mmap.MAP_PRIVATE) as mapping:
            mapping.load()
    else:
        {"read": other.assert_contents, "write": other.write_random, "truncate": lambda: other.truncate(10)}[access]()
        other.fsync()
    contents = testbed.publish_file(size=2000)
    for _ in range(2):
        with expect_errno(errno.ESTALE):
            fcntl.flock(file.descriptor, fcntl.LOCK_EX)
    other.assert_contents()
    with open(testbed.remote / "model", "rb") as remote_file:
        fcntl.flock(remote_file, fcntl.LOCK_EX)
    file.close()
    other.close()
    file = testbed.open_file(file.path, expected=contents)
    fcntl.flock(file.descriptor, fcntl.LOCK_EX)
    file.assert_contents()


def test_overlapping_reopens_after_estale_reach_the_head(testbed):
    """Like two SQLite processes: each reopens the file while the other still has it open, and reads before it locks."""
    file, base = testbed.open_base_file(size=1000)
    contents = testbed.publish_file(size=2000)
    for _ in range(10):
        if file.read(0, 2000) != base:
            break
        with expect_errno(errno.ESTALE):
            fcntl.flock(file.descriptor, fcntl.LOCK_EX)
        reopen = BackgroundCall(testbed.open_file, file.path)
        wait([reopen], timeout=0.5)
        file.close()
        file = reopen.result()
    assert_same_bytes(file.read(0, 2000), contents)
    fcntl.flock(file.descriptor, fcntl.LOCK_EX)


def test_lock_on_a_file_that_another_host_replaced_never_overwrites_the_replacement(testbed):
    file, _ = testbed.open_base_file(size=1000)
    replacement = testbed.publish_file("tmp", 10)
    (testbed.remote / "tmp").rename(testbed.remote / "model")
    fcntl.flock(file.descriptor, fcntl.LOCK_EX)
    assert file.path.stat().st_ino != os.fstat(file.descriptor).st_ino
    file.write_random(0, 10)
    with expect_errno(errno.ESTALE):
        file.close()
    testbed.assert_head(replacement)


def wait_for_lock_until_signal(connection, path):
    def raise_timeout(*_):
        raise TimeoutError

    signal.signal(signal.SIGALRM, raise_timeout)
    with open(path, "r+b") as file:
        for set_lock in (fcntl.flock, fcntl.lockf):
            signal.setitimer(signal.ITIMER_REAL, 0.3)
            with pytest.raises(TimeoutError):
                set_lock(file, fcntl.LOCK_EX)
        connection.send("interrupted")
        fcntl.flock(file, fcntl.LOCK_EX)


@pytest.mark.parametrize("host_name", ["local", "remote"])
def test_signal_ends_the_wait_for_a_lock(testbed, host_name):
    file, remote_file = open_on_both_hosts(testbed)
    fcntl.flock(file.descriptor, fcntl.LOCK_EX)
    fcntl.lockf(file.descriptor, fcntl.LOCK_EX)
    child = testbed.start_process(wait_for_lock_until_signal, getattr(testbed, host_name) / "model")
    assert child.receive_message() == "interrupted"
    child.process.kill()
    assert child.wait_for_exit() == -signal.SIGKILL
    file.close()
    BackgroundCall(fcntl.flock, remote_file.descriptor, fcntl.LOCK_EX).result()


def lock_in_turn(connection, first_path, first_operation, second_path):
    """Sends the errno of the second lock call, which is exclusive, or 0."""
    with open(first_path, "r+b") as first, open(second_path, "r+b") as second:
        fcntl.lockf(first, first_operation)
        connection.send("locked")
        connection.recv()
        try:
            fcntl.lockf(second, fcntl.LOCK_EX)
            connection.send(0)
        except OSError as error:
            connection.send(error.errno)


@pytest.mark.parametrize("cycle", ["two files on one host", "upgrades on two hosts"])
def test_deadlock_gives_edeadlk_to_one_process(testbed, cycle):
    for name in "ab":
        testbed.publish_file(name, 10)
    if cycle == "two files on one host":
        plans = [(testbed.local / first, fcntl.LOCK_EX, testbed.local / second) for first, second in ("ab", "ba")]
    else:
        plans = [(host / "a", fcntl.LOCK_SH, host / "a") for host in (testbed.local, testbed.remote)]
    children = [testbed.start_process(lock_in_turn, *plan) for plan in plans]
    assert [child.receive_message() for child in children] == ["locked"] * 2
    for child in children:
        child.connection.send("continue")
    assert sorted(child.receive_message() for child in children) == [0, errno.EDEADLK]


def write_under_lock(connection, path, set_lock, *range_arguments):
    descriptor = os.open(path, os.O_RDWR)
    set_lock(descriptor, fcntl.LOCK_EX, *range_arguments)
    os.pwrite(descriptor, b"unsynced", 0)
    connection.send("written")
    connection.recv()


@pytest.mark.parametrize(
    "lock_arguments, is_committed",
    [
        ((fcntl.flock,), False),
        ((fcntl.lockf,), False),
        ((fcntl.lockf, 1, 500), False),
        ((fcntl.lockf, 1, 1 << 30), True),
    ],
)
def test_killed_holder_releases_its_lock_and_commits_only_under_a_byte_range(testbed, lock_arguments, is_committed):
    base = testbed.publish_file(size=1000)
    sync_path(testbed.remote / "model")
    child = testbed.start_process(write_under_lock, testbed.local / "model", *lock_arguments)
    assert child.receive_message() == "written"
    file = testbed.open_file(testbed.remote / "model", expected=b"unsynced" + base[8:] if is_committed else base)
    waiter = BackgroundCall(fcntl.flock, file.descriptor, fcntl.LOCK_EX).wait_until_blocked()
    child.process.kill()
    waiter.result()
    file.assert_contents()


def append_under_lock(connection, lock_path, path, set_lock):
    """The exit closes the descriptor of `lock_path` first. If that is `path`, it is not the one that has the lock."""
    descriptors = [os.open(lock_path, os.O_RDONLY if lock_path == path else os.O_RDWR)]
    descriptors.append(os.open(path, os.O_WRONLY | os.O_APPEND))
    set_lock(descriptors[lock_path == path], fcntl.LOCK_EX)
    os.write(descriptors[1], b"appended")
    connection.send("written")
    connection.recv()
    os._exit(0)


@pytest.mark.parametrize("is_killed", [False, True])
@pytest.mark.parametrize("lock_name", ["lock", "model"])
@pytest.mark.parametrize("set_lock", [fcntl.flock, fcntl.lockf])
def test_lock_of_an_ended_process_is_released_after_all_its_files_are_committed(
    testbed, set_lock, lock_name, is_killed
):
    base = testbed.publish_file(size=1000)
    (testbed.remote / "lock").touch()
    child = testbed.start_process(append_under_lock, testbed.local / lock_name, testbed.local / "model", set_lock)
    assert child.receive_message() == "written"
    lock_file = testbed.open_file(testbed.remote / lock_name)
    with testbed.stall_store("puts") as wait_for_stall:
        child.process.kill() if is_killed else child.connection.send("exit")
        wait_for_stall()
        if is_killed:
            child.wait_for_exit()
        assert not try_lock(set_lock, lock_file.descriptor)
    set_lock(lock_file.descriptor, fcntl.LOCK_EX)
    assert (testbed.remote / "model").read_bytes() == base + b"appended"


def test_release_of_a_lock_does_not_fail_a_running_commit_of_another_handle(testbed):
    interceptor = use_intercepted_mount(testbed)
    file, remote_file = open_on_both_hosts(testbed)
    holder = testbed.open_file(file.path)
    fcntl.flock(holder.descriptor, fcntl.LOCK_EX)
    with interceptor.hold_commits(is_applied=False) as wait_for_commit:
        with Mapping(holder.descriptor, 1000, mmap.MAP_PRIVATE):  # Delays the release until the commit is running.
            holder.close()
            file.write_random(0, 10)
            flush = BackgroundCall(file.fsync)
            wait_for_commit()
        assert not try_lock(fcntl.flock, remote_file.descriptor)
    flush.result()
    fcntl.flock(remote_file.descriptor, fcntl.LOCK_EX)
    assert remote_file.read(0, 1000) == file.expected


def test_writes_of_a_failed_unlock_never_overwrite_the_next_holder(testbed):
    testbed.use_private_mount(SHORT_TIMEOUT_CONFIG)
    file, remote_file = open_on_both_hosts(testbed)
    fcntl.flock(file.descriptor, fcntl.LOCK_EX)
    with testbed.stall_store("puts"):
        file.write_random(0, 10)
        with expect_errno(errno.EIO):
            fcntl.flock(file.descriptor, fcntl.LOCK_UN)
    fcntl.flock(remote_file.descriptor, fcntl.LOCK_EX)
    remote_file.write_random(500, 10)
    remote_file.close()
    for call in (file.fsync, lambda: fcntl.flock(file.descriptor, fcntl.LOCK_EX), file.close):
        with expect_errno(errno.ESTALE):
            call()
    testbed.assert_head(remote_file.expected)


def test_silent_host_loses_its_lock_within_30_seconds_and_cannot_commit_under_it(testbed):
    testbed.use_private_mount()
    file, remote_file = open_on_both_hosts(testbed)
    live_file, _ = testbed.open_base_file(name="live", size=10)
    live_holder = testbed.open_file(testbed.remote / "live")
    fcntl.flock(live_holder.descriptor, fcntl.LOCK_EX)
    fcntl.flock(file.descriptor, fcntl.LOCK_EX)
    file.write_random(0, 10)
    testbed.cluster.pause(testbed.local.name)
    try:
        wait_until(lambda: try_lock(fcntl.flock, remote_file.descriptor), "the lock", timeout=DEAD_HOST_SECONDS)
        remote_file.write_random(500, 10)
        remote_file.close()
    finally:
        testbed.cluster.resume(testbed.local.name)
    with expect_errno(errno.ESTALE):
        file.fsync()
    assert not try_lock(fcntl.flock, live_file.descriptor)
    with expect_errno(errno.ESTALE):
        file.close()
    testbed.assert_head(remote_file.expected)
    file = testbed.open_file(file.path, expected=remote_file.expected)
    fcntl.flock(file.descriptor, fcntl.LOCK_EX)
    file.assert_contents()


def test_maintenance_releases_the_locks_of_a_dead_host_that_nobody_waits_for(cluster):
    holder = os.open(cluster.mounts[0] / "lock", os.O_RDONLY | os.O_CREAT)
    fcntl.flock(holder, fcntl.LOCK_EX)
    cluster.kill("mount-0")
    deadline = time.monotonic() + DEAD_HOST_SECONDS
    with contextlib.suppress(OSError):
        os.close(holder)
    maintenance = cluster.list_nodes("maintenance")[0]["name"]
    wait_until(lambda: "releasing the file locks" in cluster.read_node_log(maintenance), timeout=DEAD_HOST_SECONDS)
    with open(cluster.mounts[1] / "lock", "rb") as file:
        wait_until(lambda: try_lock(fcntl.flock, file.fileno()), "the lock", timeout=deadline - time.monotonic())
