"""An edit of a directory changes nothing about a file that it does not touch."""

import errno
import os

import pytest

import sparsefs
from support.edits import read_tree, write_at, write_tree
from support.file_model import expect_errno
from support.jobs import Job


def save_file(path, contents):
    with open(path, "wb", buffering=0) as file:
        file.write(contents)
        os.fsync(file.fileno())


def edit_other_file(directory, **options):
    with sparsefs.edit(directory, **options) as copy:
        (copy / "other").write_bytes(os.urandom(8))


@pytest.fixture
def tree(testbed):
    (testbed.local / "tree").mkdir()
    return testbed.local / "tree"


@pytest.mark.parametrize("new_revisions", [[], [b"new"]], ids=["untouched", "rewritten"])
def test_history_longer_than_a_transaction_is_kept(testbed, tree, new_revisions):
    testbed.cluster.run("policy", "set", tree, "keep_revisions=1000")
    revisions = [b"%d" % step for step in range(190)]
    for contents in revisions:
        (tree / "model").write_bytes(contents)
    with sparsefs.edit(tree) as copy:
        for contents in new_revisions:
            (copy / "model").write_bytes(contents)
    edit_other_file(tree)
    testbed.cluster.run_with_config("gc")
    testbed.assert_history(*revisions, *new_revisions, name="tree/model")


def test_log_is_unchanged(testbed, tree):
    save_file(tree / "model", b"synced")
    replacing_writer = testbed.open_file(testbed.remote / "tree/model", expected=b"synced")
    write_at(tree / "model", 0, b"dropped")
    replacing_writer.write(0, b"torn")
    replacing_writer.close()
    expected_log = testbed.get_log("tree/model")
    assert [entry["is_synced"] for entry in expected_log] == [True, False, False]
    assert expected_log[-1]["replaced_sequence"] != expected_log[-1]["base_sequence"]
    for _ in range(9):
        edit_other_file(tree)
    with sparsefs.edit(tree) as outer_copy:
        edit_other_file(outer_copy)
    testbed.cluster.run("restore", tree, "head~1")
    testbed.cluster.run_with_config("gc")
    assert testbed.get_log("tree/model") == expected_log
    testbed.assert_history(b"synced", b"dropped", b"torned", name="tree/model")
    testbed.cluster.run_with_config("fsck")


def test_inherited_head_can_be_synced_and_replaced(testbed, tree):
    (tree / "model").write_bytes(b"old")
    edit_other_file(tree)
    with open(testbed.remote / "tree/model", "r+b", buffering=0) as file:
        os.fsync(file.fileno())
        assert [entry["is_synced"] for entry in testbed.get_log("tree/model")] == [True]
        file.write(b"new")
    testbed.assert_history(b"old", b"new", name="tree/model")


def test_files_that_swap_names_get_new_revisions(testbed, tree):
    write_tree(tree, {"a": b"first", "b": b"other"})
    with sparsefs.edit(tree) as copy:
        for source, target in [("a", "temporary"), ("b", "a"), ("temporary", "b")]:
            (copy / source).rename(copy / target)
    testbed.assert_history(b"first", b"other", name="tree/a")
    testbed.assert_history(b"other", b"first", name="tree/b")


def test_order_of_a_history_with_an_older_head_is_kept(testbed, tree):
    write_tree(tree, {"backup": b"good", "model": b"bad"})
    (tree / "backup").replace(tree / "model")
    for contents in [b"new 1", b"new 2"]:
        with sparsefs.edit(tree) as copy:
            (copy / "model").write_bytes(contents)
    testbed.assert_history(b"bad", b"good", b"new 1", b"new 2", name="tree/model")


def test_watch_reports_only_the_changed_file(testbed, tree):
    write_tree(tree, {"model": b"old", "other": b"old"})
    with sparsefs.watch(testbed.remote / "tree", timeout=60) as watch:
        edit_other_file(tree)
        edit_other_file(tree)
        write_at(tree / "model", 1, b"x")
        commits = [next(watch) for _ in range(3)]
    assert [os.path.basename(commit.path) for commit in commits] == ["other", "other", "model"]
    assert commits[-1].ranges == [(1, 1)]


@pytest.mark.parametrize("host_name", ["local", "remote"])
def test_unsynced_save_still_fails_its_confirmation(testbed, tree, host_name):
    testbed.cluster.run("policy", "set", tree, "commit=fsync")
    save_file(tree / "model", b"old")
    (tree / "model").write_bytes(b"new")
    edit_other_file(tree)
    edit_other_file(testbed.remote / "tree")
    directory = getattr(testbed, host_name) / "tree"
    with expect_errno(errno.EIO):
        (directory / "model").rename(directory / "best")
    testbed.assert_draft(b"old", b"new", name="tree/model")


@pytest.mark.parametrize(
    "host_name",
    [
        "local",
        pytest.param(
            "remote",
            marks=pytest.mark.xfail(
                strict=True,
                raises=pytest.fail.Exception,
                reason="journal/bugs/directory-edit-clears-error-of-unsynced-save.md",
            ),
        ),
    ],
)
def test_error_of_a_killed_writer_stays_pending(testbed, tree, host_name):
    base = testbed.publish_file("tree/model")
    job = Job(testbed, "tree/model")
    job.run_statements("fd = os.open(path, os.O_RDWR); os.pwrite(fd, b'x', 0)")
    job.kill_process()
    testbed.assert_draft(base, b"x" + base[1:], name="tree/model")
    edit_other_file(getattr(testbed, host_name) / "tree")
    with expect_errno(errno.EIO):
        (tree / "model").rename(tree / "best")
    (tree / "model").rename(tree / "best")


def test_directory_with_a_hard_link_keeps_its_mtime(testbed, tree):
    write_tree(tree, {"step/model": b"weights"})
    os.link(tree / "step/model", tree / "step/tied")
    os.utime(tree / "step", (1000, 2000))
    edit_other_file(tree)
    assert (testbed.cold / "tree/step").stat().st_mtime == 2000
    assert read_tree(testbed.cold / "tree/step") == {"model": b"weights", "tied": b"weights"}
