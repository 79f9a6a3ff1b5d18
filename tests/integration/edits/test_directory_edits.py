"""Edits of a directory of shards."""

import json
import os
import shutil

import pytest

import sparsefs
from support.edits import PausedEdit, read_tree, run_edit, write_at, write_tree
from support.file_model import MIB, generate_bytes, repeat_in_background

FILES = {"a": b"old a", "b": b"old b", "nested/c": b"old c"}


@pytest.fixture
def tree(testbed):
    write_tree(testbed.local / "tree", FILES)
    return testbed.local / "tree"


def test_edit_publishes_every_kind_of_change_and_can_be_undone(testbed, tree):
    (tree / "symlink").symlink_to("a")
    os.link(tree / "b", tree / "nested/link")
    os.setxattr(tree / "b", "user.rank", b"1")
    (tree / "b").chmod(0o640)
    os.utime(tree / "b", (1000, 2000))
    before = read_tree(tree)
    with sparsefs.edit(tree) as copy:
        (copy / "a").write_bytes(b"new a")
        (copy / "nested/c").unlink()
        write_tree(copy, {"added/d": b"new d"})
        expected = read_tree(copy)
        assert read_tree(testbed.remote / "tree") == before
    for directory in [tree, testbed.remote / "tree"]:
        assert read_tree(directory) == expected
    result = testbed.cold / "tree"
    attributes = (result / "b").stat()
    assert (attributes.st_mode & 0o777, attributes.st_mtime, attributes.st_nlink) == (0o640, 2000, 2)
    assert (result / "nested/link").samefile(result / "b") and os.readlink(result / "symlink") == "a"
    assert os.listxattr(result) == [] and os.listxattr(result / "b") == ["user.rank"]
    assert os.listdir(testbed.remote.directory) == ["tree"]
    testbed.assert_history(b"old a", b"new a", name="tree/a")
    testbed.cluster.run_with_config("gc")
    assert read_tree(result / ".sparsefs/previous") == before
    for state in [before, expected]:
        testbed.cluster.run("restore", tree, "head~1")
        assert read_tree(testbed.remote / "tree") == state
    testbed.cluster.run_with_config("fsck")


def test_reader_sees_one_step_of_more_shards_than_a_transaction_has_operations(testbed):
    names = [f"shard{index}" for index in range(150)]
    write_tree(testbed.local / "tree", dict.fromkeys(names, b"0"))
    observed_steps = set()

    def read_shards():
        directory = os.open(testbed.remote / "tree", os.O_RDONLY)
        steps = set()
        for name in names[::10]:
            with open(os.open(name, os.O_RDONLY, dir_fd=directory), "rb") as file:
                steps.add(file.read())
        assert sorted(os.listdir(directory)) == sorted(names) and len(steps) == 1
        os.close(directory)
        observed_steps.update(steps)

    with repeat_in_background(read_shards), sparsefs.edit(testbed.local / "tree") as copy:
        write_tree(copy, dict.fromkeys(names, b"1"))
    read_shards()
    assert observed_steps == {b"0", b"1"}
    assert read_tree(testbed.cold / "tree") == dict.fromkeys(names, b"1")


@pytest.mark.parametrize("script", ["echo x >> nested/c", "touch added", "rm b", "chmod 600 a", "mv a b"])
def test_any_change_of_the_directory_is_a_conflict(testbed, tree, script):
    edit = PausedEdit(testbed, tree)
    (edit.path / "a").write_bytes(b"new a")
    assert os.system(f"cd {testbed.remote / 'tree'} && {script}") == 0
    expected = read_tree(testbed.remote / "tree")
    assert edit.finish() == 1 and "has changed" in edit.error
    assert read_tree(testbed.cold / "tree") == expected


def test_replace_drops_the_other_change_into_the_previous_state(testbed, tree):
    with sparsefs.edit(tree, replace=True) as copy:
        (copy / "a").write_bytes(b"new a")
        (testbed.remote / "tree/b").write_bytes(b"remote")
    assert read_tree(testbed.cold / "tree") == {**FILES, "a": b"new a"}
    assert read_tree(testbed.cold / "tree/.sparsefs/previous") == {**FILES, "b": b"remote"}


def test_edit_of_a_shard_fails_once_its_directory_was_replaced(testbed, tree):
    directory = os.open(tree, os.O_RDONLY)
    testbed.child_stack.callback(os.close, directory)
    with pytest.raises(sparsefs.ConflictError), sparsefs.edit(tree / "a") as copy:
        copy.write_bytes(b"lost")
        run_edit(testbed, testbed.remote / "tree", "true")
    assert read_tree(testbed.cold / "tree") == read_tree(testbed.cold / "tree/.sparsefs/previous") == FILES


def test_edits_nest(testbed, tree):
    with sparsefs.edit(tree) as outer_copy, sparsefs.edit(outer_copy / "nested") as inner_copy:
        with sparsefs.edit(inner_copy / "c") as copy:
            copy.write_bytes(b"new c")
    assert read_tree(testbed.cold / "tree") == {**FILES, "nested/c": b"new c"}


def test_own_policies_are_kept_and_do_not_apply_to_the_working_copy(testbed, tree):
    testbed.cluster.run("policy", "set", tree / "nested", "commit=fsync", "keep_revisions=3")
    with sparsefs.edit(tree) as copy:
        (copy / "nested/c").write_bytes(b"new c")
        (copy / "nested").rename(copy / "renamed")
    testbed.assert_head(b"new c", "tree/renamed/c")
    for name, expected in {"a": ("close", "replace", None), "renamed/c": ("fsync", "replace", 3)}.items():
        policy = json.loads(testbed.cluster.run("policy", "show", testbed.cold / "tree" / name, "--json").stdout)
        assert (policy["commit"], policy["conflict"], policy["keep_revisions"]) == expected


def test_snapshots_stay_with_the_path_and_can_be_restored_in_one_step(testbed, tree):
    testbed.cluster.run("snapshot", "create", tree, "best")
    testbed.cluster.run("snapshot", "create", tree / "nested", "inner")
    with sparsefs.edit(tree) as copy:
        shutil.rmtree(copy)
        write_tree(copy, {"nested/other": b"new"})
    assert read_tree(testbed.cold / "tree/.sparsefs/snapshots/best") == FILES
    assert read_tree(testbed.cold / "tree/nested/.sparsefs/snapshots/inner") == {"c": b"old c"}
    with sparsefs.edit(tree, source=tree / ".sparsefs/snapshots/best"):
        pass
    assert read_tree(testbed.cold / "tree") == FILES
    for directory, name in [(tree, "best"), (tree / "nested", "inner")]:
        testbed.cluster.run("snapshot", "delete", directory, name)


def write_by_rename(directory, files):
    for name, contents in files.items():
        (directory / "temporary").write_bytes(contents)
        (directory / "temporary").replace(directory / name)


def write_into_new_directory(directory, files):
    shutil.rmtree(directory)
    write_tree(directory, files)


@pytest.mark.parametrize("save", [write_tree, write_by_rename, write_into_new_directory])
def test_rewritten_shards_send_only_their_changed_chunks(testbed, save):
    files = {f"shard{index}": generate_bytes(8 * MIB) for index in range(3)}
    write_tree(testbed.remote / "tree", files)
    files["shard1"] = b"changed" + files["shard1"][7:]
    with sparsefs.edit(testbed.local / "tree") as copy:
        save(copy, files)
    assert testbed.local.get_counter("uploaded_bytes") == 4 * MIB
    assert read_tree(testbed.cold / "tree") == files


def test_writer_that_outlives_the_edit_cannot_change_the_directory(testbed, tree):
    with sparsefs.edit(tree) as copy:
        writer = testbed.open_file(copy / "a", expected=FILES["a"])
        writer.write(0, b"new")
    writer.write(0, b"bad")
    with pytest.raises(OSError, match="Stale"):
        writer.close()
    with pytest.raises(OSError, match="Stale"):
        write_at(copy / "b", 0, b"bad")
    assert read_tree(testbed.cold / "tree") == {**FILES, "a": b"new a"}


def test_snapshots_follow_the_renames_of_an_edited_directory(testbed, tree):
    testbed.cluster.run("snapshot", "create", tree, "best")
    testbed.cluster.run("snapshot", "create", tree / "nested", "inner")
    for step in range(4):
        with sparsefs.edit(tree) as copy:
            (copy / "a").write_bytes(b"new")
        testbed.cluster.run_with_config("gc")
        tree = tree.rename(tree.with_name(f"step-{step}"))
        assert read_tree(tree / ".sparsefs/snapshots/best") == FILES
    nested = (tree / "nested").rename(tree.with_name("nested"))
    assert os.listdir(nested / ".sparsefs/snapshots") == ["inner"]
    for directory, name in [(tree, "best"), (nested, "inner")]:
        testbed.cluster.run("snapshot", "delete", directory, name)


def test_policy_of_a_working_copy_is_published_and_does_not_apply_before(testbed, tree):
    testbed.cluster.run("policy", "set", tree, "keep_revisions=7")
    with sparsefs.edit(tree) as copy:
        (copy / "added").mkdir()
        testbed.cluster.run("policy", "set", copy, "commit=fsync")
        testbed.cluster.run("policy", "set", copy / "added", "conflict=append")
        (copy / "a").write_bytes(b"new a")
    policy = json.loads(testbed.cluster.run("policy", "show", testbed.cold / "tree/added", "--json").stdout)
    assert (policy["commit"], policy["conflict"], policy["keep_revisions"]) == ("fsync", "append", 7)
    assert policy["own_keys"] == ["conflict"]
    testbed.assert_head(b"new a", "tree/a")


def get_commit_policy(testbed, name):
    return json.loads(testbed.cluster.run("policy", "show", testbed.cold / name, "--json").stdout)["commit"]


def test_directory_that_leaves_an_edit_does_not_keep_the_working_policy(testbed, tree):
    with sparsefs.edit(tree) as copy:
        testbed.cluster.run("clone", copy, testbed.local / "clone")
        shutil.move(copy / "nested", testbed.local / "moved")
    for name in ("clone", "clone/nested", "moved"):
        assert get_commit_policy(testbed, name) == "close"
        testbed.cluster.run("policy", "set", testbed.local / name, "commit=fsync")
        assert get_commit_policy(testbed, name) == "fsync"
        testbed.cluster.run("policy", "set", testbed.local / name, "commit=inherit")
    testbed.assert_head(b"old c", "moved/c")


def test_result_of_a_nested_edit_needs_no_fsync(testbed, tree):
    testbed.cluster.run("policy", "set", tree / "nested", "commit=fsync")
    with sparsefs.edit(tree) as copy:
        with sparsefs.edit(copy / "nested") as inner_copy:
            write_at(inner_copy / "c", 0, b"new")
        write_at(copy / "nested/c", 4, b"d")
    testbed.assert_head(b"new d", "tree/nested/c")
    assert get_commit_policy(testbed, "tree/nested") == "fsync"


def test_rename_over_a_file_of_the_same_edit_keeps_its_revision(testbed):
    with sparsefs.edit(testbed.local / "tree") as copy:
        write_tree(copy, {"best": b"step 1", "latest": b"step 2"})
    (testbed.local / "tree/latest").replace(testbed.local / "tree/best")
    testbed.cluster.run_with_config("gc")
    testbed.assert_head(b"step 2", "tree/best")
    assert sorted(testbed.read_history("tree/best")) == [b"step 1", b"step 2"]
