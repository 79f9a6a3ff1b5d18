"""Open faults of `restore` and `diff`. journal/bugs/false-statements-of-operator-docs.md has the causes."""

import os
import shutil

import pytest

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


@pytest.fixture
def tree(testbed):
    directory = testbed.local / "checkpoint"
    (directory / "sub").mkdir(parents=True)
    (directory / "sub/shard").write_bytes(b"data")
    os.link(directory / "sub/shard", directory / "alias")
    os.link(directory / "sub/shard", testbed.local / "outside")
    testbed.cluster.run("snapshot", "create", directory, "best")
    return directory


def test_restore_keeps_an_unchanged_file_with_two_names_in_the_snapshot(testbed, tree):
    testbed.cluster.run("restore", tree, "best")
    assert (tree / "alias").samefile(testbed.local / "outside")


def test_restore_of_one_file_creates_its_removed_parent(testbed, tree):
    shutil.rmtree(tree / "sub")
    testbed.cluster.run("restore", tree / "sub/shard", tree / ".sparsefs/snapshots/best/sub/shard", check=False)
    assert (tree / "sub/shard").exists()


def test_diff_compares_a_snapshot_with_its_removed_directory(testbed, tree):
    shutil.rmtree(tree)
    assert "sub" in testbed.cluster.run("diff", tree, "best", check=False).stdout
