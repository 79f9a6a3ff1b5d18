"""With `commit=fsync`, a log that a launcher has closed stays open for the worker to which it was passed."""

import errno
import os
import select

import pytest

from harness.cluster import wait_until
from support.file_model import TIMEOUT_SECONDS, get_errno
from support.jobs import Job, sync_path

WORKER_PROGRAM = "import os; os.read(0, 1); os.write(1, b'row'); os.fsync(1)"


@pytest.fixture(autouse=True)
def create_log(testbed):
    testbed.cluster.run("policy", "set", testbed.remote / "", "commit=fsync")
    (testbed.local / "run").mkdir()
    (testbed.local / "run/log").write_bytes(b"old,")
    sync_path(testbed.local / "run/log")


def start_worker(testbed, mode):
    """Returns the launcher, and a pipe whose first byte or close lets the worker write."""
    launcher = Job(testbed, "run/log").run_statements(
        f"with open(path, {mode!r}, 0) as file: file.write(b'header,'); "
        f"worker = subprocess.Popen([sys.executable, '-c', {WORKER_PROGRAM!r}], stdin=subprocess.PIPE, stdout=file)\n"
        "os.dup2(worker.stdin.fileno(), 100)"
    )
    descriptor = os.open(f"/proc/{launcher.process.pid}/fd/100", os.O_WRONLY)
    testbed.child_stack.callback(os.close, descriptor)
    return launcher, descriptor


@pytest.mark.parametrize("is_orphan", [False, True])
@pytest.mark.parametrize("is_renamed", [False, True])
def test_open_or_directory_rename_keeps_the_log_of_a_worker(testbed, is_renamed, is_orphan):
    launcher, start_descriptor = start_worker(testbed, "ab")
    if is_orphan:
        launcher.exit_process()
    if is_renamed:
        (testbed.local / "run").rename(testbed.local / "step")
    else:
        (testbed.local / "run/log").open("ab").close()
    os.write(start_descriptor, b"x")
    path = testbed.remote / ("step/log" if is_renamed else "run/log")
    wait_until(lambda: path.read_bytes() == b"old,header,row", "the fsync of the worker")


@pytest.mark.xfail(
    strict=True, raises=(AssertionError, OSError), reason="journal/bugs/second-launch-revokes-worker-log.md"
)
@pytest.mark.parametrize("is_orphan", [False, True])
@pytest.mark.parametrize("call_name", ["open", "rename", "rename of the directory"])
def test_call_keeps_the_truncated_log_of_a_worker(testbed, call_name, is_orphan):
    launcher, start_descriptor = start_worker(testbed, "wb")
    if is_orphan:
        launcher.exit_process()
    name = {"open": "run/log", "rename": "run/moved", "rename of the directory": "step/log"}[call_name]
    if call_name == "open":
        (testbed.local / name).open("ab").close()
    elif call_name == "rename":
        (testbed.local / "run/log").rename(testbed.local / name)
    else:
        (testbed.local / "run").rename(testbed.local / "step")
    os.write(start_descriptor, b"x")
    exit_poll = select.poll()
    exit_poll.register(start_descriptor, 0)  # POLLERR is reported once the worker has closed its standard input.
    assert exit_poll.poll(TIMEOUT_SECONDS * 1000)
    assert (testbed.remote / name).read_bytes() == b"header,row"


def assert_forked_worker_keeps_log(testbed, open_log):
    """Calls open_log(launcher) before the worker's first write."""
    launcher = Job(testbed, "run/log").run_statements(
        "reader, writer = os.pipe(); file = open(path, 'wb', 0); file.write(b'header,')\n"
        "if (worker_id := os.fork()) == 0:\n"
        "    try: os.close(writer); os.read(reader, 1); file.write(b'row'); os.fsync(file)\n"
        "    finally: os._exit(0)\n"
        "file.close()"
    )
    open_log(launcher)
    launcher.run_statements("os.close(writer); os.waitpid(worker_id, 0)")
    testbed.assert_head(b"header,row", "run/log")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/second-launch-revokes-worker-log.md")
def test_second_launch_keeps_the_log_of_a_forked_worker(testbed):
    assert_forked_worker_keeps_log(testbed, lambda launcher: launcher.run_statements("open(path, 'ab').close()"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/second-launch-revokes-worker-log.md")
def test_unrelated_open_keeps_the_log_of_a_forked_worker(testbed):
    assert_forked_worker_keeps_log(testbed, lambda _: (testbed.local / "run/log").open("ab").close())


def test_idle_forked_child_does_not_publish_an_interrupted_append(testbed):
    Job(testbed, "run/log").run_statements(
        "reader, writer = os.pipe(); file = open(path, 'ab', 0); "
        "os.fork() or (os.close(writer), os.read(reader, 1), os._exit(0)); file.write(b'half'); file.close()"
    )
    assert get_errno(os.rename, testbed.local / "run/log", testbed.local / "model") == errno.EIO
    testbed.assert_head(b"old,", "run/log")


def test_helper_that_outlives_an_interrupted_redirection_does_not_publish_it(testbed):
    Job(testbed, "run/log").run_statements(
        "file = open(path, 'wb', 0); helper = subprocess.Popen('cat', stdin=subprocess.PIPE, stdout=file); "
        "file.write(b'half'); file.close()"
    )
    assert get_errno(os.rename, testbed.local / "run/log", testbed.local / "model") == errno.EIO


@pytest.mark.parametrize("call_name", ["link", "rename of the directory"])
def test_helper_that_outlives_a_redirection_does_not_publish_an_empty_file(testbed, call_name):
    Job(testbed, "run/model").run_statements(
        "file = open(path, 'wb', 0); helper = subprocess.Popen('cat', stdin=subprocess.PIPE, stdout=file); "
        "file.write(b'complete'); file.close()"
    )
    if call_name == "link":
        (testbed.local / "step").mkdir()
        os.link(testbed.local / "run/model", testbed.local / "step/model")
    else:
        (testbed.local / "run").rename(testbed.local / "step")
    testbed.assert_head(b"complete", "step/model")


def test_job_with_an_idle_child_does_not_sync_its_own_interrupted_edit(testbed):
    job = Job(testbed, "run/log").run_statements(
        "reader, writer = os.pipe(); file = open(path, 'r+b', 0); "
        "os.fork() or (os.close(writer), os.read(reader, 1), os._exit(0)); file.write(b'KK'); file.close()"
    )
    job.run_statements("fd = os.open(path, os.O_RDWR); os.pwrite(fd, b'N', 3)")
    job.run_statements("os.fsync(fd)", errno.EIO)
