"""What edits and clones must leave as it is: pending errors, marks in the log, and the requirements of the commands."""

import errno
import os

import pytest

import sparsefs
from harness.processes import run_command, wait_until
from support.edits import write_tree
from support.file_model import get_errno
from support.jobs import WRITE_DELTA, Job, sync_path
from support.users import requires_root


def write_in_directory_edit(directory, name):
    with sparsefs.edit(directory) as copy:
        (copy / name).write_bytes(b"edited")


def count_replacing_commits(testbed, name):
    return sum(entry["replaced_sequence"] != entry["base_sequence"] for entry in testbed.get_log(name))


@pytest.mark.parametrize("call", ["fsync", "rename"])
def test_host_of_a_killed_writer_reports_the_discard_after_a_directory_edit(testbed, call):
    path = testbed.local / "tree/model"
    write_tree(testbed.local / "tree", {"model": b"old"})
    sync_path(path)
    Job(testbed, "tree/model").run_statements(WRITE_DELTA).kill_process()
    wait_until(lambda: len(testbed.get_log("tree/model")) == 2, "the draft")
    write_in_directory_edit(path.parent, "index")
    arguments = (sync_path, path) if call == "fsync" else (os.rename, path, path.with_name("best"))
    assert get_errno(*arguments) == errno.EIO


def test_log_marks_a_replacing_commit_after_two_directory_edits(testbed):
    tree = testbed.local / "tree"
    write_tree(tree, {"model": b"old"})
    writer = testbed.open_file(tree / "model", expected=b"old")
    writer.write(0, b"new")
    (testbed.remote / "tree/model").write_bytes(b"dropped")
    writer.close()
    write_in_directory_edit(tree, "index")
    write_in_directory_edit(tree, "model")
    assert count_replacing_commits(testbed, "tree/model") == 1


@requires_root
def test_edit_command_works_without_proc(testbed):
    path = testbed.local / "model"
    path.write_bytes(b"old")
    sandbox = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /proc && exec "$@"', "sh"]
    result = run_command(*sandbox, testbed.cluster.binary, "edit", path, "--", "true", check=False)
    assert result.returncode == 0, result.stderr
