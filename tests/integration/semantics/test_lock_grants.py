"""What a process sees, and what others keep, once a lock is granted."""

import errno
import fcntl
import mmap
import os
import socket
import sqlite3
import subprocess
from contextlib import closing, suppress

import pytest

from support.file_model import BackgroundCall, expect_errno, requires_shared_mappings
from support.jobs import Job


def set_policy(testbed, setting):
    testbed.cluster.run("policy", "set", testbed.remote / "", setting)


def connect(host):
    return closing(sqlite3.connect(host / "database", isolation_level=None, timeout=30))


def run_script(host, script):
    with connect(host) as connection:
        connection.executescript(script)


def list_rows(connection):
    return [number for (number,) in connection.execute("SELECT * FROM rows")]


@requires_shared_mappings
@pytest.mark.parametrize("is_locked_first", [False, True])
def test_wal_connections_of_one_host_share_one_revision_with_visibility_open(testbed, is_locked_first):
    set_policy(testbed, "visibility=open")
    run_script(testbed.local, "PRAGMA journal_mode=WAL; CREATE TABLE rows (number)")
    first = Job(testbed, "database").run_statements("import sqlite3; connection = sqlite3.connect(path, timeout=30)")
    select_rows = (
        "try: result = connection.execute('SELECT * FROM rows').fetchall()\n"
        "except sqlite3.OperationalError as error: result = str(error)"
    )
    run_script(testbed.remote, "INSERT INTO rows VALUES (1)")
    if is_locked_first:
        (testbed.local / "database").read_bytes()
        first.run_statements(select_rows, [[1]])
    with connect(testbed.local) as second:
        assert list_rows(second) == [1]
        first.run_statements(select_rows, [[1]] if is_locked_first else "disk I/O error")
        second.executescript("INSERT INTO rows VALUES (2); PRAGMA wal_checkpoint")
        first.run_statements(select_rows, [[1], [2]] if is_locked_first else "disk I/O error")


def test_connection_that_has_read_an_old_revision_under_a_shared_lock_cannot_write(testbed):
    """SQLite makes no lock call for a connection while another one of its process has a query running."""
    set_policy(testbed, "visibility=open")
    run_script(testbed.local, "CREATE TABLE rows (number); INSERT INTO rows VALUES (1), (2)")
    with connect(testbed.local) as first:
        assert list_rows(first) == [1, 2]
        run_script(testbed.remote, "INSERT INTO rows VALUES (3)")
        with connect(testbed.local) as second, closing(second.execute("SELECT * FROM rows")):
            first.execute("BEGIN")
            with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
                first.execute("INSERT INTO rows VALUES (4)")
            first.rollback()
        first.execute("INSERT INTO rows VALUES (4)")
    with connect(testbed.remote) as connection:
        assert list_rows(connection) == [1, 2, 3, 4]


def test_lock_never_moves_a_reader_of_cached_pages_with_visibility_open(testbed):
    set_policy(testbed, "visibility=open")
    (testbed.remote / "model").write_bytes(b"old")
    assert (testbed.local / "model").read_bytes() == b"old"
    waiter = Job(testbed).run_statements("fd = os.open(path, os.O_RDONLY)")
    with (testbed.local / "model").open("rb", 0) as reader:
        assert reader.read(1) == b"o"
        (testbed.remote / "model").write_bytes(b"new")
        waiter.run_statements("fcntl.flock(fd, fcntl.LOCK_SH)", errno.ESTALE)
        assert reader.read() == b"ld"


def test_path_is_current_after_a_lock_whose_previous_holder_changed_a_symlink(testbed):
    for name in ("first", "second"):
        (testbed.remote / name).mkdir()
        (testbed.remote / name / "lock").touch()
        (testbed.remote / f"{name}.link").symlink_to(name)
    path = testbed.local / "first.link/lock"
    with path.open("rb") as waiter:
        assert os.path.samestat(os.fstat(waiter.fileno()), path.stat())
        (testbed.remote / "second.link").replace(testbed.remote / "first.link")
        fcntl.flock(waiter, fcntl.LOCK_EX)
        assert not os.path.samestat(os.fstat(waiter.fileno()), path.stat())


def test_close_of_a_truncated_lock_file_admits_the_next_holder_with_commit_fsync(testbed):
    set_policy(testbed, "commit=fsync")
    (testbed.remote / "lock").touch()
    holder, waiter = (testbed.open_file(testbed.local / "lock", os.O_WRONLY | os.O_TRUNC) for _ in range(2))
    fcntl.flock(holder.descriptor, fcntl.LOCK_EX)
    lock_call = BackgroundCall(fcntl.flock, waiter.descriptor, fcntl.LOCK_EX).wait_until_blocked()
    holder.close()
    lock_call.result()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lock moves the cached readers of its own process")
def test_lock_never_moves_a_reader_of_its_own_process_with_visibility_open(testbed):
    set_policy(testbed, "visibility=open")
    (testbed.remote / "model").write_bytes(b"old")
    assert (testbed.local / "model").read_bytes() == b"old"
    with (testbed.local / "model").open("rb", 0) as reader, (testbed.local / "model").open("rb") as holder:
        (testbed.remote / "model").write_bytes(b"new")
        contents = reader.read(1)
        with suppress(OSError):
            fcntl.flock(holder, fcntl.LOCK_SH)
        assert contents + reader.read() == b"old"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SQLite makes no lock call for the older connection")
def test_older_connection_reads_the_head_beside_a_query_of_its_process(testbed):
    set_policy(testbed, "visibility=open")
    run_script(testbed.local, "CREATE TABLE rows (number); INSERT INTO rows VALUES (1), (2)")
    with connect(testbed.local) as first:
        list_rows(first)
        run_script(testbed.remote, "INSERT INTO rows VALUES (3)")
        with connect(testbed.local) as second, closing(second.execute("SELECT * FROM rows")):
            assert list_rows(first) == [1, 2, 3]


def test_lock_after_a_moved_append_does_not_show_removed_rows(testbed):
    set_policy(testbed, "conflict=append")
    set_policy(testbed, "visibility=open")
    with (testbed.local / "queue").open("a+b", buffering=0) as file:
        (testbed.remote / "queue").write_bytes(b"remote task\n")
        file.write(b"local task\n")
        os.fsync(file)
        os.truncate(testbed.remote / "queue", 0)
        fcntl.flock(file, fcntl.LOCK_EX)
        assert os.pread(file.fileno(), 100, 0) == b""


def test_lost_lock_covers_no_new_holder(testbed):
    testbed.use_private_mount()
    testbed.publish_file()
    holder, requester = (testbed.open_file(testbed.local / "model", os.O_RDONLY) for _ in range(2))
    fcntl.flock(holder.descriptor, fcntl.LOCK_SH)
    testbed.cluster.pause(testbed.local.name)
    try:
        fcntl.flock(testbed.open_file(testbed.remote / "model").descriptor, fcntl.LOCK_EX)
        request = BackgroundCall(fcntl.flock, requester.descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
        request.wait_until_blocked()
    finally:
        testbed.cluster.resume(testbed.local.name)
    with expect_errno(errno.ESTALE):
        request.result()


@pytest.mark.parametrize("has_second_descriptor", [False, True])
def test_unlock_reports_that_the_writes_of_its_holder_were_discarded(testbed, has_second_descriptor):
    base = testbed.publish_file()
    file = testbed.open_file(testbed.local / "model")
    file.fsync()
    fcntl.flock(file.descriptor, fcntl.LOCK_EX)
    (testbed.open_file(testbed.local / "model") if has_second_descriptor else file).write(0, b"holder")
    Job(testbed).run_statements("os.pwrite(os.open(path, os.O_RDWR), b'worker', 10)").kill_process()
    Job(testbed).run_statements("os.open(path, os.O_RDONLY)")
    with expect_errno(errno.EIO):
        fcntl.flock(file.descriptor, fcntl.LOCK_UN)
    testbed.assert_head(base)


@requires_shared_mappings
@pytest.mark.parametrize("is_killed", [False, True])
@pytest.mark.parametrize("setting", ["conflict=replace", "conflict=refuse", "conflict=append", "commit=fsync"])
def test_end_of_an_lmdb_reader_does_not_fail_the_others(testbed, setting, is_killed):
    (testbed.remote / "dataset").mkdir()
    testbed.publish_file("dataset/lock.mdb", size=8192)
    set_policy(testbed, setting)
    set_policy(testbed, "locks=lmdb")

    def start_reader(host):
        return Job(testbed, host / "dataset/lock.mdb").run_statements(
            "import fcntl, mmap; fd = os.open(path, os.O_RDWR); fcntl.lockf(fd, fcntl.LOCK_SH, 1); "
            "table = mmap.mmap(fd, 0); table[:8] = os.urandom(8)"
        )

    survivor, departing_reader = start_reader(testbed.local), start_reader(testbed.local)
    start_reader(testbed.remote).run_statements("os.fsync(fd); table.close(); os.close(fd)")
    if is_killed:
        departing_reader.kill_process()
    else:
        departing_reader.run_statements("table.close(); os.close(fd)")
    start_reader(testbed.local)
    survivor.run_statements("table[:8] = os.urandom(8); table.close(); os.close(fd)")
    (testbed.local / "dataset").rename(testbed.local / "moved")


def test_killed_waiter_does_not_fail_the_unlock_of_a_holder_without_changes(testbed):
    open_file = "import fcntl; fd = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)"
    holder = Job(testbed).run_statements(
        f"{open_file}; fcntl.flock(fd, fcntl.LOCK_EX); os.write(fd, b'1'); os.fsync(fd)"
    )
    Job(testbed).run_statements(open_file).kill_process()
    Job(testbed).run_statements(open_file)
    holder.run_statements("fcntl.flock(fd, fcntl.LOCK_UN)")


@pytest.mark.parametrize("size", [0, 5])
def test_concurrent_shell_locks_get_no_error_with_commit_fsync(testbed, size):
    if size > 0:
        testbed.publish_file("lock", size)
    set_policy(testbed, "commit=fsync")
    script = "for job in 1 2 3 4; do for round in $(seq 20); do (flock 9; /bin/true) 9>lock; done & done; wait"
    assert subprocess.run(["bash", "-c", script], cwd=testbed.local / "", capture_output=True, check=True).stderr == b""


def test_lock_does_not_adopt_the_truncation_of_an_earlier_holder(testbed):
    testbed.publish_file(size=10)
    set_policy(testbed, "commit=fsync")
    waiter = Job(testbed).run_statements("fd = os.open(path, os.O_RDWR)")
    holder = Job(testbed).run_statements("fd = os.open(path, os.O_RDWR); fcntl.flock(fd, fcntl.LOCK_EX)")
    holder.run_statements("os.ftruncate(fd, 0); os.close(fd)")
    waiter.run_statements("fcntl.flock(fd, fcntl.LOCK_EX)", errno.ESTALE)


def test_unlock_reports_the_discard_of_a_closed_second_descriptor(testbed):
    testbed.publish_file(size=10)
    set_policy(testbed, "commit=fsync")
    holder = Job(testbed).run_statements("fd = os.open(path, os.O_RDWR); fcntl.flock(fd, fcntl.LOCK_EX)")
    worker = Job(testbed).run_statements("os.pwrite(os.open(path, os.O_WRONLY), b'K', 3)")
    holder.run_statements("other = os.open(path, os.O_WRONLY); os.write(other, b'N'); os.close(other)")
    worker.kill_process()
    Job(testbed).run_statements("os.open(path, os.O_RDONLY)")
    holder.run_statements("fcntl.flock(fd, fcntl.LOCK_UN)", errno.EIO)


def test_opens_share_the_writes_of_a_holder_that_moved_beside_a_reader_with_visibility_open(testbed):
    set_policy(testbed, "visibility=open")
    local_path, remote_path = testbed.local / "log", testbed.remote / "log"
    local_path.write_bytes(b"first,")
    with local_path.open("ab", 0) as holder:
        with remote_path.open("ab", 0) as previous_holder:
            previous_holder.write(b"remote,")
        with local_path.open("rb", 0) as reader:
            fcntl.flock(holder, fcntl.LOCK_EX)
            holder.write(b"own")
            assert reader.read() == b"first,remote,"
        with local_path.open("rb") as file:
            assert file.read() == b"first,remote,own"
            os.fsync(file)
        assert remote_path.read_bytes() == b"first,remote,own"


@requires_shared_mappings
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/late-lock-release-hits-next-edit.md")
def test_release_of_a_closed_lock_spares_the_next_edit_of_a_mapped_file(testbed):
    path = testbed.local / "model"
    path.write_bytes(b"base")
    sender, receiver = socket.socketpair()
    with sender, receiver, path.open("r+b", 0) as editor, mmap.mmap(editor.fileno(), 0) as mapping:
        with path.open("r+b", 0) as holder:
            fcntl.flock(holder, fcntl.LOCK_EX)
            assert mapping[:] == b"base"
            socket.send_fds(sender, [b"x"], [holder.fileno()])  # Delays RELEASE, as a busy mount does.
        editor.write(b"ed")
        receiver.close()
        with (testbed.remote / "model").open("rb") as next_holder:
            fcntl.flock(next_holder, fcntl.LOCK_SH)
            assert next_holder.read() == b"base"


@pytest.mark.parametrize("is_mapped", [False, True])
def test_release_of_a_closed_lock_spares_the_next_edit_after_a_cached_read(testbed, is_mapped):
    path = testbed.local / "model"
    path.write_bytes(b"base")
    sender, receiver = socket.socketpair()
    with sender, receiver:
        with path.open("rb", 0) as holder:
            fcntl.flock(holder, fcntl.LOCK_EX)
            assert holder.read() == b"base"
            if is_mapped:
                mmap.mmap(holder.fileno(), 0, prot=mmap.PROT_READ).close()
            socket.send_fds(sender, [b"x"], [holder.fileno()])  # Delays RELEASE.
        with path.open("r+b", 0) as editor, (testbed.remote / "model").open("rb") as next_holder:
            editor.write(b"ed")
            receiver.close()
            fcntl.flock(next_holder, fcntl.LOCK_SH)
            assert next_holder.read() == b"base"


@requires_shared_mappings
@pytest.mark.parametrize("sharing", ["MAP_SHARED", "MAP_PRIVATE"])
def test_end_of_a_mapping_that_keeps_a_lock_commits_the_writes_of_another_descriptor(testbed, sharing):
    (testbed.remote / "model").write_bytes(b"base")
    job = Job(testbed).run_statements(
        "import ctypes; libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p; size = ctypes.c_long(4)\n"
        "fd = os.open(path, os.O_RDWR); fcntl.flock(fd, fcntl.LOCK_EX)\n"
        f"address = libc.mmap(None, size, mmap.PROT_READ, mmap.{sharing}, fd, ctypes.c_long(0)); os.close(fd)"
    )
    job.run_statements(
        "fd = os.open(path, os.O_RDWR); os.write(fd, b'edit'); libc.munmap(ctypes.c_void_p(address), size)"
    )
    assert_next_holder_reads(testbed, b"edit")


def test_opens_share_the_writes_of_a_holder_in_its_second_round_with_visibility_open(testbed):
    set_policy(testbed, "visibility=open")
    local_path, remote_path = testbed.local / "log", testbed.remote / "log"
    with local_path.open("ab", 0) as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        holder.write(b"first,")
        fcntl.flock(holder, fcntl.LOCK_UN)
        with remote_path.open("ab", 0) as previous_holder:
            previous_holder.write(b"remote,")
        assert local_path.read_bytes() == b"first,remote,"
        fcntl.flock(holder, fcntl.LOCK_EX)
        holder.write(b"own")
        assert local_path.read_bytes() == b"first,remote,own"


@requires_shared_mappings
@pytest.mark.parametrize("name", ["lock.mdb", "data.mdb", "samples.lmdb"])
def test_processes_of_one_host_share_one_revision_of_lmdb_files_with_visibility_open(testbed, name):
    set_policy(testbed, "visibility=open")
    set_policy(testbed, "locks=lmdb")
    (testbed.remote / name).write_bytes(b"old!")
    with (testbed.local / name).open("r+b", 0) as first, mmap.mmap(first.fileno(), 0) as first_table:
        assert first_table[:] == b"old!"
        (testbed.remote / name).write_bytes(b"new!")
        with (testbed.local / name).open("r+b", 0) as second, mmap.mmap(second.fileno(), 0) as second_table:
            first_table[:] = b"held"
            assert second_table[:] == b"held"


MAP_FILE = (
    "import ctypes; libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p; size = ctypes.c_long(4)\n"
    "map_file = lambda fd: ctypes.c_void_p(libc.mmap(None, size, mmap.PROT_READ, mmap.MAP_PRIVATE, fd, None))"
)


def assert_next_holder_reads(testbed, expected):
    with (testbed.remote / "model").open("rb") as next_holder:
        fcntl.flock(next_holder, fcntl.LOCK_EX)
        assert next_holder.read() == expected


def test_end_of_a_mapping_commits_later_writes_also_if_its_descriptor_has_written(testbed):
    job = Job(testbed).run_statements(MAP_FILE)
    job.run_statements("fd = os.open(path, os.O_RDWR | os.O_CREAT); fcntl.flock(fd, fcntl.LOCK_EX)")
    job.run_statements("os.write(fd, b'base'); address = map_file(fd); os.close(fd)")
    job.run_statements("fd = os.open(path, os.O_RDWR); os.write(fd, b'edit'); libc.munmap(address, size)")
    assert_next_holder_reads(testbed, b"edit")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/late-lock-release-hits-next-edit.md")
def test_end_of_a_mapping_whose_process_closed_before_the_lock_commits_later_writes(testbed):
    (testbed.remote / "model").write_bytes(b"base")
    job = Job(testbed).run_statements(MAP_FILE)
    job.run_statements(
        "fd = os.open(path, os.O_RDWR); ready, done = os.pipe(), os.pipe(); worker_id = os.fork()\n"
        "if worker_id == 0: map_file(fd); os.close(fd); os.write(ready[1], b'x'); os.read(done[0], 1); os._exit(0)\n"
        "os.read(ready[0], 1); fcntl.flock(fd, fcntl.LOCK_EX); os.close(fd)\n"
        "fd = os.open(path, os.O_RDWR); os.write(fd, b'edit'); os.write(done[1], b'x'); os.waitpid(worker_id, 0)"
    )
    assert_next_holder_reads(testbed, b"edit")


def test_open_of_a_replaced_lmdb_file_without_a_lock_file_gets_the_head_with_visibility_open(testbed):
    set_policy(testbed, "visibility=open")
    (testbed.remote / "samples.lmdb").write_bytes(b"old")
    with (testbed.local / "samples.lmdb").open("rb"):
        (testbed.remote / "temporary").write_bytes(b"new")
        (testbed.remote / "temporary").replace(testbed.remote / "samples.lmdb")
        assert (testbed.local / "samples.lmdb").read_bytes() == b"new"
