"""diff, restore, clone, and reading retained revisions."""

import errno
import json
import os
import random
import subprocess

import pytest

from support.file_model import copy_range

MIB = 1 << 20


def patch_file(path, offset, data):
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), data, offset)


@pytest.fixture
def edited_file(shared_directories):
    """The paths of a file with three revisions, and the contents of each, oldest first."""
    paths = [directory / "file" for directory in shared_directories]
    first = random.Random(1).randbytes(10 * MIB)
    second = first[:100] + b"x" * 50 + first[150:]
    paths[0].write_bytes(first)
    patch_file(paths[1], 100, b"x" * 50)
    patch_file(paths[0], 10 * MIB + 10, b"tail")
    return paths, [first, second, second + bytes(10) + b"tail"]


def test_retained_revisions_are_read_only_files(shared_cluster, edited_file):
    paths, contents = edited_file
    directory = paths[1].parent / ".sparsefs/revisions/file"
    sequences = [str(entry["sequence"]) for entry in reversed(shared_cluster.get_log(paths[1]))]
    assert sorted(os.listdir(directory), key=int) == sequences
    assert [(directory / sequence).read_bytes() for sequence in sequences] == contents
    assert os.listdir(paths[1].parent) == ["file"]
    with pytest.raises(OSError) as refusal:
        open(directory / sequences[0], "r+b")
    assert refusal.value.errno in (errno.EROFS, errno.EACCES)


def test_diff_lists_changed_ranges(shared_cluster, edited_file):
    paths, _ = edited_file
    oldest = shared_cluster.get_log(paths[0])[-1]

    def run_diff(*revisions):
        return json.loads(shared_cluster.run("diff", paths[1], *revisions, "--json").stdout)

    tail = {"offset": 10 * MIB, "length": 14}
    assert run_diff() == [tail]
    assert run_diff(oldest["sequence"], "head~1") == [{"offset": 100, "length": 50}]
    assert run_diff(oldest["revision"][:12]) == [{"offset": 100, "length": 50}, tail]
    assert run_diff("head", "HEAD") == []
    refusal = shared_cluster.run("diff", paths[1], "head~3", check=False)
    assert refusal.returncode == 1 and "head~3" in refusal.stderr


def test_restore_commits_an_old_revision_again(shared_cluster, edited_file):
    paths, contents = edited_file
    shared_cluster.run("restore", paths[0], "head~2")
    assert paths[0].stat().st_size == len(contents[0])
    assert [path.read_bytes() for path in paths] == [contents[0]] * 2
    log = shared_cluster.get_log(paths[1])
    assert len(log) == 4 and log[0]["revision"] == log[3]["revision"]


@pytest.mark.parametrize("program", ["clone", "cp"])
def test_copy_shares_chunks_and_outlives_its_source(shared_cluster, edited_file, program):
    paths, contents = edited_file
    before = shared_cluster.get_stats()
    if program == "clone":
        shared_cluster.run("clone", paths[0], paths[0].with_name("copy"))
    else:
        subprocess.run(["cp", paths[0], paths[0].with_name("copy")], check=True)
    after = shared_cluster.get_stats()
    for counter in ("store_sent_bytes", "store_received_bytes"):
        assert after[counter] - before[counter] < MIB // 10
    paths[0].unlink()
    shared_cluster.run_with_config("gc")
    assert paths[1].with_name("copy").read_bytes() == contents[-1]
    assert os.listdir(paths[1].parent) == ["copy"]


def test_clone_refuses_an_existing_target(shared_cluster, edited_file):
    paths, _ = edited_file
    paths[0].with_name("other").write_bytes(b"keep")
    refusal = shared_cluster.run("clone", paths[0], paths[0].with_name("other"), check=False)
    assert refusal.returncode == 1 and "exists" in refusal.stderr
    assert paths[1].with_name("other").read_bytes() == b"keep"
    assert sorted(os.listdir(paths[1].parent)) == ["file", "other"]


def test_clone_refuses_a_target_on_another_mount(shared_cluster, edited_file):
    paths, _ = edited_file
    refusal = shared_cluster.run("clone", paths[0], paths[1].with_name("copy"), check=False)
    assert refusal.returncode == 1 and "not on the mount of SOURCE" in refusal.stderr
    assert os.listdir(paths[1].parent) == ["file"]


def test_copy_of_a_dirty_source_has_its_unsynced_writes(edited_file):
    paths, contents = edited_file
    with open(paths[0], "r+b", buffering=0) as source, open(paths[0].with_name("copy"), "wb", buffering=0) as target:
        os.pwrite(source.fileno(), b"dirty", 0)
        copy_range(source.fileno(), target.fileno(), len(contents[-1]), 0, 0)
    assert paths[1].with_name("copy").read_bytes() == b"dirty" + contents[-1][5:]
