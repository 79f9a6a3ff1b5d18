"""Extended attributes in the user namespace."""

import errno
import json
import os
import shutil
import threading

from harness.processes import wait_until
from support.file_model import BackgroundCall, expect_errno
from support.jobs import WRITE_DELTA, Job, apply_delta

SIZE_LIMIT = 4096
# The long value exceeds the first buffer of os.getxattr(), which retries after ERANGE.
ATTRIBUTES = {"user.step": b"1000", "user.empty": b"", os.fsdecode(b'user.\xff"/\n'): bytes(range(256))}


def read_attributes(path):
    """An open reads the current attributes."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        return {name: os.getxattr(descriptor, name) for name in os.listxattr(descriptor)}
    finally:
        os.close(descriptor)


def write_attributes(path):
    for name, value in ATTRIBUTES.items():
        os.setxattr(path, name, value)


def test_attributes_follow_the_inode_on_every_host(testbed):
    base = testbed.publish_file()
    job = Job(testbed).run_statements(WRITE_DELTA)
    write_attributes(testbed.local / "model")
    testbed.assert_head(base)
    job.run_statements("os.close(fd)")
    testbed.assert_head(apply_delta(base))
    (testbed.remote / "model").chmod(0o600)
    (testbed.remote / "model").rename(testbed.remote / "renamed")
    assert read_attributes(testbed.remote / "renamed") == ATTRIBUTES
    assert os.listxattr(testbed.remote / ".sparsefs/revisions/renamed") == []
    os.removexattr(testbed.local / "renamed", "user.step")
    wait_until(lambda: "user.step" not in os.listxattr(testbed.remote / "renamed"), "the removal")


def test_attribute_errors_are_those_of_a_local_filesystem(testbed):
    with (testbed.local / "file").open("wb") as file:
        descriptor = file.fileno()
        for _ in ("linked", "unlinked"):
            assert os.listxattr(descriptor) == []
            for call in (os.getxattr, os.removexattr):
                with expect_errno(errno.ENODATA):
                    call(descriptor, "user.a")
            with expect_errno(errno.ENODATA):
                os.setxattr(descriptor, "user.a", b"0", os.XATTR_REPLACE)
            os.setxattr(descriptor, "user.a", b"1", os.XATTR_CREATE)
            with expect_errno(errno.EEXIST):
                os.setxattr(descriptor, "user.a", b"2", os.XATTR_CREATE)
            assert os.getxattr(descriptor, "user.a") == b"1"
            os.removexattr(descriptor, "user.a")
            (testbed.local / "file").unlink(missing_ok=True)


def test_attribute_size_is_limited(testbed):
    path = testbed.local / "file"
    path.touch()
    for byte in (b"x", b"y"):
        value = byte * (SIZE_LIMIT - len("user.a"))
        os.setxattr(path, "user.a", value)
    for name, excess in (("user.a", value + b"z"), ("user.b", b""), ("user.a", bytes(65536))):
        with expect_errno(errno.ENOSPC):
            os.setxattr(path, name, excess)
    assert read_attributes(testbed.remote / "file") == {"user.a": value}


def test_snapshots_keep_attributes(testbed):
    directory = testbed.local / "run"
    (directory / "step").mkdir(parents=True)
    (directory / "step/model").write_bytes(b"weights")
    names = [".", "step", "step/model"]
    for name in names:
        write_attributes(directory / name)
    testbed.cluster.run("snapshot", "create", directory, "first")
    for name in names:
        os.setxattr(directory / name, "user.step", b"2000")
        os.setxattr(directory / name, "user.extra", b"1")
        assert read_attributes(testbed.remote / "run/.sparsefs/snapshots/first" / name) == ATTRIBUTES
    changes = json.loads(testbed.cluster.run("diff", directory, "first", "--json").stdout)
    assert [change["path"] for change in changes] == names
    testbed.cluster.run("restore", directory, "first")
    testbed.cluster.run("clone", directory, testbed.local / "clone")
    shutil.copytree(directory, testbed.local / "copy")
    for tree in ("run", "clone", "copy"):
        assert [read_attributes(testbed.remote / tree / name) for name in names] == [ATTRIBUTES] * len(names)
    testbed.cluster.run("snapshot", "delete", directory, "first")


def test_concurrent_open_does_not_revert_an_attribute_of_an_outdated_file(testbed):
    path = testbed.local / "model"
    testbed.open_base_file(os.O_RDONLY, size=10)
    testbed.publish_file(size=10)
    is_finished = threading.Event()

    def repeat_open():
        while not is_finished.is_set():
            os.close(os.open(path, os.O_RDONLY))

    openers = [BackgroundCall(repeat_open) for _ in range(4)]
    try:
        for step in range(500):
            os.setxattr(path, "user.step", b"%d" % step)
            assert os.getxattr(path, "user.step") == b"%d" % step
    finally:
        is_finished.set()
        for opener in openers:
            opener.result()
