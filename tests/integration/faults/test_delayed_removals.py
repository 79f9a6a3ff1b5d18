"""Unlink and rename requests that reach etcd after their call has failed, and after another host's commit."""

import base64
import contextlib
import errno
import os
import time

import pytest

from support.file_model import expect_errno, repeat_in_background
from support.interceptors import use_intercepted_mount
from support.live_mounts import SHORT_TIMEOUT_CONFIG

OPERATIONS = {
    "unlink": lambda host: os.unlink(host / "model"),
    "rename_from": lambda host: os.rename(host / "model", host / "other"),
    "rename_onto": lambda host: os.rename(host / "other", host / "model"),
}


def is_namespace_update(body):
    return b'"%s"' % base64.b64encode(b"applied") in body


@pytest.mark.parametrize("conflict_count", [0, 2])
@pytest.mark.parametrize("operation", OPERATIONS)
def test_delayed_unlink_or_rename_never_takes_a_later_commit(testbed, operation, conflict_count):
    interceptor = use_intercepted_mount(testbed, SHORT_TIMEOUT_CONFIG)
    for name in ("model", "other"):
        testbed.publish_file(name, size=100)
    forwards = []

    def hold_update(body, forward):
        if len(forwards) > conflict_count:
            return None  # The host cannot cancel the request.
        if not is_namespace_update(body):
            return forward()
        forwards.append(forward)
        if len(forwards) > conflict_count:
            return None
        os.utime(testbed.remote / "model")  # Makes the host plan again.
        return forward()

    with interceptor.use_rule(hold_update):
        with expect_errno(errno.EIO):
            OPERATIONS[operation](testbed.local)
        newer = testbed.publish_file(size=200)
        forwards[conflict_count]()
        assert sorted(os.listdir(testbed.cold.directory)) == ["model", "other"]
        testbed.assert_head(newer)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a commit changes no condition of a directory's rename")
def test_delayed_rename_of_a_directory_moves_no_later_commit(testbed):
    interceptor = use_intercepted_mount(testbed, SHORT_TIMEOUT_CONFIG)
    (testbed.remote / "run").mkdir()
    forwards = []

    def hold_update(body, forward):
        if forwards:
            return None  # The host cannot cancel the request.
        return forwards.append(forward) if is_namespace_update(body) else forward()

    with interceptor.use_rule(hold_update):
        with expect_errno(errno.EIO):
            os.rename(testbed.local / "run", testbed.local / "old")
        testbed.publish_file("run/model", size=200)
        forwards[0]()
        assert os.listdir(testbed.cold.directory) == ["run"]


@pytest.mark.parametrize("operation", OPERATIONS)
def test_commits_do_not_starve_an_unlink_or_rename(testbed, operation):
    interceptor = use_intercepted_mount(testbed)
    for name in ("model", "other"):
        testbed.publish_file(name, size=100)
    writer = testbed.open_file(testbed.remote / "model")

    def commit_after_each_read(body, forward):
        reply = forward()
        if b"request_put" not in body:
            with contextlib.suppress(OSError):  # The file may be gone.
                writer.write_random(0, 100)
                writer.fsync()
        return reply

    with interceptor.use_rule(commit_after_each_read):
        OPERATIONS[operation](testbed.local)
    assert testbed.local.get_counter("namespace_conflicts") >= 2
    assert os.listdir(testbed.cold.directory) == ["model" if operation == "rename_onto" else "other"]


def test_appends_do_not_starve_the_rename_of_a_slower_host(testbed):
    interceptor = use_intercepted_mount(testbed, {"mount.io_timeout": "30s"})
    testbed.cluster.run("policy", "set", testbed.remote.directory, "conflict=append")
    log = testbed.open_file(testbed.remote / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def append_row():
        os.write(log.descriptor, b"row")
        log.fsync()

    def delay_request(body, forward):
        time.sleep(0.1)
        return forward()

    with repeat_in_background(append_row), interceptor.use_rule(delay_request):
        os.rename(testbed.local / "log", testbed.local / "log.1")
    assert os.listdir(testbed.cold.directory) == ["log.1"]
