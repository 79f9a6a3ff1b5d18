"""After a crash and a restart, a mount works wherever it was reachable, and what was open gives errors."""

import base64
import errno
import json
import os
import re
import subprocess
import threading

import pytest

from harness.processes import STATE_FIELD, list_child_pids, read_process_fields, wait_until
from support.file_model import TIMEOUT_SECONDS, assert_same_bytes, expect_errno
from support.interceptors import use_intercepted_mount
from support.jobs import WRITE_DELTA, Job, apply_delta
from support.live_mounts import call_in_process

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount and unmount")
detaches_mount = pytest.mark.xfail(strict=True, raises=AssertionError, reason="an open file gets a new node ID")


@pytest.fixture(autouse=True)
def use_private_mount(testbed):
    testbed.use_private_mount()


@requires_root
def test_bind_mounts_work_again_after_a_crash(testbed, tmp_path):
    (testbed.remote / "inner").mkdir()
    container = Job(testbed, prefix=["unshare", "--mount"])
    container.run_statements(f"subprocess.check_call(['mount', '--bind', os.path.dirname(path), {str(tmp_path)!r}])")
    container.run_statements(f"path = {str(tmp_path / 'model')!r}; os.chdir({str(tmp_path / 'inner')!r})")
    for index in range(2):
        testbed.cluster.restart(testbed.local.name)  # A handover.
        testbed.cluster.kill(testbed.local.name)
        container.run_statements("open(path)", errno.ENOTCONN)
        testbed.cluster.restart(testbed.local.name)
        container.run_statements(f"with open(path, 'a') as file: file.write('{index}')")
        container.run_statements(f"os.mkdir('{index}'); result = len(os.listdir())", index + 1)
    testbed.assert_head(b"01")
    assert (testbed.local / "model").read_bytes() == b"01"


def start_job_with_nested_mount(testbed, tmp_path):
    for name in ("data/out", "outputs"):
        (testbed.remote / name).mkdir(parents=True)
    container = Job(testbed, prefix=["unshare", "--mount"])
    for source, target in (("data", tmp_path), ("outputs", tmp_path / "out")):
        container.run_statements(f"subprocess.check_call(['mount', '--bind', '{testbed.local / source}', '{target}'])")
    container.run_statements(f"path = '{tmp_path}/out/model'; os.stat('{tmp_path}'); os.stat('{tmp_path}/out')")
    return container


def is_lookup_of_nested_mount(body):
    return b"/out" in b"".join(map(base64.b64decode, re.findall(rb'"key": "(.*?)"', body)))


@requires_root
def test_nested_mount_survives_a_lookup_that_times_out(testbed, tmp_path):
    interceptor = use_intercepted_mount(testbed, {"mount.io_timeout": "3s"})
    container = start_job_with_nested_mount(testbed, tmp_path)
    released_event = threading.Event()

    def hold_lookup(body, forward):
        if is_lookup_of_nested_mount(body):
            released_event.wait(TIMEOUT_SECONDS)
        return forward()

    with interceptor.use_rule(hold_lookup):
        container.send_statements("open(path, 'w')")
        error_number = json.loads(container.process.stdout.readline())
        released_event.set()
    assert error_number == errno.ENOMEM, "Linux 6.12 detaches the mount after EIO"
    container.run_statements("with open(path, 'w') as file: file.write('saved')")
    assert [os.listdir(testbed.remote / name) for name in ("outputs", "data/out")] == [["model"], []]


@requires_root
@pytest.mark.parametrize("is_lookup_running", [False, True])
def test_nested_mount_survives_a_lookup_during_a_crash(testbed, tmp_path, is_lookup_running):
    interceptor = use_intercepted_mount(testbed)
    container = start_job_with_nested_mount(testbed, tmp_path)
    if is_lookup_running:
        held_event, released_event = threading.Event(), threading.Event()

        def hold_lookup(body, forward):
            if is_lookup_of_nested_mount(body):
                held_event.set()
                released_event.wait(TIMEOUT_SECONDS)
            return forward()

        with interceptor.use_rule(hold_lookup):
            container.send_statements("open(path, 'w')")
            assert held_event.wait(TIMEOUT_SECONDS)
            testbed.cluster.kill(testbed.local.name)
        released_event.set()
        assert json.loads(container.process.stdout.readline()) in (errno.ENOTCONN, errno.ENOMEM)
    else:
        testbed.cluster.kill(testbed.local.name)
        container.run_statements("open(path, 'w')", errno.ENOTCONN)
    testbed.cluster.restart(testbed.local.name)
    container.run_statements("with open(path, 'w') as file: file.write('saved')")
    assert [os.listdir(testbed.remote / name) for name in ("outputs", "data/out")] == [["model"], []]


@requires_root
@pytest.mark.parametrize("is_open", [False, pytest.param(True, marks=detaches_mount)])
def test_mount_on_a_file_survives_a_crash(testbed, tmp_path, is_open):
    base = testbed.publish_file()
    (tmp_path / "state").touch()
    container = Job(testbed, prefix=["unshare", "--mount"])
    if is_open:
        container.run_statements("reader = open(path)")
    container.run_statements(f"subprocess.check_call(['mount', '--bind', '{tmp_path}/state', path])")
    for _ in range(2):
        testbed.cluster.restart(testbed.local.name)  # A handover.
        testbed.cluster.kill(testbed.local.name)
        testbed.cluster.restart(testbed.local.name)
    assert_same_bytes((testbed.local / "model").read_bytes(), base, "a read outside the container")
    container.run_statements("with open(path, 'w') as file: file.write('saved')")
    testbed.assert_head(base)
    assert (tmp_path / "state").read_text() == "saved"


@requires_root
def test_bind_mount_of_a_file_has_the_current_head_after_a_crash(testbed, tmp_path):
    (testbed.remote / "model").write_text("old")
    (tmp_path / "model").touch()
    container = Job(testbed, prefix=["unshare", "--mount"])
    container.run_statements(f"subprocess.check_call(['mount', '--bind', path, '{tmp_path}/model'])")
    read_file = f"with open('{tmp_path}/model') as file: result = file.read()"
    container.run_statements(read_file, "old")
    testbed.cluster.restart(testbed.local.name)  # A handover, which waits for the RELEASE.
    testbed.cluster.kill(testbed.local.name)
    (testbed.remote / "model").write_text("new and longer")
    testbed.cluster.restart(testbed.local.name)
    container.run_statements(read_file, "new and longer")
    testbed.cluster.kill(testbed.local.name)
    (testbed.remote / "model").unlink()
    testbed.cluster.restart(testbed.local.name)
    container.run_statements(f"os.stat('{tmp_path}/model')", errno.ENOTCONN)


@requires_root
@pytest.mark.parametrize(("has_crash", "name"), [(False, "model"), (True, "model"), (True, "run \\1/model\n")])
def test_bind_mount_of_a_file_commits_to_its_replacement(testbed, tmp_path, has_crash, name):
    (testbed.remote / name).parent.mkdir(exist_ok=True)
    for created_name in (name, "temporary"):
        (testbed.remote / created_name).write_text("old")
    (tmp_path / "model").touch()
    container = Job(testbed, name, prefix=["unshare", "--mount"])
    container.run_statements(f"subprocess.check_call(['mount', '--bind', path, '{tmp_path}/model'])")
    if has_crash:
        testbed.cluster.kill(testbed.local.name)
        testbed.cluster.restart(testbed.local.name)
    container.run_statements(f"fd = os.open('{tmp_path}/model', os.O_WRONLY); os.write(fd, b'new')")
    (testbed.remote / "temporary").replace(testbed.remote / name)
    container.run_statements("os.fsync(fd)")
    assert (testbed.cold / name).read_bytes() == b"new"


@requires_root
def test_bind_mount_of_a_file_in_a_moved_directory_commits_to_its_replacement(testbed, tmp_path):
    (testbed.remote / "run").mkdir()
    for name in ("run/model", "temporary"):
        (testbed.remote / name).write_text("old")
    (tmp_path / "model").touch()
    container = Job(testbed, "run/model", prefix=["unshare", "--mount"])
    container.run_statements(f"subprocess.check_call(['mount', '--bind', path, '{tmp_path}/model'])")
    (testbed.remote / "run").rename(testbed.remote / "moved")
    testbed.cluster.kill(testbed.local.name)
    testbed.cluster.restart(testbed.local.name)
    container.run_statements(f"fd = os.open('{tmp_path}/model', os.O_WRONLY); os.write(fd, b'new')")
    (testbed.remote / "temporary").replace(testbed.remote / "moved/model")
    container.run_statements("os.fsync(fd)")
    testbed.assert_head(b"new", "moved/model")


@requires_root
@pytest.mark.parametrize("name", ["best", "n" * 255], ids=["short", "long"])
def test_bind_mount_of_a_file_keeps_its_new_name_over_crashes(testbed, tmp_path, name):
    for created_name in ("model", "temporary"):
        (testbed.remote / created_name).write_text("old")
    (tmp_path / "model").touch()
    container = Job(testbed, prefix=["unshare", "--mount"])
    container.run_statements(f"subprocess.check_call(['mount', '--bind', path, '{tmp_path}/model'])")
    (testbed.local / "model").rename(testbed.local / name)
    (testbed.remote / "model").write_text("other")
    for _ in range(2):
        testbed.cluster.restart(testbed.local.name)  # A handover.
        testbed.cluster.kill(testbed.local.name)
        testbed.cluster.restart(testbed.local.name)
    container.run_statements(f"fd = os.open('{tmp_path}/model', os.O_WRONLY); os.write(fd, b'new')")
    (testbed.remote / "temporary").replace(testbed.remote / name)
    container.run_statements("os.fsync(fd)")
    testbed.assert_head(b"new", name)
    testbed.assert_head(b"other")


def test_handles_from_before_a_crash_give_errors(testbed):
    base = testbed.publish_file()
    job = Job(testbed).run_statements(f"{WRITE_DELTA}; directory = os.open(os.path.dirname(path), os.O_RDONLY)")
    job.run_statements("mapping = mmap.mmap(fd, 0); mapping[0] = 1; reader = os.open(path, 0); os.read(reader, 9)")
    testbed.cluster.kill(testbed.local.name)
    testbed.cluster.restart(testbed.local.name)
    job.run_statements("new_fd = os.open(path, os.O_RDWR); os.pwrite(new_fd, b'new', 0)")
    for call in (
        "os.pread(fd, 1, 0)",
        "os.pread(reader, 1, 0)",
        "os.pwrite(fd, b'old', 0)",
        "os.ftruncate(fd, 0)",
        "ctypes.CDLL(None, use_errno=True).copy_file_range(new_fd, None, fd, None, 9, 0); result = ctypes.get_errno()",
        "fcntl.flock(fd, fcntl.LOCK_EX)",
        "mapping.flush()",
        "os.listdir(directory)",
        "os.close(fd)",
    ):
        job.send_statements(call)
        # The kernel reports the failed writeback of the mapping as EIO.
        assert json.loads(job.process.stdout.readline()) in (errno.ENOTCONN, errno.EIO), call
    job.run_statements("os.close(new_fd)").exit_process()
    assert_same_bytes((testbed.local / "model").read_bytes(), apply_delta(base, b"new"), "a new open")
    testbed.assert_history(base, apply_delta(base, b"new"))


def test_killed_caller_ends_while_the_mount_is_down(testbed):
    base = testbed.publish_file()
    job = Job(testbed).run_statements(f"{WRITE_DELTA}; mapping = mmap.mmap(fd, 0); mapping[0] = 1")
    testbed.cluster.kill(testbed.local.name)
    with expect_errno(errno.ENOTCONN):
        os.statvfs(testbed.local.mountpoint)
    job.kill_process()
    testbed.assert_history(base)


@requires_root
def test_unmount_ends_the_helper_of_a_crashed_mount(testbed):
    (helper_pid,) = list_child_pids(testbed.local.get_pid())
    testbed.cluster.kill(testbed.local.name)
    call_in_process(subprocess.run, ["umount", testbed.local.mountpoint], check=True)
    wait_until(lambda: read_process_fields(helper_pid).get(STATE_FIELD, "Z") == "Z", "the helper to exit")


def test_crashed_mount_is_replaced_if_its_options_have_changed(testbed):
    base = testbed.publish_file()
    testbed.cluster.kill(testbed.local.name)
    testbed.cluster.restart(testbed.local.name, config={"mount.read_only": True})
    assert_same_bytes((testbed.local / "model").read_bytes(), base, "a new open")
    with expect_errno(errno.EROFS):
        (testbed.local / "model").unlink()


@pytest.mark.parametrize("remover", ["local", "remote"])
def test_removed_working_directory_has_attributes_after_a_crash(testbed, remover):
    job = Job(testbed, "run").run_statements("os.mkdir(path); os.chmod(path, 0o751); os.chdir(path)")
    job.run_statements("before = os.stat('.')")
    (getattr(testbed, remover) / "run").rmdir()
    for _ in range(2):
        testbed.cluster.kill(testbed.local.name)
        testbed.cluster.restart(testbed.local.name)
        job.run_statements("now = os.stat('.'); result = [now.st_mode & 0o7777, now.st_nlink]", [0o751, 0])
        job.run_statements("result = (now.st_ino, now.st_mtime) == (before.st_ino, before.st_mtime)", True)
        job.run_statements("open('model', 'w')", errno.ENOENT)
    job.run_statements("os.chdir('..'); os.mkdir('run')")


def test_descriptor_from_before_a_crash_reads_no_later_revision(testbed):
    """It would share the page cache of new opens if its file kept its node ID."""
    (testbed.remote / "model").write_bytes(b"old" * 4096)
    job = Job(testbed).run_statements("import contextlib; fd = os.open(path, os.O_RDONLY); os.pread(fd, 3, 0)")
    testbed.cluster.kill(testbed.local.name)
    (testbed.remote / "model").write_bytes(b"new" * 4096)
    testbed.cluster.restart(testbed.local.name)
    assert (testbed.local / "model").read_bytes() == b"new" * 4096
    job.run_statements("with contextlib.suppress(OSError): result = os.pread(fd, 3, 0) == b'new' or None")
