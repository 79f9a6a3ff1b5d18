"""What the kernel does not report: whose mapping has dirtied a page, and a write() that an exit has ended early."""

import contextlib
import errno
import itertools
import mmap
import os
import signal
import tempfile
import threading
import time

import pytest

from harness.processes import wait_until
from support.file_model import MAPPING_OPEN_FLAGS, MIB, Mapping, assert_same_bytes, expect_errno
from support.jobs import publish_synced_file

PAGE_SIZE = mmap.PAGESIZE
LARGE_WRITE_SIZE = 24 * MIB
SMALL_STAGING_CONFIG = {"mount.staging_size": "8MiB"}


def run_killed_job(connection, path):
    """Dies in an edit. Its orphan stores to the mapping at each offset that it receives, and calls msync for None."""
    descriptor = os.open(path, MAPPING_OPEN_FLAGS)
    mapping = Mapping(descriptor, 2 * PAGE_SIZE)
    if os.fork() != 0:
        mapping.store(100, b"K")
        os.kill(os.getpid(), signal.SIGKILL)
    with contextlib.suppress(EOFError):
        while (offset := connection.recv()) is not None:
            mapping.store(offset, b"orphan")
            connection.send(0)
        try:
            mapping.msync()
            connection.send(0)
        except OSError as error:
            connection.send(error.errno)
    os._exit(0)


def start_orphan(testbed):
    job = testbed.start_process(run_killed_job, testbed.local / "model")
    testbed.child_stack.callback(job.connection.close)
    wait_until(lambda: job.process.exitcode == -signal.SIGKILL, "the death of the job")
    return job


def open_next_writer(testbed):
    writer = testbed.open_file(testbed.local / "model", MAPPING_OPEN_FLAGS)
    with expect_errno(errno.EIO):  # This process is older than the death, so it is told of the draft once.
        os.fsync(writer.descriptor)
    return writer


@pytest.mark.parametrize("is_mapped", [False, True])
def test_stores_of_an_orphan_neither_enter_nor_fail_the_next_save(testbed, is_mapped):
    expected = bytearray(publish_synced_file(testbed))
    reader = testbed.open_file(testbed.local / "model", os.O_RDONLY)
    orphan = start_orphan(testbed)
    writer = open_next_writer(testbed)
    with contextlib.ExitStack() as stack:
        expected[10:13] = b"new"
        if is_mapped:
            stack.enter_context(Mapping(writer.descriptor, 2 * PAGE_SIZE)).store(10, b"new")
        else:
            os.pwrite(writer.descriptor, b"new", 10)
        os.pread(reader.descriptor, 2 * PAGE_SIZE, 0)  # The orphan can only store to cached pages.
        orphan.connection.send(0)
        assert orphan.receive_message() == 0
        os.fsync(writer.descriptor)
    testbed.assert_head(expected)
    orphan.connection.send(None)
    assert orphan.receive_message() == errno.EIO
    assert_same_bytes(os.pread(reader.descriptor, len(expected), 0), expected)
    reader.close()
    writer.close()
    testbed.assert_head(expected)


def test_reader_beside_an_orphan_follows_every_change_of_the_next_job(testbed):
    expected = bytearray(publish_synced_file(testbed))
    reader = testbed.open_file(testbed.local / "model", os.O_RDONLY)
    start_orphan(testbed)
    writer = open_next_writer(testbed)

    def assert_reader_is_current():
        assert_same_bytes(os.pread(reader.descriptor, len(expected) + MIB, 0), expected)
        assert os.fstat(reader.descriptor).st_size == len(expected)

    assert_reader_is_current()
    for descriptor in (
        writer.descriptor,
        testbed.open_file(testbed.local / "model", os.O_RDWR | os.O_DSYNC).descriptor,
    ):
        for offset in (5, len(expected)):
            expected[offset : offset + 8] = data = os.urandom(8)
            os.pwrite(descriptor, data, offset)
            assert_reader_is_current()
    with Mapping(writer.descriptor, PAGE_SIZE) as mapping:
        mapping.store_random(expected, 20, 8)
        mapping.msync()
    assert_reader_is_current()
    os.ftruncate(writer.descriptor, 50)
    del expected[50:]
    assert_reader_is_current()
    os.posix_fallocate(writer.descriptor, 0, 80)
    expected += bytes(30)
    assert_reader_is_current()
    with open(f"/proc/self/fd/{reader.descriptor}", "rb") as reopened:
        assert_same_bytes(reopened.read(), expected)
    with Mapping(writer.descriptor, PAGE_SIZE) as mapping:
        mapping.store_random(expected, 30, 8)
        os.fsync(reader.descriptor)
        testbed.assert_head(expected)


def run_parent_of_mapper(connection, path, ending):
    descriptor = os.open(path, MAPPING_OPEN_FLAGS)
    if (child_id := os.fork()) == 0:
        Mapping(descriptor, PAGE_SIZE).store(0, b"child")
        if ending == "close":
            os.close(descriptor)
        if ending in ("close", "kill"):
            os.kill(os.getpid(), signal.SIGKILL)
        if ending == "exec":
            os.execvp("true", ["true"])
        os._exit(0)
    os.waitpid(child_id, 0)
    connection.send("the child has ended")
    connection.recv()


@pytest.mark.parametrize("ending", ["close", "exec", "exit"])
def test_child_that_only_stored_to_a_mapping_commits(testbed, ending):
    base = publish_synced_file(testbed)
    testbed.start_process(run_parent_of_mapper, testbed.local / "model", ending).receive_message()
    testbed.assert_history(base, b"child" + base[5:])


def test_killed_child_that_stored_to_a_mapping_leaves_a_draft(testbed):
    base = publish_synced_file(testbed)
    parent = testbed.start_process(run_parent_of_mapper, testbed.local / "model", "kill")
    parent.receive_message()
    parent.connection.send("exit")
    assert parent.wait_for_exit() == 0
    testbed.assert_draft(base, b"child" + base[5:])


def run_job_with_writer_thread(connection, path, call, ending):
    """One thread makes one large write. Another one ends the process when it receives a message."""
    descriptor = os.open(path, os.O_RDWR | (os.O_DSYNC if call.startswith("synchronous") else 0))
    data = b"x" * LARGE_WRITE_SIZE

    def write_data():
        os.lseek(descriptor, 1, os.SEEK_SET)
        if call == "write":
            os.write(descriptor, data)
        elif call == "writev":
            os.writev(descriptor, [data[: 2 * MIB], data[2 * MIB :]])
        elif "sendfile" in call:
            source = os.open(tempfile.gettempdir(), os.O_RDWR | os.O_TMPFILE)
            os.pwrite(source, data, 7)
            os.lseek(source, 7 if call == "sendfile" else 0, os.SEEK_SET)
            os.sendfile(descriptor, source, None if call == "sendfile" else 7, 2 * LARGE_WRITE_SIZE)
        else:
            os.pwrite(descriptor, data, 1)
        connection.send("written")
        signal.pause()

    def end_process():
        connection.recv()
        if ending != "exit":
            os.execvp("true", ["true"])
        os._exit(0)

    main_function, thread_function = (write_data, end_process) if ending == "thread_exec" else (end_process, write_data)
    threading.Thread(target=thread_function, daemon=True).start()
    main_function()


WRITE_CALL_CASES = [
    ("pwrite", "exit"),
    ("pwrite", "thread_exec"),
    ("write", "exec"),
    ("writev", "exit"),
    ("synchronous_pwrite", "exit"),
    ("sendfile", "exit"),
    ("sendfile_with_offset", "exit"),
]


@pytest.mark.skipif(os.geteuid() != 0, reason="the mount may need CAP_SYS_PTRACE to read the length of a write")
@pytest.mark.parametrize(("call", "ending"), WRITE_CALL_CASES)
def test_exit_during_a_write_of_another_thread_leaves_a_draft(testbed, call, ending):
    testbed.use_private_mount(SMALL_STAGING_CONFIG)
    base = publish_synced_file(testbed)
    with testbed.stall_store("puts") as wait_for_stall:
        job = testbed.start_process(run_job_with_writer_thread, testbed.local / "model", call, ending)
        wait_for_stall()
        job.connection.send("end")
        assert job.wait_for_exit() == 0
    wait_until(lambda: not testbed.get_log()[-1]["was_head"], "the draft")
    testbed.assert_head(base)


def run_job_that_is_killed_in_a_close(connection, path):
    """The close of a duplicate waits for another thread's write, which the kill ends early."""
    descriptor = os.open(path, os.O_RDWR)
    threading.Thread(target=os.pwrite, args=(descriptor, b"x" * LARGE_WRITE_SIZE, 0)).start()
    while os.pread(descriptor, 8, 0) != b"x" * 8:
        pass
    threading.Thread(target=os.close, args=(os.dup(descriptor),)).start()
    time.sleep(0.003)
    os.kill(os.getpid(), signal.SIGKILL)


@pytest.mark.skipif(os.geteuid() != 0, reason="the mount may need CAP_SYS_PTRACE to read the length of a write")
def test_close_that_waits_for_a_killed_write_commits_no_part_of_it(testbed):
    base = publish_synced_file(testbed)
    job = testbed.start_process(run_job_that_is_killed_in_a_close, testbed.local / "model")
    assert job.wait_for_exit() == -signal.SIGKILL
    head = (testbed.remote / "model").read_bytes()
    assert_same_bytes(head, b"x" * LARGE_WRITE_SIZE if head.startswith(b"x" * 8) else base)


@pytest.mark.parametrize(("call", "ending"), [*WRITE_CALL_CASES, ("synchronous_sendfile", "exit")])
def test_exit_after_a_write_of_another_thread_commits(testbed, call, ending):
    base = publish_synced_file(testbed)
    job = testbed.start_process(run_job_with_writer_thread, testbed.local / "model", call, ending)
    job.receive_message()
    job.connection.send("end")
    assert job.wait_for_exit() == 0
    testbed.assert_head(base[:1] + b"x" * LARGE_WRITE_SIZE)


VECTOR_BUFFER_COUNT = 1024
VECTOR_BUFFER_SIZE = 10


def run_job_that_exits_in_small_vectors(_connection, path):
    """The kernel splits each writev() into four requests or more."""
    descriptor = os.open(path, os.O_RDWR)
    has_written = threading.Event()

    def write_vectors():
        for vector in itertools.cycle([[byte * VECTOR_BUFFER_SIZE] * VECTOR_BUFFER_COUNT for byte in (b"x", b"y")]):
            os.pwritev(descriptor, vector, 0)
            has_written.set()

    threading.Thread(target=write_vectors, daemon=True).start()
    has_written.wait()
    time.sleep(0.005)
    os._exit(0)


@pytest.mark.skipif(os.geteuid() != 0, reason="the mount may need CAP_SYS_PTRACE to read the length of a write")
def test_exit_during_a_writev_of_small_buffers_commits_no_part_of_it(testbed):
    size = VECTOR_BUFFER_COUNT * VECTOR_BUFFER_SIZE
    for index in range(20):
        name = f"model-{index}"
        (testbed.local / name).write_bytes(b"b" * size)
        assert testbed.start_process(run_job_that_exits_in_small_vectors, testbed.local / name).wait_for_exit() == 0
        head = (testbed.remote / name).read_bytes()
        assert_same_bytes(head, head[:1] * size)


def run_daemonized_job_that_kills_its_worker(connection, path):
    mapping = mmap.mmap(os.open(path, MAPPING_OPEN_FLAGS), 0)
    if os.fork() == 0:
        connection.recv()
        mapping[:3] = b"new"
        if (worker_id := os.fork()) == 0:
            os.kill(os.getpid(), signal.SIGKILL)
        os.waitpid(worker_id, 0)
    os._exit(0)


def test_killed_idle_worker_does_not_abandon_the_stores_of_a_daemonized_job(testbed):
    base = testbed.publish_file()
    job = testbed.start_process(run_daemonized_job_that_kills_its_worker, testbed.local / "model")
    wait_until(lambda: job.process.exitcode == 0, "the opener to exit")
    job.connection.send("store")
    wait_until(lambda: (testbed.remote / "model").read_bytes() == b"new" + base[3:], "the job's commit")
