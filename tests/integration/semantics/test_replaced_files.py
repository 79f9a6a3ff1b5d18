"""Calls on a name whose file is in use on this host, after another host has replaced or moved that file."""

import base64
import errno
import json
import os
import random
import re
import shutil
import stat
import subprocess
import threading
import time
from pathlib import Path

import pytest

from harness.cluster import wait_until
from support.file_model import (
    ATTRIBUTE_CACHE_SECONDS,
    TIMEOUT_SECONDS,
    BackgroundCall,
    expect_errno,
    repeat_in_background,
)
from support.interceptors import use_intercepted_mount
from support.jobs import Job
from support.live_mounts import call_in_process
from support.users import FIRST_UID, SECOND_UID, UserProcess, create_owned_file, requires_root


def replace_on_remote_host(testbed, contents):
    (testbed.remote / "replacement").write_bytes(contents)
    (testbed.remote / "replacement").rename(testbed.remote / "model")


def read_attributes(path):
    return stat.S_IMODE(path.stat().st_mode), os.getxattr(path, "user.checksum")


def test_stat_during_an_outage_does_not_direct_an_open_to_a_moved_file(testbed):
    interceptor = use_intercepted_mount(testbed)
    _, rotated = testbed.open_base_file(os.O_RDONLY, size=100)
    (testbed.remote / "model").rename(testbed.remote / "model.1")
    testbed.publish_file(size=100)
    directory_descriptor = os.open(testbed.local.directory, os.O_RDONLY)
    testbed.child_stack.callback(os.close, directory_descriptor)
    time.sleep(ATTRIBUTE_CACHE_SECONDS)
    released_event = threading.Event()

    def hold_name_read(body, forward):
        if reads_name(body, "model"):
            released_event.wait(TIMEOUT_SECONDS)
        return forward()

    def save_model():
        with open(os.open("model", os.O_WRONLY | os.O_TRUNC, dir_fd=directory_descriptor), "wb") as file:
            file.write(b"saved")

    with interceptor.use_rule(hold_name_read):
        save_call = BackgroundCall(save_model).wait_until_blocked()
        os.stat("model", dir_fd=directory_descriptor)
        released_event.set()
        save_call.result()
    testbed.assert_head(rotated, "model.1")
    testbed.assert_head(b"saved")


def reads_name(body, name):
    gets = [operation.get("request_range", {}) for operation in json.loads(body or b"{}").get("success", [])]
    return any(base64.b64decode(get.get("key", "")).endswith(f"/{name}".encode()) for get in gets)


@pytest.mark.parametrize("writer_target", [None, "path", "descriptor"])
def test_attribute_change_goes_to_the_replacement_of_an_open_file(testbed, writer_target):
    testbed.open_base_file(os.O_RDONLY, size=100)
    replace_on_remote_host(testbed, b"second")
    path = testbed.local / "model"
    writer = testbed.open_file(path, os.O_WRONLY | os.O_TRUNC) if writer_target else None
    target = writer.descriptor if writer_target == "descriptor" else path
    os.setxattr(target, "user.checksum", b"third")
    os.chmod(target, 0o400)
    if writer:
        writer.write(0, b"third")
        writer.close()
    testbed.assert_head(b"third" if writer else b"second")
    assert [read_attributes(host / "model") for host in (testbed.cold, testbed.local)] == [(0o400, b"third")] * 2


def test_attribute_change_through_a_reader_stays_with_the_replaced_file(testbed):
    reader, _ = testbed.open_base_file(os.O_RDONLY, size=100)
    replace_on_remote_host(testbed, b"second")
    mode = (testbed.remote / "model").stat().st_mode
    os.fchmod(reader.descriptor, 0o400)
    assert stat.S_IMODE(os.fstat(reader.descriptor).st_mode) == 0o400
    assert (testbed.cold / "model").stat().st_mode == mode


@requires_root
def test_attribute_change_does_not_reach_the_replacement_of_another_user(testbed):
    user = UserProcess(testbed, FIRST_UID)
    create_owned_file(testbed.remote / "model", b"first", 0o644, FIRST_UID)
    path = testbed.local / "model"
    descriptor = user.call(os.open, path, os.O_RDWR)
    (testbed.remote / "model").unlink()
    create_owned_file(testbed.remote / "model", b"second", 0o644, SECOND_UID)
    assert user.get_errno(os.chmod, path, 0o777) == errno.ESTALE
    assert user.get_errno(os.setxattr, path, "user.checksum", b"first") == errno.ESTALE
    user.call(os.fchmod, descriptor, 0o777)
    assert stat.S_IMODE((testbed.cold / "model").stat().st_mode) == 0o644
    with expect_errno(errno.ENODATA):
        os.getxattr(testbed.cold / "model", "user.checksum")


def test_running_program_does_not_hide_its_replacement(testbed):
    shutil.copy(shutil.which("sleep"), testbed.remote / "sleep")
    path = testbed.local / "sleep"
    instance = subprocess.Popen([path, str(TIMEOUT_SECONDS)])
    try:
        wait_until(lambda: "libc" in Path(f"/proc/{instance.pid}/maps").read_text(), "the program to start")
        (testbed.remote / "script").write_text("#!/bin/sh\necho new\n")
        (testbed.remote / "script").chmod(0o755)
        (testbed.remote / "script").rename(testbed.remote / "sleep")
        assert call_in_process(subprocess.check_output, [path, "0"]) == b"new\n"
        assert instance.poll() is None
    finally:
        instance.kill()
        instance.wait()


def test_history_commands_describe_the_replacement_of_an_open_file(testbed):
    cluster, path = testbed.cluster, testbed.local / "model"
    _, first = testbed.open_base_file(os.O_RDONLY, size=100)
    for contents in (b"second", b"third"):
        replace_on_remote_host(testbed, contents)
    assert [entry["size"] for entry in cluster.get_log(path)] == [5, 6, 100]
    assert (
        re.findall(r'"stored_bytes": *(\d+)', cluster.run("du", testbed.local.directory, "--json").stdout)[0] == "111"
    )
    cluster.run("holders", path)
    cluster.run("restore", path, "head~1")
    testbed.assert_history(first, b"second", b"third", b"second")


def test_empty_head_that_the_log_lists_can_be_restored(testbed):
    testbed.publish_file(size=100)
    (testbed.remote / "replacement").touch()
    (testbed.remote / "replacement").rename(testbed.remote / "model")
    testbed.cluster.run("restore", testbed.local / "model", "head")
    testbed.assert_head(b"")


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the kernel repeats an open only once")
def test_open_for_writing_succeeds_beside_replacements_and_readers(testbed):
    testbed.publish_file(size=100)
    error_names = []

    def open_model():
        try:
            os.close(os.open(testbed.local / "model", os.O_RDWR))
        except OSError as error:
            error_names.append(errno.errorcode[error.errno])
        time.sleep(random.uniform(0, 0.01))

    with repeat_in_background(lambda: replace_on_remote_host(testbed, b"next"), *[open_model] * 4):
        time.sleep(10)
    assert error_names == []


@pytest.mark.parametrize("change_attributes", [lambda path: path.chmod(0o600), os.utime], ids=["chmod", "utime"])
def test_attribute_change_succeeds_if_the_file_is_replaced_after_each_lookup(testbed, change_attributes):
    interceptor = use_intercepted_mount(testbed)
    testbed.publish_file(size=1)
    replacement_lock = threading.Lock()

    def replace_before_update(body, forward):
        if re.search(rb"(?i)request_?put", body):
            with replacement_lock:
                (testbed.remote / "temporary").write_bytes(b"new")
                (testbed.remote / "temporary").replace(testbed.remote / "model")
        return forward()

    with interceptor.use_rule(replace_before_update):
        change_attributes(testbed.local / "model")
    assert (testbed.local / "model").read_bytes() == b"new"


def test_chmod_succeeds_beside_local_replacements(testbed):
    testbed.publish_file(size=1)
    save = "temporary = f'{path}{os.getpid()}'; open(temporary, 'w').close(); os.replace(temporary, path)"
    for _ in range(3):
        Job(testbed).run_statements("pass").send_statements(f"for _ in range(300): {save}")
    for _ in range(300):
        (testbed.local / "model").chmod(0o644)
