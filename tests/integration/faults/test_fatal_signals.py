"""Every signal that ends a process ends its wait for the cluster, and no other signal does."""

import fcntl
import os
import resource
import signal
import threading
from pathlib import Path

import pytest

from harness.cluster import wait_until
from support.file_model import BackgroundCall, is_waiting_for_mount

# Several periods of the mount's kill watchdog.
WATCHDOG_SECONDS = 0.5
SIGNAL_SEQUENCES = {
    "core dump": [signal.SIGQUIT],
    "after a handled signal": [signal.SIGUSR1, signal.SIGTERM],
}


def sync_delta(connection, path):
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    signal.signal(signal.SIGQUIT, signal.SIG_DFL)
    signal.signal(signal.SIGUSR1, lambda *_: None)
    descriptor = os.open(path, os.O_WRONLY)
    os.write(descriptor, b"delta")
    os.fsync(descriptor)


@pytest.mark.parametrize("name", SIGNAL_SEQUENCES)
def test_fatal_signal_that_is_no_sigkill_ends_a_waiting_call(testbed, name):
    base = testbed.publish_file(size=100)
    with testbed.stall_store("puts") as wait_for_stall:
        child = testbed.start_process(sync_delta, testbed.local / "model")
        wait_for_stall()
        for number in SIGNAL_SEQUENCES[name]:
            wait_until(lambda: is_waiting_for_mount(child.process.pid), "the call to block in the mount")
            os.kill(child.process.pid, number)
        assert child.wait_for_exit() == -number
    testbed.assert_draft(base, b"delta" + base[5:])


def close_with_blocked_signal(connection, path):
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    os.kill(os.getpid(), signal.SIGTERM)
    path.write_bytes(b"new")
    connection.send("closed")


def test_blocked_fatal_signal_interrupts_no_close(testbed):
    with testbed.stall_store("puts") as wait_for_stall:
        child = testbed.start_process(close_with_blocked_signal, testbed.local / "model")
        wait_for_stall()
        assert not child.connection.poll(WATCHDOG_SECONDS)
    assert child.receive_message() == "closed"
    testbed.assert_head(b"new")


def exit_with_open_files(connection, paths, lock_function):
    if lock_function:
        lock_function(os.open(paths[0].with_name("lock"), os.O_RDWR), fcntl.LOCK_EX)
    threading.Thread(target=threading.Event().wait, daemon=True).start()
    for descriptor in [os.open(path, os.O_WRONLY) for path in paths]:
        os.write(descriptor, b"new")
    connection.send("written")
    os._exit(0)


def start_blocked_exit(testbed, names, wait_for_stall, lock_function=None):
    child = testbed.start_process(exit_with_open_files, [testbed.local / name for name in names], lock_function)
    child.receive_message()
    wait_for_stall()
    wait_until(lambda: "VmSize" not in Path(f"/proc/{child.process.pid}/status").read_text(), "the exit")
    child.process.join(WATCHDOG_SECONDS)
    assert child.process.exitcode is None
    return child


def test_exit_waits_for_its_commit(testbed):
    testbed.publish_file(size=3)
    with testbed.stall_store("puts") as wait_for_stall:
        child = start_blocked_exit(testbed, ["model"], wait_for_stall)
    assert child.wait_for_exit() == 0
    assert (testbed.remote / "model").read_bytes() == b"new"


@pytest.fixture
def signal_tracepoint(testbed):
    if "SIGKILL does not end" in testbed.cluster.read_node_log(testbed.local.name):
        pytest.skip("the mount may not read the kernel's signal tracepoint")


@pytest.mark.usefixtures("signal_tracepoint")
def test_sigkill_ends_an_exit_whose_commits_continue(testbed):
    names = [f"shard-{index}" for index in range(4)]
    bases = [testbed.publish_file(name, 3) for name in names]
    with testbed.stall_store("puts") as wait_for_stall:
        child = start_blocked_exit(testbed, names, wait_for_stall)
        child.process.kill()
        assert child.wait_for_exit() == 0
    wait_until(lambda: all((testbed.remote / name).read_bytes() == b"new" for name in names), "the commits")
    for name, base in zip(names, bases, strict=True):
        testbed.assert_history(base, b"new", name=name)


@pytest.mark.parametrize("lock_function", [fcntl.flock, fcntl.lockf])
@pytest.mark.usefixtures("signal_tracepoint")
def test_lock_outlasts_the_commits_of_a_killed_exit(testbed, lock_function):
    def read_under_lock():
        with (testbed.remote / "lock").open("r+b") as lock_file:
            lock_function(lock_file, fcntl.LOCK_EX)
            return (testbed.remote / "model").read_bytes()

    for name in ("model", "lock"):
        testbed.publish_file(name, 3)
    with testbed.stall_store("puts") as wait_for_stall:
        child = start_blocked_exit(testbed, ["model"], wait_for_stall, lock_function)
        child.process.kill()
        child.wait_for_exit()
        read = BackgroundCall(read_under_lock)
        with pytest.raises(TimeoutError):
            read.exception(WATCHDOG_SECONDS)
    assert read.result() == b"new"
