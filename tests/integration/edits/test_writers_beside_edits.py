"""A write in place, or under a lock, and an edit of the same path never both succeed with one of them lost."""

import contextlib
import errno
import fcntl
import itertools
import os
import random
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import sparsefs
from support.edits import PausedEdit, list_written_keys, read_tree, write_at, write_tree
from support.file_model import TIMEOUT_SECONDS, expect_errno, get_errno
from support.interceptors import use_intercepted_mount
from support.jobs import Job

# More inodes than one etcd transaction can compare.
SHARDS = {f"shard-{index:03}": b"old" for index in range(150)}
CHANGES = {
    "commit": lambda tree: write_at(tree / "tail/log", 0, b"new"),
    "create": lambda tree: (tree / "tail/added").touch(),
    "unlink": lambda tree: (tree / "tail/log").unlink(),
    "chmod": lambda tree: (tree / "tail/log").chmod(0o600),
}


def describe_tail(tree):
    return {path.name: (path.read_bytes(), path.stat().st_mode) for path in (tree / "tail").iterdir()}


@pytest.mark.parametrize("policy", ["conflict=replace", "conflict=append"])
@pytest.mark.parametrize("replace", [False, True])
@pytest.mark.parametrize("host_name", ["local", "remote"])
def test_fsync_of_a_file_that_was_open_during_the_edit_of_its_directory_fails(testbed, host_name, replace, policy):
    write_tree(testbed.local / "tree", {"log": b"old,"})
    testbed.cluster.run("policy", "set", testbed.local / "tree", policy)
    with (getattr(testbed, host_name) / "tree/log").open("ab", buffering=0) as log:
        log.write(b"row")
        with sparsefs.edit(testbed.local / "tree", replace=replace):
            pass
        with expect_errno(errno.ESTALE):
            os.fsync(log.fileno())
        assert get_errno(log.close) == errno.ESTALE
    testbed.assert_head(b"old,", "tree/log")


def test_replaced_tree_refuses_changes_but_a_file_with_another_link_does_not(testbed):
    write_tree(testbed.local / "tree", {"linked": b"old", "tail/log": b"old"})
    os.link(testbed.local / "tree/linked", testbed.local / "link")
    with sparsefs.edit(testbed.local / "tree"):
        pass
    previous = testbed.remote / "tree/.sparsefs/previous"
    assert {name: get_errno(change, previous) for name, change in CHANGES.items()} == dict.fromkeys(
        CHANGES, errno.ESTALE
    )
    write_at(testbed.remote / "link", 0, b"new")
    testbed.assert_head(b"new", "link")


def is_exchange(body):
    return sum(key.startswith(b"sparsefs/entry/") for key in list_written_keys(body)) == 2 and any(
        key == b"sparsefs/directory-move" for key in list_written_keys(body)
    )


@pytest.mark.parametrize("change_name", CHANGES)
def test_change_directly_before_the_exchange_of_a_large_tree_fails_the_edit(testbed, change_name):
    interceptor = use_intercepted_mount(testbed)
    write_tree(testbed.remote / "tree", {**SHARDS, "tail/log": b"old"})
    edit = PausedEdit(testbed, testbed.local / "tree")
    (edit.path / "shard-000").write_bytes(b"new")
    held_event, released_event = threading.Event(), threading.Event()

    def hold_exchange(body, forward):
        if is_exchange(body):
            held_event.set()
            released_event.wait(TIMEOUT_SECONDS)
        return forward()

    with interceptor.use_rule(hold_exchange):
        edit.end_command()
        assert held_event.wait(TIMEOUT_SECONDS)
        CHANGES[change_name](testbed.remote / "tree")
        expected = describe_tail(testbed.remote / "tree")
        released_event.set()
        assert edit.wait_for_exit() == 1 and "has changed" in edit.error
    assert describe_tail(testbed.cold / "tree") == expected
    # The marks of the failed edit refuse nothing.
    write_at(testbed.remote / "tree/shard-001", 0, b"two")
    with sparsefs.edit(testbed.local / "tree") as copy:
        write_at(copy / "shard-002", 0, b"new")
    shards = {name: contents for name, contents in read_tree(testbed.cold / "tree").items() if name in SHARDS}
    assert shards == {**SHARDS, "shard-001": b"two", "shard-002": b"new"}


@pytest.mark.parametrize("replace", [False, True])
@pytest.mark.parametrize("lock_function", ["flock", "lockf"])
@pytest.mark.parametrize("host_name", ["local", "remote"])
def test_edit_fails_while_another_process_has_a_write_lock(testbed, host_name, lock_function, replace):
    (testbed.local / "model").write_bytes(b"old old")
    holder = Job(testbed).run_statements(f"fd = os.open(path, os.O_RDWR); fcntl.{lock_function}(fd, fcntl.LOCK_EX)")
    path = getattr(testbed, host_name) / "model"
    with pytest.raises(sparsefs.ConflictError, match="write lock"), sparsefs.edit(path, replace=replace) as copy:
        write_at(copy, 0, b"new")
    holder.run_statements("os.pwrite(fd, b'new', 4); os.close(fd)")
    with sparsefs.edit(path) as copy:
        write_at(copy, 0, b"new")
    testbed.assert_history(b"old old", b"old new", b"new new")


def test_edit_succeeds_beside_a_shared_lock(testbed):
    (testbed.local / "model").write_bytes(b"old")
    Job(testbed).run_statements("fd = os.open(path, os.O_RDONLY); fcntl.flock(fd, fcntl.LOCK_SH)")
    with sparsefs.edit(testbed.remote / "model") as copy:
        write_at(copy, 0, b"new")
    testbed.assert_head(b"new")


@pytest.mark.parametrize("lock_name", ["model", "model.lock"])
def test_holder_of_a_lock_edits_and_then_writes_in_place(testbed, lock_name):
    (testbed.local / "model").write_bytes(b"old,")
    script = '"$0" edit model -- sh -c "printf new, > {}" && printf row >> model'
    subprocess.run(["flock", lock_name, "sh", "-c", script, testbed.cluster.binary], cwd=testbed.local / "", check=True)
    testbed.assert_head(b"new,row")


def test_holder_that_has_read_the_file_cannot_revert_its_own_edit(testbed):
    (testbed.local / "model").write_bytes(b"old old")
    with (testbed.local / "model").open("r+b", buffering=0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        assert file.read(4) == b"old "
        with sparsefs.edit(testbed.local / "model") as copy:
            write_at(copy, 0, b"new")
        file.write(b"bad")
        assert get_errno(file.close) == errno.ESTALE
    testbed.assert_head(b"new old")


@pytest.mark.parametrize("host_name", ["local", "remote"])
def test_lock_through_a_handle_from_before_the_edit_sees_it(testbed, host_name):
    (testbed.local / "model").write_bytes(b"old old")
    holder = Job(testbed).run_statements("fd = os.open(path, os.O_RDWR)")
    with sparsefs.edit(getattr(testbed, host_name) / "model") as copy:
        write_at(copy, 0, b"new")
    holder.run_statements("fcntl.flock(fd, fcntl.LOCK_EX); os.pwrite(fd, b'new', 4); os.close(fd)")
    testbed.assert_head(b"new new")


def test_edits_of_a_directory_lose_no_confirmed_file_of_another_host(testbed):
    write_tree(testbed.local / "tree", {**SHARDS, "tail/log": b""})
    confirmed_names, stop_event = [], threading.Event()

    def save_files():
        for index in itertools.count():
            # The pauses grow, so that edits succeed on a slow machine too.
            if stop_event.wait(random.expovariate(1) * (1 + len(confirmed_names) // 15) ** 2):
                return
            if get_errno((testbed.remote / f"tree/tail/{index}").write_bytes, b"saved") == 0:
                confirmed_names.append(f"tail/{index}")

    edit_count = 0
    with ThreadPoolExecutor() as pool:
        saves = pool.submit(save_files)
        try:
            while (edit_count < 3 or len(confirmed_names) < 15) and not saves.done():
                with contextlib.suppress(sparsefs.ConflictError):
                    with sparsefs.edit(testbed.local / "tree"):
                        pass
                    edit_count += 1
        finally:
            stop_event.set()
    saves.result()
    files = read_tree(testbed.cold / "tree")
    assert {name: files.get(name) for name in confirmed_names} == dict.fromkeys(confirmed_names, b"saved")


@pytest.mark.parametrize("lock_function", [fcntl.flock, fcntl.lockf])
def test_another_thread_of_the_holder_edits(testbed, lock_function):
    """As an asynchronous save does."""

    def save():
        with sparsefs.edit(testbed.local / "model") as copy:
            write_at(copy, 0, b"new")

    (testbed.local / "model").write_bytes(b"old old")
    with (testbed.local / "model").open("r+b", buffering=0) as file, ThreadPoolExecutor() as pool:
        lock_function(file, fcntl.LOCK_EX)
        pool.submit(save).result()
        os.pwrite(file.fileno(), b"row", 4)
    testbed.assert_head(b"new row")


@pytest.mark.parametrize(("contents", "error_number"), [(b"", 0), (b"rows", errno.ESTALE)])
def test_truncation_in_a_replaced_tree_fails_unless_the_file_was_empty(testbed, contents, error_number):
    """The calls of `with filelock.FileLock("tree/lock"), sparsefs.edit("tree")`."""
    write_tree(testbed.local / "tree", {"lock": contents})
    file = testbed.open_file(testbed.local / "tree/lock", os.O_RDWR | os.O_TRUNC)
    fcntl.flock(file.descriptor, fcntl.LOCK_EX)
    with sparsefs.edit(testbed.local / "tree"):
        pass
    assert get_errno(fcntl.flock, file.descriptor, fcntl.LOCK_UN) == error_number
    assert get_errno(file.close) == error_number
    testbed.assert_head(contents, "tree/lock")
