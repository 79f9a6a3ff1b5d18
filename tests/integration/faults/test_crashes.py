"""Crashes, SIGTERM and unmounts: the file stays at a whole revision, and no caller stays blocked."""

import contextlib
import errno
import itertools
import os
import signal
import subprocess
from pathlib import Path

import pytest

from harness.cluster import wait_until
from harness.disk import Disk
from harness.processes import list_child_pids
from support.file_model import (
    CHUNK_SIZE,
    FALLOC_FL_KEEP_SIZE,
    FALLOC_FL_PUNCH_HOLE,
    FILE_SIZE,
    KIB,
    MIB,
    TIMEOUT_SECONDS,
    BackgroundCall,
    Mapping,
    assert_same_bytes,
    copy_range,
    expect_errno,
    libc,
    repeat_in_background,
)
from support.interceptors import use_intercepted_mount
from support.live_mounts import call_in_process
from support.slot_writers import open_slot_file

STORE_NAMES = ["store-0", "store-1", "store-2"]
DISCONNECTED_ERRNOS = (errno.ENOTCONN, errno.ECONNABORTED, errno.EIO)
requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount and unmount")
with_each_stop_signal = pytest.mark.parametrize(
    "signal_number, with_helper",
    [(signal.SIGTERM, False), (signal.SIGKILL, False), (signal.SIGKILL, True)],
    ids=["SIGTERM", "SIGKILL to the daemon", "SIGKILL to the process group"],
)


def list_live_threads(pid):
    """Returns the stat lines of the threads of `pid` that have not exited."""
    stat_lines = []
    for path in Path(f"/proc/{pid}/task").glob("*/stat"):
        with contextlib.suppress(OSError):
            stat_lines.append(path.read_text())
    return [line for line in stat_lines if line.rpartition(")")[2].split()[0] not in "ZX"]


def stop_mount(testbed, signal_number, *, with_helper=False):
    """Signals the local daemon, and waits until all its threads have exited, and those of its helper after SIGTERM.

    Returns the helper's process ID. After SIGKILL, the helper keeps the connection until the next daemon starts.
    """
    pid = testbed.local.get_pid()
    (helper_pid,) = list_child_pids(pid)
    pids = [pid] if signal_number == signal.SIGKILL else [pid, helper_pid]
    (os.killpg if with_helper else os.kill)(pid, signal_number)
    try:
        wait_until(lambda: not any(map(list_live_threads, pids)), "the daemon and its helper to exit", timeout=60)
    except AssertionError:
        # Aborts the connection, so that a failed test leaves no unkillable thread behind.
        call_in_process(subprocess.run, ["umount", "--force", testbed.local.mountpoint])
        raise
    return helper_pid


def assert_remount_works(testbed, old_helper_pid=None):
    testbed.cluster.restart(testbed.local.name)
    if old_helper_pid:
        wait_until(lambda: not list_live_threads(old_helper_pid), "the previous helper to exit", timeout=60)
    contents = (testbed.cold / "model").read_bytes()
    file = testbed.open_file(testbed.local / "model", expected=contents)
    file.assert_contents()
    file.write_random(0, 100)
    file.close()
    testbed.assert_head(file.expected)


@pytest.mark.parametrize("killed_role", ["mount", "store"])
@pytest.mark.parametrize("step", ["some chunks stored", "tree stored", "head updated"])
def test_crash_at_each_step_of_a_flush_leaves_a_whole_revision(testbed, killed_role, step):
    interceptor = use_intercepted_mount(testbed)
    file, base = testbed.open_base_file()
    synced = file.write_random()
    file.fsync()
    file.write_random(FILE_SIZE - MIB, 20 * MIB)
    wait_until(lambda: testbed.local.get_counter("uploaded_bytes") > MIB, "the first chunks")
    is_committed = step == "head updated"
    is_storing = step == "some chunks stored"
    hold = testbed.stall_store("puts") if is_storing else interceptor.hold_commits(is_applied=is_committed)
    with contextlib.ExitStack() as stack:
        wait_for_step = stack.enter_context(hold)
        file.write_random(0, MIB)
        call = BackgroundCall(file.fsync)
        wait_for_step()
        if killed_role == "mount":
            helper_pid = stop_mount(testbed, signal.SIGKILL, with_helper=True)
        else:
            if is_storing:
                stack.pop_all()  # The restart clears the stall.
            testbed.kill_nodes(*STORE_NAMES)
            testbed.cluster.restart(*STORE_NAMES)
        if killed_role == "mount" or not is_storing:
            testbed.assert_history(base, synced, *([file.expected] if is_committed else []))
    if killed_role == "mount":
        with expect_errno(*DISCONNECTED_ERRNOS):
            call.result()
        assert_remount_works(testbed, helper_pid)
    else:
        call.result()
        testbed.assert_history(base, synced, file.expected)


@requires_root
def test_synced_revision_survives_power_loss_on_every_node(testbed, tmp_path):
    cluster = testbed.cluster
    testbed.is_cluster_reusable = False
    nodes = [node for node in cluster.list_nodes() if node["role"] in ("store", "meta")]
    cluster.down()
    disks = [call_in_process(Disk, Path(node["data_dir"]), tmp_path / node["name"]) for node in nodes]
    for disk in disks:
        testbed.exit_stack.callback(disk.unmount)
    cluster.up()
    file, base = testbed.open_base_file()
    file.write_random(1000, 9 * MIB)
    file.fsync()
    for disk in disks:
        disk.cut_power()
    cluster.run_cluster_command("down", "--force")
    for disk in disks:
        call_in_process(disk.restore_power)
    cluster.up()
    testbed.assert_history(base, file.expected)


@pytest.mark.parametrize("with_helper", [False, True], ids=["daemon", "process group"])
def test_sigterm_saves_overwrites_as_drafts_and_commits_appends(testbed, with_helper):
    testbed.use_private_mount()
    file, base = testbed.open_base_file()
    mapped_file, mapped_base = testbed.open_base_file(name="mapped")
    log_file, log_base = testbed.open_base_file(name="log")
    with Mapping(mapped_file.descriptor, FILE_SIZE) as mapping:
        mapping.store_random(mapped_file.expected, 5000, 100 * KIB)
        file.write_random()
        log_file.write_random(FILE_SIZE)
        stop_mount(testbed, signal.SIGTERM, with_helper=with_helper)
    assert os.listdir(testbed.local.mountpoint) == []
    testbed.assert_draft(base, file.expected)
    testbed.assert_draft(mapped_base, mapped_file.expected, name="mapped")
    testbed.assert_history(log_base, log_file.expected, name="log")
    assert_remount_works(testbed)


def test_sigterm_under_running_writes_saves_every_acknowledged_one_whole(testbed):
    testbed.use_private_mount({"mount.staging_size": "64MiB"})
    writers, file = open_slot_file(testbed, 4, 4 * MIB)
    with expect_errno(*DISCONNECTED_ERRNOS), writers.write_in_background(file.descriptor):
        wait_until(lambda: min(writers.get_acknowledged_counts()) >= 3, "the first writes")
        stop_mount(testbed, signal.SIGTERM)
    writers.check_revision(list(testbed.read_history())[-1], writers.get_acknowledged_counts())


def test_sigterm_lets_a_flush_in_flight_finish(testbed):
    testbed.use_private_mount()
    file, base = testbed.open_base_file()
    file.write_random()
    with testbed.stall_store("puts"):
        call = BackgroundCall(file.fsync).wait_until_blocked()
        stop_call = BackgroundCall(stop_mount, testbed, signal.SIGTERM)
    stop_call.result()
    call.result()
    testbed.assert_history(base, file.expected)


def test_sigterm_with_the_store_down_exits_and_reports_the_loss(testbed):
    testbed.use_private_mount({"mount.shutdown_timeout": "2s"})
    file, base = testbed.open_base_file()
    with testbed.inject_faults(error_rate=1) as wait_for_fault:
        file.write_random()
        calls = [BackgroundCall(file.fsync), BackgroundCall(file.read, 3 * CHUNK_SIZE, MIB)]
        wait_for_fault()
        stop_mount(testbed, signal.SIGTERM)
    for call in calls:
        with expect_errno(*DISCONNECTED_ERRNOS):
            call.result()
    assert "lost" in testbed.cluster.read_node_log(testbed.local.name)
    testbed.assert_history(base)
    assert_remount_works(testbed)


@requires_root
@pytest.mark.parametrize("writer", ["closing thread", "other thread"])
def test_lazy_unmount_commits_at_the_last_close_and_exits(testbed, writer):
    testbed.use_private_mount()
    pid = testbed.local.get_pid()
    file, base = testbed.open_base_file()
    if writer == "closing thread":
        file.write_random()
    else:
        BackgroundCall(file.write_random).result()
    call_in_process(subprocess.run, ["umount", "--lazy", testbed.local.mountpoint], check=True)
    # The write barrier cannot reach a detached mount.
    with contextlib.nullcontext() if writer == "closing thread" else expect_errno(errno.EIO):
        file.close()
    wait_until(lambda: not list_live_threads(pid), "the daemon to exit")
    (testbed.assert_history if writer == "closing thread" else testbed.assert_draft)(base, file.expected)
    assert_remount_works(testbed)


@requires_root
def test_forced_unmount_releases_callers_and_keeps_a_whole_revision(testbed):
    testbed.use_private_mount({"mount.shutdown_timeout": "2s"})
    pid = testbed.local.get_pid()
    file, base = testbed.open_base_file()
    with testbed.stall_store("puts") as wait_for_stall:
        file.write_random()
        call = BackgroundCall(file.fsync).wait_until_blocked()
        wait_for_stall()
        call_in_process(subprocess.run, ["umount", "--force", testbed.local.mountpoint], capture_output=True)
        with expect_errno(*DISCONNECTED_ERRNOS):
            call.result()
        wait_until(lambda: not list_live_threads(pid), "the daemon to exit")
    testbed.assert_history(base)
    assert_remount_works(testbed)


def store_to_mapping_forever(connection, path, offset):
    with Mapping(os.open(path, os.O_RDWR), FILE_SIZE) as mapping:
        for index in itertools.count():
            for page_offset in range(offset, MIB, 4 * KIB):
                mapping.store(page_offset, b"%c" % (index % 255 + 1))
            if offset:
                mapping.msync()
            if index == 2:
                connection.send("running")


def write_directly_forever(connection, path):
    descriptor = os.open(path, os.O_RDWR)
    for index in itertools.count():
        os.pwrite(descriptor, b"direct", index % 256 * 4 * KIB + 2 * KIB)
        if index == 20:
            connection.send("running")


@with_each_stop_signal
def test_signal_during_writeback_and_invalidation_leaves_nothing_blocked(testbed, signal_number, with_helper):
    testbed.use_private_mount()
    base = testbed.publish_file()
    path = testbed.local / "model"
    for _ in range(2):
        children = [testbed.start_process(store_to_mapping_forever, path, offset) for offset in (0, 1)]
        children += [testbed.start_process(write_directly_forever, path) for _ in range(4)]
        for child in children:
            child.receive_message()
        helper_pid = stop_mount(testbed, signal_number, with_helper=with_helper)
        for child in children:
            child.process.kill()
            child.wait_for_exit()
        assert_same_bytes((testbed.cold / "model").read_bytes()[MIB:], base[MIB:])
        assert_remount_works(testbed, helper_pid)


def fault_in_page(connection, path):
    with Mapping(os.open(path, os.O_RDWR), FILE_SIZE) as mapping:
        connection.send("mapped")
        mapping.load(2 * CHUNK_SIZE, 1)


@with_each_stop_signal
def test_signal_while_an_invalidation_waits_for_a_page_fault(testbed, signal_number, with_helper):
    """A punch makes the daemon invalidate its pages, one of which the stalled fault has locked."""
    testbed.use_private_mount({"mount.shutdown_timeout": "2s"})
    file, base = testbed.open_base_file()
    file.assert_range(0, 1)
    with testbed.stall_store("gets") as wait_for_stall:
        child = testbed.start_process(fault_in_page, file.path)
        child.receive_message()
        wait_for_stall()
        mode = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE
        call = BackgroundCall(libc.fallocate, file.descriptor, mode, 0, FILE_SIZE).wait_until_blocked()
        helper_pid = stop_mount(testbed, signal_number, with_helper=with_helper)
        wait_until(call.done, "the punch to return")
        child.wait_for_exit()
    testbed.assert_history(base)
    assert_remount_works(testbed, helper_pid)


def test_close_survives_the_death_of_the_helper_process(testbed):
    testbed.use_private_mount({"mount.staging_size": "32MiB"})
    writers, file = open_slot_file(testbed, 2, 2 * MIB)
    pid = testbed.local.get_pid()
    successful_closes = []

    def close_duplicate():
        try:
            file.close_duplicate()
            successful_closes.append(True)
        except OSError as error:
            assert error.errno == errno.EIO

    with writers.write_in_background(file.descriptor), repeat_in_background(close_duplicate):
        for _ in range(3):
            os.kill(list_child_pids(pid)[0], signal.SIGKILL)
            successful_closes.clear()
            wait_until(lambda: len(successful_closes) >= 3, "closes through a new helper process")
    file.close()
    for revision in testbed.read_history():
        counts = writers.check_revision(revision)
    assert counts == writers.get_acknowledged_counts()


def test_read_that_overlaps_a_discard_never_returns_the_base_for_its_own_write(testbed):
    testbed.use_private_mount({"cache.use_peers": False})
    file, _ = testbed.open_base_file()
    file.assert_contents()  # The base is now cached, and the cloned bytes are not.
    source, _ = testbed.open_base_file(name="source")
    copy_range(source.descriptor, file.descriptor, 64 * KIB, 0, 0)
    with testbed.stall_store("gets") as wait_for_stall:
        read = BackgroundCall(os.pread, file.descriptor, 16, 0)
        wait_for_stall()
        stop_mount(testbed, signal.SIGTERM)
        assert isinstance(read.exception(TIMEOUT_SECONDS), OSError)
