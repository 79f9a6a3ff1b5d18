"""What readers and other users get of a tree that another has replaced."""

import errno
import os
import shutil

import pytest

import sparsefs
from support.edits import read_tree, write_tree
from support.file_model import expect_errno, repeat_in_background
from support.users import FIRST_UID, SHARED_GID, UserProcess, requires_root

NAMES = sorted(f"chunk{index}" for index in range(20))


def edit_nothing(path):
    with sparsefs.edit(path):
        pass


def hold_directory(testbed, path):
    descriptor = os.open(path, os.O_RDONLY)
    testbed.child_stack.callback(os.close, descriptor)
    return descriptor


def keep_subdirectory(copy):
    pass


def recreate_tree(copy):
    shutil.rmtree(copy)
    write_tree(copy, {"other": b"new"})


@pytest.mark.parametrize("change", [keep_subdirectory, recreate_tree])
def test_held_directory_is_whole_or_stale(testbed, change):
    tree = testbed.local / "tree"
    write_tree(tree / "array", dict.fromkeys(NAMES, b"old"))
    top, array = (hold_directory(testbed, testbed.remote / name) for name in ["tree", "tree/array"])
    calls = [
        lambda: os.listdir(top) == ["array"],
        lambda: sorted(os.listdir(array)) == NAMES,
        lambda: os.stat(f"array/{NAMES[0]}", dir_fd=top).st_size == 3,
        lambda: os.close(os.open(NAMES[0], os.O_RDONLY, dir_fd=array)) is None,
    ]

    def run_calls():
        for call in calls:
            try:
                assert call()
            except OSError as error:
                assert error.errno == errno.ESTALE

    with sparsefs.edit(tree) as copy:
        change(copy)
    testbed.cluster.run_with_config("gc")
    assert all(call() for call in calls)
    with expect_errno(errno.ENOENT):
        os.stat("absent", dir_fd=array)
    edit_nothing(tree)
    with repeat_in_background(run_calls):
        testbed.cluster.run_with_config("gc")
    for call in calls[:2] + calls[3:]:
        with expect_errno(errno.ESTALE):
            call()


def test_directory_that_was_removed_after_edits_is_not_stale(testbed):
    tree = testbed.local / "tree"
    write_tree(tree, {"array/chunk": b"old"})
    edit_nothing(tree)
    edit_nothing(tree)
    array = hold_directory(testbed, testbed.remote / "tree/array")
    shutil.rmtree(tree / "array")
    with expect_errno(errno.ENOENT):
        os.open("chunk", os.O_RDONLY, dir_fd=array)


@pytest.mark.parametrize("uses_symlink", [False, True])
def test_stat_finds_a_file_below_a_name_that_was_just_replaced(testbed, uses_symlink):
    reader = testbed.remote
    for step in range(3):
        write_tree(testbed.local / f"step-{step}", {f"state-{step}": b"data"})
        if step > 0:
            (testbed.local / "latest").rename(testbed.local / f"old-{step}")
        if uses_symlink:
            (testbed.local / "latest").symlink_to(f"step-{step}")
        else:
            (testbed.local / f"step-{step}").rename(testbed.local / "latest")
        assert (reader / f"latest/state-{step}").stat().st_size == 4
        with expect_errno(errno.ENOENT):
            (reader / "latest/absent").stat()


def test_history_follows_a_rename_in_the_working_copy(testbed):
    tree = testbed.local / "tree"
    for contents in [b"first", b"second"]:
        write_tree(tree, {"step/model": contents})
    with sparsefs.edit(tree) as copy:
        (copy / "step").rename(copy / "best")
    testbed.assert_history(b"first", b"second", name="tree/best/model")


@requires_root
@pytest.mark.parametrize("name", ["nested", "nested/model"])
@pytest.mark.parametrize("rename_step", [0, 1, 2], ids=["before", "inside", "after"])
def test_renamed_private_file_stays_hidden_in_a_snapshot(testbed, name, rename_step):
    tree, user = testbed.local / "tree", UserProcess(testbed, FIRST_UID)
    write_tree(tree, {"nested/model": b"weights"})
    testbed.cluster.run("snapshot", "create", tree, "daily")
    testbed.child_stack.callback(testbed.cluster.run, "snapshot", "delete", tree, "daily")

    def rename_at(step, directory):
        if step == rename_step:
            (directory / name).rename(directory / "private")

    rename_at(0, tree)
    with sparsefs.edit(tree) as copy:
        rename_at(1, copy)
    rename_at(2, tree)
    (tree / "private").chmod(0o700)
    edit_nothing(tree)
    edit_nothing(tree)
    testbed.cluster.run_with_config("gc")
    path = tree / ".sparsefs/snapshots/daily/nested/model"
    assert user.get_errno(path.read_bytes) == errno.EACCES
    (tree / "private").chmod(0o750 if name == "nested" else 0o640)
    os.chown(tree / "private", 0, SHARED_GID)
    assert user.call(path.read_bytes) == b"weights"


def undo_edit(path):
    with sparsefs.edit(path, source=path / ".sparsefs/previous"):
        pass


@requires_root
@pytest.mark.parametrize(
    "script",
    [
        "true",
        "rm revoked",
        "chmod o= model; chgrp {gid} model",
        "chmod g+s .",
        "{sparsefs} policy set . keep_revisions=100",
        "python3 -c \"import os; os.setxattr('model', 'user.status', b'bad')\"",
    ],
    ids=["nothing", "removal", "file mode", "directory mode", "policy", "attribute"],
)
def test_undo_reverts_nothing_that_its_user_could_not_change(testbed, script):
    tree, user = testbed.local / "tree", UserProcess(testbed, FIRST_UID)
    write_tree(tree, {"approved/model": b"weights", "approved/revoked": b"weights"})
    for path in [tree, tree.parent]:
        os.chown(path, FIRST_UID, FIRST_UID)
    user.call(edit_nothing, tree)
    command = script.format(gid=SHARED_GID, sparsefs=testbed.cluster.binary)
    assert os.system(f"cd {tree / 'approved'} && {command}") == 0
    expected = read_tree(tree)
    assert user.get_errno(undo_edit, tree) == (0 if script == "true" else errno.EACCES)
    assert read_tree(testbed.remote / "tree") == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/load-from-working-directory-mixes-steps.md")
def test_path_of_a_held_directory_does_not_lead_to_its_replacement(testbed):
    write_tree(testbed.local / "tree", {"shard": b"old"})
    descriptor = hold_directory(testbed, testbed.remote / "tree")
    with sparsefs.edit(testbed.local / "tree") as copy:
        (copy / "shard").write_bytes(b"new")
    try:
        with open(os.readlink(f"/proc/self/fd/{descriptor}") + "/shard", "rb") as file:
            assert file.read() == b"old"
    except OSError as error:
        assert error.errno in (errno.ESTALE, errno.ENOENT)
