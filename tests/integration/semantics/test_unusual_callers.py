"""Callers that /proc describes unlike an ordinary thread: io_uring, the i386 ABI, and a process with no main thread."""

import ctypes
import mmap
import os
import threading

import pytest

from harness.cluster import wait_until
from harness.processes import read_process_fields
from support import raw_calls
from support.file_model import KERNEL_VERSION, KIB, libc
from support.live_mounts import call_in_process

I386_TRUNCATE_NUMBERS = {"truncate": 92, "truncate64": 193}
PAGE_SIZE = 4 * KIB
STATE_FIELD = 3


@pytest.fixture
def io_uring():
    if not call_in_process(raw_calls.has_io_uring):
        pytest.skip("the kernel refuses io_uring")


def truncate_open_file(connection, path, number):
    os.open(path, os.O_WRONLY)
    low_path = raw_calls.copy_to_low_memory(bytes(path))
    connection.send(raw_calls.call_i386(number, raw_calls.get_address(low_path)))
    connection.recv()


@pytest.mark.parametrize("name", I386_TRUNCATE_NUMBERS)
def test_truncate_of_the_i386_abi_commits_before_it_returns(testbed, name):
    if not call_in_process(raw_calls.has_i386_abi):
        pytest.skip("the kernel has no i386 ABI")
    base = testbed.publish_file(size=PAGE_SIZE)
    testbed.start_process(truncate_open_file, testbed.local / "model", I386_TRUNCATE_NUMBERS[name]).receive_message()
    testbed.assert_history(base, b"")


def run_after_timeout(ring, call, *operation, **options):
    """The kernel starts `operation` when this thread returns from a `call`, with that call's registers."""
    timeout = (ctypes.c_int64 * 2)(0, 20_000_000)
    ring.add_operation(raw_calls.OPERATION_TIMEOUT, -1, timeout, 1, entry_flags=raw_calls.ENTRY_HARDLINK)
    ring.add_operation(*operation, **options)
    ring.submit_operations()
    while len(ring.list_results()) < 2:
        call()


def open_twice_with_worker(connection, path):
    ring = raw_calls.Ring(raw_calls.SETUP_COOP_TASKRUN)
    operation = (raw_calls.OPERATION_OPENAT, raw_calls.AT_FDCWD, ctypes.create_string_buffer(bytes(path)))
    options = {"entry_flags": raw_calls.ENTRY_ASYNC, "operation_flags": os.O_WRONLY}
    run_after_timeout(ring, path.stat, *operation, **options)
    os.close(ring.list_results()[-1])
    connection.send("closed")
    while not connection.poll():
        path.stat()  # Keeps the name in the mount's cache.
    ring.add_operation(*operation, **options)
    ring.submit_operations(3)
    with open(ring.list_results()[-1], "wb") as file:
        file.write(b"new")


@pytest.mark.usefixtures("io_uring")
def test_open_by_an_io_uring_worker_does_not_follow_a_renamed_file(testbed):
    base = testbed.publish_file(size=3)
    child = testbed.start_process(open_twice_with_worker, testbed.local / "model")
    child.receive_message()
    testbed.assert_head(base)
    (testbed.remote / "model").rename(testbed.remote / "backup")
    testbed.publish_file(size=3)
    child.connection.send("renamed")
    assert child.wait_for_exit() == 0
    testbed.assert_head(base, "backup")
    testbed.assert_head(b"new")


def read_with_ring_beside_read_into_mapping(connection, directory):
    mapping = mmap.mmap(os.open(directory / "target", os.O_RDWR | os.O_DSYNC), PAGE_SIZE)
    mapping.read_byte()
    empty_descriptor, buffer = os.open(directory / "empty", os.O_RDWR | os.O_CREAT), bytearray(PAGE_SIZE)
    operation = (raw_calls.OPERATION_READ, os.open(directory / "model", os.O_RDWR | os.O_NONBLOCK), buffer, PAGE_SIZE)
    ring = raw_calls.Ring(raw_calls.SETUP_COOP_TASKRUN)
    run_after_timeout(ring, lambda: os.preadv(empty_descriptor, [mapping], 0), *operation)
    mapping.flush()
    connection.send(buffer)


@pytest.mark.usefixtures("io_uring")
def test_io_uring_read_does_not_reach_the_buffer_of_an_earlier_call(testbed):
    source, target = (testbed.publish_file(name, PAGE_SIZE) for name in ("model", "target"))
    child = testbed.start_process(read_with_ring_beside_read_into_mapping, testbed.local.directory)
    assert child.receive_message() == source
    testbed.assert_head(target, "target")


def write_with_polling_thread(connection, path):
    ring, delta = raw_calls.Ring(raw_calls.SETUP_SQPOLL), bytearray(b"delta")
    ring.add_operation(raw_calls.OPERATION_WRITE, os.open(path, os.O_WRONLY), delta, len(delta))
    ring.submit_operations(1)
    connection.send(ring.list_results())
    connection.recv()


@pytest.mark.usefixtures("io_uring")
def test_killed_io_uring_writer_leaves_a_draft(testbed):
    """In most kills the last thread to exit is one of io_uring's, whose own wait status is 0."""
    for name in "abcde":
        base = testbed.publish_file(name, PAGE_SIZE)
        child = testbed.start_process(write_with_polling_thread, testbed.local / name)
        assert child.receive_message() == [5]
        child.process.kill()
        testbed.assert_draft(base, b"delta" + base[5:], name)


def write_to_registered_file(connection, path):
    ring, delta, descriptor = raw_calls.Ring(), bytearray(b"delta"), os.open(path, os.O_WRONLY)
    ring.register_file(descriptor)
    os.close(descriptor)
    ring.add_operation(raw_calls.OPERATION_WRITE, 0, delta, len(delta), entry_flags=raw_calls.ENTRY_FIXED_FILE)
    ring.submit_operations(1)
    connection.send(ring.list_results())
    connection.recv()
    os._exit(0)


@pytest.mark.usefixtures("io_uring")
@pytest.mark.skipif(KERNEL_VERSION < (6, 15), reason="the wait status of a reaped process needs Linux 6.15")
@pytest.mark.parametrize("is_killed", [False, True])
def test_file_that_only_a_ring_holds_is_committed_unless_its_writer_is_killed(testbed, is_killed):
    base = testbed.publish_file(size=PAGE_SIZE)
    child = testbed.start_process(write_to_registered_file, testbed.local / "model")
    assert child.receive_message() == [5]
    if is_killed:
        child.process.kill()
        child.wait_for_exit()
        testbed.assert_draft(base, b"delta" + base[5:])
    else:
        child.connection.send("exit")
        assert child.wait_for_exit() == 0
        wait_until(lambda: (testbed.remote / "model").read_bytes() == b"delta" + base[5:], "the commit")


def exit_main_thread(function):
    """Runs `function` on another thread, once the main thread has exited."""

    def run_function():
        wait_until(lambda: read_process_fields(os.getpid())[STATE_FIELD] == "Z", "the main thread's exit")
        function()
        os._exit(0)

    threading.Thread(target=run_function).start()
    libc.pthread_exit(None)


def truncate_and_close_duplicate(connection, path, holder):
    descriptor = os.open(path, os.O_WRONLY | os.O_TRUNC)
    duplicate = os.dup(descriptor)
    os.set_inheritable(duplicate, True)

    def close_descriptors(*descriptors):
        for closed_descriptor in descriptors:
            os.close(closed_descriptor)
        connection.send("closed")

    def write_output():
        os.write(duplicate, connection.recv())

    if holder == "closer":
        exit_main_thread(lambda: (close_descriptors(descriptor), write_output()))
    if (pid := os.fork()) == 0:
        exit_main_thread(write_output)
    wait_until(lambda: read_process_fields(pid)[STATE_FIELD] == "Z", "the main thread's exit")
    close_descriptors(descriptor, duplicate)
    os.waitpid(pid, 0)


@pytest.mark.parametrize("holder", ["closer", "child"])
def test_duplicate_in_a_process_without_a_main_thread_prevents_an_empty_head(testbed, holder):
    base = testbed.publish_file(size=PAGE_SIZE)
    child = testbed.start_process(truncate_and_close_duplicate, testbed.local / "model", holder)
    child.receive_message()
    child.connection.send(b"output")
    wait_until(lambda: (testbed.remote / "model").read_bytes() == b"output", "the commit of the output")
    testbed.assert_history(base, b"output")
