"""`restore` and `diff` of hard links and removed directories, and the permissions of a snapshot."""

import os
import shutil

import pytest

from support.jobs import Job
from support.users import FIRST_UID, SECOND_UID, UserProcess, create_owned_file, requires_root


@pytest.fixture
def tree(testbed):
    directory = testbed.local / "checkpoint"
    (directory / "sub").mkdir(parents=True)
    (directory / "sub/shard").write_bytes(b"data")
    os.link(directory / "sub/shard", directory / "alias")
    os.link(directory / "sub/shard", testbed.local / "outside")
    testbed.cluster.run("snapshot", "create", directory, "best")
    yield directory
    testbed.cluster.run("snapshot", "delete", directory, "best")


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


@pytest.mark.parametrize("change", ["contents", "separate files", "removed name"])
def test_restore_replaces_every_name_of_a_file_if_one_differs(testbed, tree, change):
    (tree / "alias").unlink()
    if change == "contents":
        (tree / "alias").write_bytes(b"other")
    elif change == "separate files":
        testbed.cluster.run("clone", tree / "sub/shard", tree / "alias")
    testbed.cluster.run("restore", tree, "best")
    assert (tree / "alias").samefile(tree / "sub/shard")
    assert (tree / "alias").read_bytes() == b"data"


def test_restore_keeps_the_links_of_a_file_with_unsynced_writes(testbed, tree):
    testbed.cluster.run("policy", "set", tree, "commit=fsync")
    Job(testbed, tree / "alias").run_statements("fd = os.open(path, os.O_WRONLY); os.write(fd, b'bad'); os.close(fd)")
    remote_tree = testbed.remote / "checkpoint"
    mtime = (remote_tree / "alias").stat().st_mtime_ns
    testbed.cluster.run("restore", remote_tree, "best")
    (remote_tree / "alias").rename(remote_tree / "moved")
    assert (remote_tree / "moved").samefile(testbed.remote / "outside")
    assert (remote_tree / "moved").stat().st_mtime_ns == mtime
    testbed.assert_head(b"data", "outside")


def test_restore_of_one_file_creates_the_directory_of_its_snapshot(testbed, tree):
    modes = [path.stat().st_mode for path in (tree, tree / "sub")]
    shutil.rmtree(tree)
    (snapshot,) = (testbed.local / ".sparsefs/detached-snapshots").iterdir()
    testbed.cluster.run("restore", tree / "sub/shard", snapshot / "sub/shard")
    testbed.assert_head(b"data", "checkpoint/sub/shard")
    assert [path.stat().st_mode for path in (tree, tree / "sub")] == modes


@requires_root
@pytest.mark.parametrize("change", ["file", "directory", "replacement"])
def test_chmod_hides_a_file_in_a_snapshot_from_all_but_its_owner(testbed, change):
    directory = testbed.remote / "run"
    (directory / "sub").mkdir(parents=True)
    os.chown(directory / "sub", FIRST_UID, -1)
    create_owned_file(directory / "sub/model", b"weights", 0o644, FIRST_UID)
    testbed.cluster.run("snapshot", "create", directory, "best")
    testbed.child_stack.callback(testbed.cluster.run, "snapshot", "delete", directory, "best")
    path = testbed.local / "run/.sparsefs/snapshots/best/sub/model"
    owner, other_user = (UserProcess(testbed, uid) for uid in (FIRST_UID, SECOND_UID))
    assert other_user.call(path.read_bytes) == b"weights"
    if change == "replacement":
        create_owned_file(directory / "sub/next", b"next", 0o600, FIRST_UID)
        (directory / "sub/next").rename(directory / "sub/model")
    else:
        (directory / ("sub/model" if change == "file" else "sub")).chmod(0)
    with pytest.raises(PermissionError):
        other_user.call(path.read_bytes)
    assert owner.call(path.read_bytes) == b"weights"
