"""The package `sparsefs` as a job's image gets it."""

import errno
import shutil
import sys

import pytest

import sparsefs
from harness.cluster import run_command
from sparsefs import _protocol
from support.edits import PACKAGE_DIRECTORY, write_at
from support.file_model import expect_errno

JOB_SOURCE = """
import sys
sys.path.insert(0, sys.argv[2])
import sparsefs
with sparsefs.edit(sys.argv[1]) as copy:
    copy.write_bytes(b"installed")
print(sparsefs.log(sys.argv[1])[0].size)
"""


def test_package_installs_offline_and_needs_only_the_mount(testbed, tmp_path):
    shutil.copytree(PACKAGE_DIRECTORY, tmp_path / "source")
    options = ["--no-index", "--no-build-isolation", "--disable-pip-version-check", "--target", tmp_path / "site"]
    run_command(sys.executable, "-m", "pip", "install", *options, tmp_path / "source")
    assert (tmp_path / "site/sparsefs/py.typed").exists()
    arguments = [testbed.local / "model", tmp_path / "site"]
    assert run_command(sys.executable, "-I", "-S", "-c", JOB_SOURCE, *arguments, env={"PATH": ""}).stdout == "9\n"
    testbed.assert_history(b"installed")


def test_log_and_diff_agree_with_the_commands(testbed):
    testbed.publish_file()
    path = testbed.local / "model"
    with open(path, "r+b", buffering=0) as file:
        for index in range(5000):  # More ranges than one reply has.
            file.seek(2 * index)
            file.write(b"x")
    write_at(path, 20001, b"y")
    log = sparsefs.log(path)
    assert [(entry.sequence, entry.size) for entry in log] == [
        (entry["sequence"], entry["size"]) for entry in testbed.cluster.get_log(path)
    ]
    assert sparsefs.diff(path) == [(20001, 1)]
    assert sparsefs.diff(path, to_sequence=log[1].sequence) == [(2 * index, 1) for index in range(5000)]
    assert len(sparsefs.diff(path, log[2].sequence)) == 5001
    with pytest.raises(FileNotFoundError):
        sparsefs.diff(path, to_sequence=log[2].sequence)


@pytest.mark.parametrize(
    ("reply", "error_number"),
    [
        ({"error": "only a regular file has revisions"}, errno.EOPNOTSUPP),
        ({"error": "over quota", "code": "future_code", "future_field": 1}, errno.EIO),
    ],
)
def test_replies_of_older_and_newer_mounts_become_errors(monkeypatch, tmp_path, reply, error_number):
    monkeypatch.setattr(_protocol, "_exchange_messages", lambda *_: reply)
    with expect_errno(error_number), sparsefs.edit(tmp_path / "model"):
        pytest.fail("the edit has started")
