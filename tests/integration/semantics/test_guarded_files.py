"""A holder of a lock file does not replace another holder's update of a file that the lock guards."""

import contextlib
import errno
import fcntl
import os
import subprocess

import pytest

from harness.processes import wait_until
from support.file_model import BackgroundCall, expect_errno, get_errno
from support.jobs import Job
from support.locks import try_lock

LOCK_TIMEOUT_SECONDS = 60


def edit_counter(directory, value):
    with (directory / "counter").open("r+b", buffering=0) as file:
        file.write(value)


def rewrite_counter(directory, value):
    (directory / "counter").write_bytes(value)


def replace_counter(directory, value):
    (directory / "temporary").write_bytes(value)
    os.replace(directory / "temporary", directory / "counter")


UPDATE_FUNCTIONS = [edit_counter, rewrite_counter, replace_counter]


@contextlib.contextmanager
def hold_lock(directory, name="lock"):
    with (directory / name).open("rb") as lock_file:
        wait_until(lambda: try_lock(fcntl.flock, lock_file), "the lock", timeout=LOCK_TIMEOUT_SECONDS)
        yield
        fcntl.flock(lock_file, fcntl.LOCK_UN)


@contextlib.contextmanager
def pause_local_mount(testbed):
    testbed.cluster.pause(testbed.local.name)
    try:
        yield
    finally:
        testbed.cluster.resume(testbed.local.name)


def create_files(testbed):
    (testbed.remote / "lock").touch()
    (testbed.remote / "counter").write_bytes(b"0")


def unlock_before_close(testbed):
    with hold_lock(testbed.local):
        file = testbed.open_file(testbed.local / "counter")
        file.write(0, b"1")
    return file


@pytest.mark.parametrize("update_counter", UPDATE_FUNCTIONS)
def test_close_after_the_unlock_does_not_replace_the_next_update(testbed, update_counter):
    create_files(testbed)
    file = unlock_before_close(testbed)
    (testbed.remote / "lock").unlink()
    (testbed.remote / "lock").touch()
    with hold_lock(testbed.remote):
        update_counter(testbed.remote, b"2")
    with expect_errno(errno.ESTALE):
        file.close()
    testbed.assert_head(b"2", "counter")


def test_next_holder_does_not_replace_a_commit_that_followed_the_unlock(testbed):
    create_files(testbed)
    file = unlock_before_close(testbed)
    with hold_lock(testbed.remote):
        next_file = testbed.open_file(testbed.remote / "counter")
        next_file.write(0, b"2")
        file.close()
        with expect_errno(errno.ESTALE):
            next_file.close()
    testbed.assert_head(b"1", "counter")


@pytest.mark.parametrize("update_counter", UPDATE_FUNCTIONS)
def test_next_holder_that_has_read_through_another_open_keeps_a_late_commit(testbed, update_counter):
    create_files(testbed)
    file = unlock_before_close(testbed)
    with hold_lock(testbed.remote):
        assert (testbed.remote / "counter").read_bytes() == b"0"
        file.close()
        with expect_errno(errno.ESTALE):
            update_counter(testbed.remote, b"x")
    testbed.assert_head(b"1", "counter")


@pytest.mark.parametrize("calls_fsync", [False, True])
def test_next_holder_that_unlocks_before_its_close_keeps_a_late_commit(testbed, calls_fsync):
    create_files(testbed)
    file = unlock_before_close(testbed)
    with hold_lock(testbed.remote):
        assert (testbed.remote / "counter").read_bytes() == b"0"
        file.close()
        next_file = testbed.open_file(testbed.remote / "counter", os.O_WRONLY | os.O_TRUNC)
        next_file.write(0, b"x")
        if calls_fsync:
            with expect_errno(errno.ESTALE):
                next_file.fsync()
    with expect_errno(errno.ESTALE):
        next_file.close()
    testbed.assert_head(b"1", "counter")


def test_holders_that_unlock_before_their_close_update_in_turn(testbed):
    create_files(testbed)
    for directory in [testbed.local, testbed.remote] * 2:
        with hold_lock(directory):
            value = (directory / "counter").read_bytes()
            file = testbed.open_file(directory / "counter", os.O_WRONLY | os.O_TRUNC)
            file.write(0, value + b"+")
        file.close()
    testbed.assert_head(b"0++++", "counter")


def test_next_holder_that_has_read_through_a_writable_open_keeps_a_late_commit(testbed):
    create_files(testbed)
    file = unlock_before_close(testbed)
    with hold_lock(testbed.remote):
        with (testbed.remote / "counter").open("r+b") as source:
            source.read()
        file.close()
        get_errno(replace_counter, testbed.remote, b"x")
    testbed.assert_head(b"1", "counter")


def test_next_holder_that_keeps_its_writable_reader_open_keeps_a_late_commit(testbed):
    create_files(testbed)
    file = unlock_before_close(testbed)
    with hold_lock(testbed.remote), (testbed.remote / "counter").open("r+b") as source:
        source.read()
        file.close()
        with expect_errno(errno.ESTALE):
            replace_counter(testbed.remote, b"x")
    testbed.assert_head(b"1", "counter")


def append_to_counter(directory, value):
    with (directory / "counter").open("ab") as file:
        file.write(value[-1:])


def truncate_and_write_counter(directory, value):
    with (directory / "counter").open("r+b", buffering=0) as file:
        file.read()
        file.truncate(0)
        os.pwrite(file.fileno(), value, 0)


def increment_counter(directory, update_counter):
    update_counter(directory, (directory / "counter").read_bytes() + b"+")


MAY_REPLACE_WHOLE_FILE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="rsync makes the same calls")


@pytest.mark.parametrize("update_remote_counter", UPDATE_FUNCTIONS)
@pytest.mark.parametrize(
    "update_counter",
    [
        append_to_counter,
        *(
            pytest.param(function, marks=MAY_REPLACE_WHOLE_FILE)
            for function in [*UPDATE_FUNCTIONS, truncate_and_write_counter]
        ),
    ],
)
def test_holder_beside_an_unrelated_reader_keeps_the_previous_update(testbed, update_counter, update_remote_counter):
    create_files(testbed)
    with (testbed.local / "counter").open("rb"):
        with hold_lock(testbed.remote):
            update_remote_counter(testbed.remote, b"1")
        with hold_lock(testbed.local):
            error_number = get_errno(increment_counter, testbed.local, update_counter)
    assert error_number in (0, errno.ESTALE)
    testbed.assert_head(b"1" if error_number else b"1+", "counter")


@pytest.mark.parametrize("update_counter", UPDATE_FUNCTIONS)
def test_holder_beside_an_unrelated_reader_may_rewrite_a_file_that_it_has_not_read(testbed, update_counter):
    create_files(testbed)
    with (testbed.local / "counter").open("rb"):
        with hold_lock(testbed.remote):
            update_counter(testbed.remote, b"1")
        with hold_lock(testbed.local):
            rewrite_counter(testbed.local, b"not derived from a read")
    testbed.assert_head(b"not derived from a read", "counter")


def test_late_rewrite_does_not_replace_the_row_of_the_next_holder(testbed):
    testbed.cluster.run("policy", "set", testbed.remote / "", "conflict=append")
    create_files(testbed)
    with hold_lock(testbed.local):
        file = testbed.open_file(testbed.local / "counter", os.O_WRONLY | os.O_TRUNC)
        file.write(0, b"1")
    with hold_lock(testbed.remote), (testbed.remote / "counter").open("ab") as log:
        log.write(b"2")
    with expect_errno(errno.ESTALE):
        file.close()
    testbed.assert_head(b"02", "counter")


def test_host_that_lost_the_lock_does_not_replace_the_next_update(testbed):
    testbed.use_private_mount()
    create_files(testbed)
    with hold_lock(testbed.local):
        file = testbed.open_file(testbed.local / "counter")
        file.write(0, b"1")
        with pause_local_mount(testbed), hold_lock(testbed.remote):
            edit_counter(testbed.remote, b"2")
        with expect_errno(errno.ESTALE):
            file.close()
        for update_counter in UPDATE_FUNCTIONS:
            with expect_errno(errno.ESTALE):
                update_counter(testbed.local, b"1")
    testbed.assert_head(b"2", "counter")
    with hold_lock(testbed.local):
        rewrite_counter(testbed.local, b"3")
    testbed.assert_head(b"3", "counter")


def test_lock_of_a_shell_guards_the_files_of_its_commands(testbed):
    create_files(testbed)
    script = """exec 9<lock; flock 9
        (printf 1; until [ "$(cat counter)" = 1 ]; do sleep 0.05; done; flock -u 9; echo >&2; read -r _) |
            dd of=counter bs=1 conv=notrunc status=none"""
    pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen(["sh", "-c", script], cwd=testbed.local / "", **pipes) as shell:
        assert shell.stderr.readline() == b"\n"
        with hold_lock(testbed.remote):
            edit_counter(testbed.remote, b"2")
        assert b"Stale file handle" in shell.communicate(b"\n")[1]
    testbed.assert_head(b"2", "counter")


@pytest.mark.parametrize("remote_lock_name", [None, "other-lock"])
def test_last_commit_wins_if_the_writers_share_no_lock(testbed, remote_lock_name):
    create_files(testbed)
    (testbed.remote / "other-lock").touch()
    file = unlock_before_close(testbed)
    with hold_lock(testbed.remote, remote_lock_name) if remote_lock_name else contextlib.nullcontext():
        edit_counter(testbed.remote, b"2")
    file.close()
    testbed.assert_head(b"1", "counter")


def test_file_that_was_synced_before_the_unlock_is_no_longer_guarded(testbed):
    create_files(testbed)
    with hold_lock(testbed.local):
        file = testbed.open_file(testbed.local / "counter")
        file.write(0, b"1")
        file.fsync()
    with hold_lock(testbed.remote):
        edit_counter(testbed.remote, b"2")
    file.write(0, b"3")
    file.close()
    testbed.assert_head(b"3", "counter")


@pytest.mark.parametrize("update_counter", UPDATE_FUNCTIONS)
def test_holders_update_in_turn_beside_a_reader_of_an_old_revision(testbed, update_counter):
    create_files(testbed)
    with (testbed.local / "counter").open("rb"):
        for value, directory in enumerate([testbed.local, testbed.remote] * 2 + [testbed.local], start=1):
            with hold_lock(directory):
                update_counter(directory, b"%d" % value)
    testbed.assert_head(b"5", "counter")


def test_lock_guards_the_files_of_its_own_thread_alone(testbed):
    create_files(testbed)
    file = BackgroundCall(unlock_before_close, testbed).result()
    with hold_lock(testbed.local):
        unrelated_file = BackgroundCall(testbed.open_file, testbed.local / "model", os.O_RDWR | os.O_CREAT).result()
        unrelated_file.write(0, b"local")
    with hold_lock(testbed.remote):
        edit_counter(testbed.remote, b"2")
        testbed.publish_file(size=10)
    with expect_errno(errno.ESTALE):
        file.close()
    unrelated_file.close()
    testbed.assert_head(b"local")


def test_holders_of_two_files_with_one_name_write_in_turn(testbed):
    create_files(testbed)
    with hold_lock(testbed.local):
        (testbed.remote / "lock").unlink()
        (testbed.remote / "lock").touch()
        with hold_lock(testbed.remote):
            for update_counter in UPDATE_FUNCTIONS:
                update_counter(testbed.remote, b"1")
                update_counter(testbed.local, b"2")
    testbed.assert_head(b"2", "counter")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="another thread may be doing unrelated work")
def test_lock_guards_a_file_that_a_pool_opens(testbed):
    create_files(testbed)
    with hold_lock(testbed.local):
        file = BackgroundCall(testbed.open_file, testbed.local / "counter").result()
        file.write(0, b"1")
    with hold_lock(testbed.remote):
        edit_counter(testbed.remote, b"2")
    with contextlib.suppress(OSError):
        file.close()
    assert (testbed.remote / "counter").read_bytes() == b"2"


def start_detached_holder(testbed):
    create_files(testbed)
    job = Job(testbed, "lock").run_statements("lock = os.open(path, os.O_RDONLY); fcntl.flock(lock, fcntl.LOCK_EX)")
    # The child continues the job, and exits at the end of its input.
    job.run_statements("if os.fork(): os._exit(0)")
    testbed.child_stack.callback(job.process.stdout.read)
    testbed.child_stack.callback(job.process.stdin.close)
    job.process.wait()
    return job.run_statements("fd = os.open(os.path.dirname(path) + '/counter', os.O_WRONLY); os.write(fd, b'1')")


def test_lock_guards_the_files_of_a_job_whose_launcher_has_exited(testbed):
    job = start_detached_holder(testbed)
    job.run_statements("fcntl.flock(lock, fcntl.LOCK_UN)")
    with hold_lock(testbed.remote):
        edit_counter(testbed.remote, b"2")
    job.run_statements("os.close(fd)", errno.ESTALE)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a waiter has a descriptor of the lock file too")
def test_lost_lock_guards_the_files_of_a_job_whose_launcher_has_exited(testbed):
    testbed.use_private_mount()
    job = start_detached_holder(testbed)
    with pause_local_mount(testbed), hold_lock(testbed.remote):
        edit_counter(testbed.remote, b"2")
    job.run_statements("os.close(fd)", errno.ESTALE)


def test_lock_does_not_guard_the_files_of_a_waiter(testbed):
    create_files(testbed)
    holder = Job(testbed, "lock").run_statements("lock = os.open(path, os.O_RDONLY); fcntl.flock(lock, fcntl.LOCK_EX)")
    waiter = Job(testbed, "lock").run_statements("lock = os.open(path, os.O_RDONLY)")
    waiter.run_statements("fd = os.open(os.path.dirname(path) + '/counter', os.O_WRONLY | os.O_TRUNC)")
    holder.exit_process()
    with hold_lock(testbed.remote):
        rewrite_counter(testbed.remote, b"1")
    waiter.run_statements("fcntl.flock(lock, fcntl.LOCK_EX); os.write(fd, b'2'); os.close(fd)")
    testbed.assert_head(b"2", "counter")


def swap_directory(directory, value):
    (directory / "new").mkdir()
    (directory / "new/counter").write_bytes(value)
    (directory / "checkpoint").rename(directory / f"old-{value.decode()}")
    (directory / "new").rename(directory / "checkpoint")


def test_holders_swap_a_directory_and_a_symlink_in_turn(testbed):
    create_files(testbed)
    (testbed.remote / "checkpoint").mkdir()
    for index, directory in enumerate([testbed.local, testbed.remote] * 2):
        with hold_lock(directory):
            swap_directory(directory, b"%d" % index)
            (directory / f"link-{index}").symlink_to(f"old-{index}")
            (directory / f"link-{index}").replace(directory / "latest")
    testbed.assert_head(b"3", "checkpoint/counter")
    testbed.assert_head(b"2", "latest/counter")


@pytest.mark.parametrize("host_name", ["local", "remote"])
def test_append_to_the_head_succeeds_after_a_holder_of_the_replaced_lock_file(testbed, host_name):
    create_files(testbed)
    with hold_lock(testbed.local):
        (testbed.local / "temporary").touch()
        (testbed.local / "temporary").replace(testbed.local / "lock")
        subprocess.run(
            ["flock", "lock", "sh", "-c", "printf 1 >> counter"], cwd=getattr(testbed, host_name) / "", check=True
        )
        file = (testbed.local / "counter").open("ab", buffering=0)
        file.write(b"2")
    file.close()
    testbed.assert_head(b"012", "counter")


@pytest.mark.xfail(strict=True, raises=OSError, reason="the reader keeps the holder's host at the old revision")
def test_holder_beside_an_unrelated_reader_can_append(testbed):
    create_files(testbed)
    with (testbed.local / "counter").open("rb"):
        with hold_lock(testbed.remote):
            append_to_counter(testbed.remote, b"1")
        with hold_lock(testbed.local):
            append_to_counter(testbed.local, b"2")
    testbed.assert_head(b"012", "counter")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="another thread may be doing unrelated work")
def test_lost_lock_guards_a_file_that_a_pool_opens(testbed):
    testbed.use_private_mount()
    create_files(testbed)
    holder = Job(testbed, "counter").run_statements(
        "from concurrent.futures import ThreadPoolExecutor; pool = ThreadPoolExecutor(1); pool.submit(int).result();"
        "lock = os.open(os.path.dirname(path) + '/lock', os.O_RDONLY); fcntl.flock(lock, fcntl.LOCK_EX);"
        "fd = pool.submit(os.open, path, os.O_RDWR).result(); os.write(fd, b'1')"
    )
    with pause_local_mount(testbed), hold_lock(testbed.remote):
        edit_counter(testbed.remote, b"2")
    holder.run_statements("try: os.close(fd)\nexcept OSError: pass")
    assert (testbed.remote / "counter").read_bytes() == b"2"
