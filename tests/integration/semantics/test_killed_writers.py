"""Which changes of a killed writer are committed, and who is told of those that are not."""

import errno
import fcntl
import signal
import subprocess
import sys

import numpy
import pytest

from harness.processes import wait_until
from support.file_model import FILE_SIZE, MIB, get_errno, requires_shared_mappings
from support.jobs import WRITE_DELTA, Job, apply_delta, assert_unpublished, publish_synced_file, sync_path

OPEN_FILE = "fd = os.open(path, os.O_RDWR)"
MAP_ARRAY = "import numpy; array = numpy.load(path, mmap_mode='r+')"
SMALL_BASE = b"base"
# The statements of the writer, and the contents that they leave.
EDITS = {
    "rewrite": ("file = open(path, 'wb', 0); file.write(b'half')", b"half"),
    "growth": (f"{OPEN_FILE}; os.pwrite(fd, b'KKK', 3)", b"basKKK"),
    "flock": (f"{OPEN_FILE}; fcntl.flock(fd, fcntl.LOCK_EX); os.pwrite(fd, b'K', 0)", b"Kase"),
}


def wait_for_head(testbed, expected, name="model"):
    wait_until(lambda: (testbed.remote / name).read_bytes() == expected, f"the commit of {name}")


@pytest.mark.parametrize("edit", EDITS)
def test_edit_is_committed_unless_the_base_is_synced(testbed, edit):
    statements, expected = EDITS[edit]
    for name in ("model", "synced"):
        (testbed.remote / name).write_bytes(SMALL_BASE)
    sync_path(testbed.remote / "synced")
    for name in ("model", "synced"):
        Job(testbed, name).run_statements(statements).kill_process()
    wait_for_head(testbed, expected)
    sync_path(testbed.local / "model")
    testbed.assert_draft(SMALL_BASE, expected, "synced")
    assert testbed.local.get_counter("unfinished_saves") == 1


def test_killed_download_fills_the_holes_of_an_unsynced_file(testbed):
    with (testbed.remote / "model").open("wb") as file:
        file.truncate(3 * MIB)
    Job(testbed).run_statements(WRITE_DELTA).kill_process()
    wait_for_head(testbed, b"x" * MIB + bytes(2 * MIB))
    Job(testbed).run_statements(f"{OPEN_FILE}; os.pwrite(fd, b'x' * {MIB + 100}, {MIB - 100})").kill_process()
    expected = b"x" * 2 * MIB + bytes(MIB)
    wait_for_head(testbed, expected)
    sync_path(testbed.remote / "model")
    Job(testbed).run_statements(f"{OPEN_FILE}; os.pwrite(fd, b'x' * {MIB}, {2 * MIB})").kill_process()
    assert_unpublished(testbed, expected, b"x" * 3 * MIB)


@requires_shared_mappings
@pytest.mark.parametrize(
    "has_partial_commit",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a preempted edit of a closed file makes the same calls"
            ),
        ),
    ],
)
def test_terminated_worker_fills_a_new_memmap(testbed, has_partial_commit):
    """The end of a `with multiprocessing.Pool()` block sends SIGTERM to workers that have finished."""
    numpy.lib.format.open_memmap(testbed.local / "model", "w+", "f8", (30_000,))
    if has_partial_commit:
        Job(testbed).run_statements(f"{MAP_ARRAY}; array[:10_000] = 1").exit_process()
    Job(testbed).run_statements(f"{MAP_ARRAY}; array[:] = 1").kill_process(signal.SIGTERM)
    assert numpy.load(testbed.local / "model").all()
    sync_path(testbed.local / "model")
    assert numpy.load(testbed.cold / "model").all()


def start_worker_beside_a_partial_commit(testbed, length):
    """The close of another worker commits the first third of a new array."""
    numpy.lib.format.open_memmap(testbed.local / "model", "w+", "f8", (length,))
    worker = Job(testbed).run_statements(f"{MAP_ARRAY}; array[:{length // 3}] = 1")
    Job(testbed).run_statements(f"{MAP_ARRAY}; array[0] = 1").exit_process()
    assert numpy.load(testbed.remote / "model").sum() == length // 3
    return worker


@requires_shared_mappings
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a preempted edit beside an opener makes the same calls")
@pytest.mark.parametrize("length", [30, 30_000], ids=["no hole left", "holes left"])
def test_terminated_worker_fills_the_pages_that_another_worker_has_committed(testbed, length):
    start_worker_beside_a_partial_commit(testbed, length).run_statements("array[:] = 1").kill_process(signal.SIGTERM)
    assert numpy.load(testbed.local / "model").all()
    sync_path(testbed.local / "model")
    assert numpy.load(testbed.cold / "model").all()


@requires_shared_mappings
@pytest.mark.parametrize(
    ("statements", "signal_number"),
    [
        pytest.param("pass", signal.SIGKILL, id="SIGKILL"),
        pytest.param("array[0] = 2", signal.SIGTERM, id="nonzero element"),
        pytest.param(f"{OPEN_FILE}; os.pwrite(fd, b'\\x93', 0)", signal.SIGTERM, id="write"),
        pytest.param(f"{OPEN_FILE}; os.close(fd); {MAP_ARRAY}", signal.SIGTERM, id="close by the only process"),
    ],
)
def test_killed_edit_of_zeros_that_no_pool_makes_leaves_a_draft(testbed, statements, signal_number):
    worker = start_worker_beside_a_partial_commit(testbed, 30).run_statements("array[10] = 1")
    worker.run_statements(statements)
    head = (testbed.remote / "model").read_bytes()
    worker.run_statements("array[20] = 1").kill_process(signal_number)
    assert (testbed.local / "model").read_bytes() == head
    assert get_errno(sync_path, testbed.local / "model") == errno.EIO


@requires_shared_mappings
@pytest.mark.parametrize("writer", ["write", "mapping"])
def test_terminated_edit_of_the_zeros_of_an_unsynced_checkpoint_leaves_a_draft(testbed, writer):
    if writer == "write":
        (testbed.local / "model").write_bytes(bytes(MIB))
    else:
        Job(testbed).run_statements(
            f"import numpy; numpy.memmap(path, mode='w+', shape={MIB})[: {MIB // 2}] = 0"
        ).exit_process()
    editor = Job(testbed).run_statements(f"{OPEN_FILE}; mapping = mmap.mmap(fd, 0); mapping[:4] = b'half'")
    editor.kill_process(signal.SIGTERM)
    assert_unpublished(testbed, bytes(MIB), apply_delta(bytes(MIB), b"half"))


@requires_shared_mappings
@pytest.mark.parametrize("offset", [MIB // 4, 8], ids=["page of zeros", "zeros beside data"])
def test_terminated_edit_of_a_finished_checkpoint_leaves_a_draft_beside_an_idle_opener(testbed, offset):
    map_file = f"{OPEN_FILE}; mapping = mmap.mmap(fd, 0)"
    checkpoint = apply_delta(bytes(MIB), b"weights")
    Job(testbed).run_statements(f"os.ftruncate(os.open(path, os.O_RDWR | os.O_CREAT), {MIB})").exit_process()
    Job(testbed).run_statements(OPEN_FILE)
    Job(testbed).run_statements(f"{map_file}; mapping[:] = b'weights'.ljust({MIB}, bytes(1))").exit_process()
    editor = Job(testbed).run_statements(f"{map_file}; mapping[{offset}:{offset + 4}] = b'half'")
    editor.kill_process(signal.SIGTERM)
    assert_unpublished(testbed, checkpoint, apply_delta(checkpoint, b"half", offset))


@pytest.mark.parametrize(
    ("tail", "is_synced"),
    [(b"\0", True), (b"\1", False), (b"\0\0", False), (b"\1\0", False)],
    ids=["synced", "not zero", "after a zero", "after data"],
)
def test_killed_edit_of_the_last_byte_of_a_sparse_file_leaves_a_draft(testbed, tail, is_synced):
    with (testbed.remote / "model").open("wb") as file:
        file.seek(MIB - len(tail))
        file.write(tail)
    if is_synced:
        sync_path(testbed.remote / "model")
    Job(testbed).run_statements(f"{OPEN_FILE}; os.pwrite(fd, b'K', {MIB - 1})").kill_process()
    base = tail.rjust(MIB, b"\0")
    assert_unpublished(testbed, base, base[:-1] + b"K")


@pytest.mark.parametrize(("name", "mode"), [("log", "ab"), ("database-wal", "r+b")])
def test_killed_edit_of_a_synced_log_or_journal_is_committed(testbed, name, mode):
    statements = f"file = open(path, {mode!r}, 0); os.fsync(file); file.truncate(0); file.write(b'new')"
    (testbed.remote / name).write_bytes(SMALL_BASE)
    Job(testbed, name).run_statements(statements).kill_process()
    wait_for_head(testbed, b"new", name)


def test_output_of_a_script_continues_after_a_killed_command(testbed):
    (testbed.remote / "model").write_bytes(SMALL_BASE)
    script = """{ sh -c 'echo first; kill -KILL $$'; env echo second; } > "$0" """
    subprocess.run(["bash", "-c", script, testbed.local / "model"], check=True)
    testbed.assert_head(b"first\nsecond\n")


def test_killed_creator_does_not_replace_the_commit_of_another_host(testbed):
    job = Job(testbed).run_statements("file = open(path, 'wb', 0); file.write(b'prefix')")
    complete = publish_synced_file(testbed)
    job.kill_process()
    testbed.assert_draft(complete, b"prefix")


@pytest.mark.parametrize("call", ["fcntl.flock(fd, fcntl.LOCK_UN)", "os.rename(path, path + '.new')"])
def test_unlock_and_rename_refuse_abandoned_changes(testbed, call):
    base = publish_synced_file(testbed)
    survivor = Job(testbed).run_statements(f"{OPEN_FILE}; fcntl.flock(fd, fcntl.LOCK_EX); os.pwrite(fd, b'x', 0)")
    Job(testbed).run_statements(WRITE_DELTA).kill_process()
    survivor.run_statements(call, errno.EIO)
    assert_unpublished(testbed, base, apply_delta(base))


def test_inheritor_cannot_write_to_abandoned_changes(testbed):
    file, base = testbed.open_base_file()
    command = [sys.executable, "-c", f"import os; os.pwrite({file.descriptor}, b'x', 0); os.kill(os.getpid(), 9)"]
    results = [subprocess.run(command, pass_fds=[file.descriptor], stderr=subprocess.PIPE) for _ in range(2)]
    assert [b"Input/output error" in result.stderr for result in results] == [False, True]
    assert_unpublished(testbed, base, apply_delta(base, b"x"))


def test_abandoned_changes_never_overwrite_the_next_lock_holder(testbed):
    base = publish_synced_file(testbed)
    survivor = Job(testbed).run_statements(OPEN_FILE)
    Job(testbed).run_statements(EDITS["flock"][0]).kill_process()
    holder = testbed.open_file(testbed.remote / "model", expected=base)
    fcntl.flock(holder.descriptor, fcntl.LOCK_EX)
    holder.write_random()
    holder.close()
    survivor.run_statements("os.fsync(fd)", errno.ESTALE)
    testbed.assert_head(holder.expected)


@pytest.mark.parametrize("lock_function", ["flock", "lockf"])
def test_writes_after_the_death_of_a_lock_holder_do_not_depend_on_its_lock(testbed, lock_function):
    (testbed.remote / "model").write_bytes(SMALL_BASE)
    with testbed.stall_store("puts"):
        Job(testbed).run_statements(EDITS["flock"][0].replace("flock", lock_function)).kill_process()
        successor = Job(testbed).run_statements(f"{OPEN_FILE}; os.pwrite(fd, b'S', 1)")
    with (testbed.remote / "model").open("rb") as file:
        fcntl.flock(file, fcntl.LOCK_SH)  # Returns after the killed holder's commit.
    successor.run_statements("os.fsync(fd)")
    testbed.assert_head(b"KSse")


@pytest.mark.parametrize("call", ["os.fsync(fd)", "os.close(fd)"])
def test_parent_of_a_killed_writer_gets_one_eio(testbed, call):
    base = testbed.publish_file()
    parent = Job(testbed)
    Job(testbed).run_statements(WRITE_DELTA).kill_process()
    write_header = f"{OPEN_FILE}; os.pwrite(fd, b'header', {FILE_SIZE})"
    parent.run_statements(write_header).run_statements(call, errno.EIO)
    testbed.assert_head(base)
    parent.run_statements(call if "fsync" in call else f"{write_header}; {call}")
    testbed.assert_head(base + b"header")


@pytest.mark.parametrize("command", ['sync "$0"', 'mv "$0" "$0.new"'])
def test_first_sync_or_rename_after_a_discard_fails(testbed, command):
    testbed.publish_file()
    Job(testbed).run_statements(WRITE_DELTA).kill_process()
    assert [subprocess.run(["sh", "-c", command, testbed.local / "model"]).returncode for _ in range(2)] == [1, 0]


def test_job_that_is_restarted_at_once_gets_no_error(testbed):
    """A fork right after the death can be in the same tick of /proc, whose resolution is 10 ms."""
    base = testbed.publish_file()
    supervisor = Job(testbed)
    restart_job = f"""
result = []
for end_job in (lambda fd: os.kill(os.getpid(), 9), os.fsync):
    if os.fork() == 0:
        try: {OPEN_FILE}; os.pwrite(fd, b'x', 0); end_job(fd)
        except OSError: os._exit(1)
        os._exit(0)
    result.append(os.wait()[1])
"""
    for _ in range(10):
        supervisor.run_statements(restart_job, [9, 0])
    testbed.assert_head(apply_delta(base, b"x"))
