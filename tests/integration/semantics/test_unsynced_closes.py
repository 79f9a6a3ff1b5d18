"""With `commit=fsync`, no rename or fsync succeeds on a new file that lacks acknowledged writes."""

import errno
import subprocess
from pathlib import Path

import pytest

from support.file_model import MIB, expect_errno, generate_bytes
from support.jobs import sync_path, write_unpublished_file


@pytest.fixture(autouse=True)
def set_commit_policy(testbed):
    testbed.cluster.run("policy", "set", testbed.remote / "", "commit=fsync")


@pytest.mark.parametrize("write_file", [Path.write_bytes, write_unpublished_file])
def test_rename_of_a_directory_publishes_the_new_files_below_it(testbed, write_file):
    write_unpublished_file(testbed.local / "unrelated", b"half")
    for step in range(3):
        files = {"model": generate_bytes(MIB + step), "ranks/0": b"optimizer"}
        (testbed.local / "temporary/ranks").mkdir(parents=True)
        (testbed.local / "temporary/removed").write_bytes(b"scratch")
        (testbed.local / "temporary/removed").unlink()
        for name, contents in files.items():
            write_file(testbed.local / "temporary" / name, contents)
        (testbed.local / "temporary").rename(testbed.local / f"step-{step}")
        for host in (testbed.remote, testbed.local):
            assert {name: (host / f"step-{step}" / name).read_bytes() for name in files} == files
    assert not any(entry["was_head"] for entry in testbed.get_log("unrelated"))


def test_hard_link_publishes_a_new_file(testbed):
    (testbed.local / "temporary").write_bytes(b"complete")
    (testbed.local / "model").hardlink_to(testbed.local / "temporary")
    (testbed.local / "temporary").unlink()
    assert [(host / "model").read_bytes() for host in (testbed.remote, testbed.local)] == [b"complete"] * 2


def test_hard_link_publishes_no_unsynced_overwrite(testbed):
    (testbed.local / "model").write_bytes(b"complete")
    sync_path(testbed.local / "model")
    with open(testbed.local / "model", "wb", buffering=0) as file:
        file.write(b"half")
        (testbed.local / "backup").hardlink_to(testbed.local / "model")
    with expect_errno(errno.EIO):
        (testbed.local / "best").hardlink_to(testbed.local / "model")
    assert (testbed.remote / "backup").read_bytes() == b"complete"


def test_rename_of_a_directory_reports_its_overwritten_files_once(testbed):
    (testbed.local / "run").mkdir()
    for name in ("run/0", "run/1"):
        (testbed.local / name).write_bytes(b"complete")
        sync_path(testbed.local / name)
        (testbed.local / name).write_bytes(b"half")
    with expect_errno(errno.EIO):
        (testbed.local / "run").rename(testbed.local / "previous")
    (testbed.local / "run").rename(testbed.local / "previous")
    assert [(testbed.remote / f"previous/{index}").read_bytes() for index in range(2)] == [b"complete"] * 2


@pytest.mark.parametrize(
    ("second_step", "expected"),
    [
        ("printf body >> temporary", b"headerbody"),
        ("printf body | dd of=temporary bs=1 seek=6 conv=notrunc,fsync", b"headerbody"),
        (": > temporary && printf whole >> temporary", b"whole"),
        ("printf whole > temporary", b"whole"),
        ("printf whole | dd of=temporary conv=fsync", b"whole"),
    ],
)
def test_new_file_is_never_published_without_its_first_part(testbed, second_step, expected):
    script = f"printf old > model && sync model && printf header > temporary && {second_step} && mv temporary model"
    subprocess.run(["sh", "-c", script], cwd=testbed.local / "", check=True)
    assert (testbed.remote / "model").read_bytes() == expected


@pytest.mark.parametrize(
    "second_step", ["printf body >> temporary", "printf body | dd of=temporary seek=6 bs=1 conv=notrunc,fsync"]
)
def test_unpublished_first_part_fails_the_save(testbed, second_step):
    write_unpublished_file(testbed.local / "temporary", b"header")
    script = f"{second_step} && mv temporary model"
    assert subprocess.run(["sh", "-c", script], cwd=testbed.local / "", check=False).returncode != 0
    assert not (testbed.remote / "model").exists()
