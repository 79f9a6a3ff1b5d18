"""`diff` and `restore` of a tree beside a local reader of a file that another host has replaced."""

import json
import stat

import pytest

from support.jobs import Job


@pytest.fixture
def reader(testbed):
    """Holds `model`, which the snapshot `best` has with mode 0600."""
    for name in ("first", "model"):
        (testbed.remote / name).write_bytes(b"weights")
    (testbed.remote / "model").chmod(0o600)
    testbed.cluster.run("snapshot", "create", testbed.remote.directory, "best")
    yield Job(testbed).run_statements("fd = os.open(path, os.O_RDONLY)")
    testbed.cluster.run("snapshot", "delete", testbed.remote.directory, "best")


def list_changed_paths(testbed):
    changes = json.loads(testbed.cluster.run("diff", testbed.local.directory, "best", "--json").stdout)
    return [change["path"] for change in changes]


def test_restore_keeps_an_unchanged_open_file(testbed, reader):
    inode_number = (testbed.remote / "model").stat().st_ino
    assert list_changed_paths(testbed) == []
    testbed.cluster.run("restore", testbed.local.directory, "best")
    assert (testbed.cold / "model").stat().st_ino == inode_number


@pytest.mark.parametrize("replacement_type", ["clone", "symlink"])
def test_restore_undoes_the_replacement_of_an_open_file(testbed, reader, replacement_type):
    if replacement_type == "clone":
        testbed.cluster.run("clone", testbed.remote / "model", testbed.remote / "copy")
        (testbed.remote / "copy").chmod(0o666)
    else:
        (testbed.remote / "copy").symlink_to("first")
    (testbed.remote / "copy").rename(testbed.remote / "model")
    assert list_changed_paths(testbed) == ["model"]
    testbed.cluster.run("restore", testbed.local.directory, "best")
    assert (testbed.cold / "model").lstat().st_mode == stat.S_IFREG | 0o600
    testbed.assert_head(b"weights")
    assert list_changed_paths(testbed) == []


def test_restore_changes_nothing_while_an_open_file_hides_a_directory(testbed, reader):
    (testbed.remote / "first").write_bytes(b"changed")
    (testbed.remote / "model").unlink()
    (testbed.remote / "model").mkdir()
    result = testbed.cluster.run("restore", testbed.local.directory, "best", "--delete", check=False)
    testbed.assert_head(b"changed", "first")
    assert result.returncode == 1 and "close that file" in result.stderr
    assert list_changed_paths(testbed) == ["first", "model"]
    reader.exit_process()
    testbed.cluster.run("restore", testbed.local.directory, "best", "--delete")
    testbed.assert_head(b"weights")
