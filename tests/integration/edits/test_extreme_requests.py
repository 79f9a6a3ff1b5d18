"""No request of a user ends a mount or a maintenance process."""

import contextlib
import os

import sparsefs
from harness.cluster import run_command
from support.edits import read_tree, write_tree


def test_diff_and_restore_work_in_a_working_copy(testbed):
    tree, files = testbed.local / "tree", {"a": b"first", "b": b"other"}
    write_tree(tree, files)
    testbed.cluster.run("snapshot", "create", tree, "best")
    testbed.child_stack.callback(testbed.cluster.run, "snapshot", "delete", tree, "best")
    snapshot = tree / ".sparsefs/snapshots/best"
    with sparsefs.edit(tree) as copy:
        (copy / "a").write_bytes(b"changed")
        assert testbed.cluster.run("diff", copy, snapshot).stdout.split() == ["modified", "a"]
        testbed.cluster.run("restore", copy, snapshot)
    assert read_tree(testbed.cold / "tree") == files


def test_diff_distinguishes_the_files_of_one_working_copy(testbed):
    write_tree(testbed.local / "tree", {"left/model": b"first", "right/model": b"other"})
    with sparsefs.edit(testbed.local / "tree") as copy:
        assert testbed.cluster.run("diff", copy / "left", copy / "right").stdout.split() == ["modified", "model"]


def create_nested_directories(path, depth):
    descriptor = os.open(path, os.O_RDONLY)
    for _ in range(depth):
        os.mkdir("a", dir_fd=descriptor)
        parent, descriptor = descriptor, os.open("a", os.O_RDONLY, dir_fd=descriptor)
        os.close(parent)
    os.close(descriptor)


def test_collection_of_a_deep_working_copy_needs_no_deep_stack(testbed):
    with contextlib.suppress(InterruptedError), sparsefs.edit(testbed.local / "tree") as copy:
        copy.mkdir()
        create_nested_directories(copy, 600)
        raise InterruptedError
    run_command("prlimit", "--stack=393216", testbed.cluster.binary, "gc", "--config", testbed.cluster.config_path)
    assert not copy.parents[1].exists()
