"""The start, the handover and the crash of a mount, when something else goes wrong at the same time."""

import contextlib
import ctypes
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest

from harness.cluster import format_overrides, wait_until
from harness.processes import list_child_pids, run_command
from support.file_model import KERNEL_VERSION, MIB, TIMEOUT_SECONDS
from support.immutable_flag import clear_inode_flags, open_covered_directory

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
HOLDER_PROGRAM = """
import os, sys
descriptors = [os.open(path, int(sys.argv[1])) for path in sys.argv[2:]]
if int(sys.argv[1]):
    os.write(descriptors[0], b"unsynced")
print(flush=True)
sys.stdin.readline()
"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(meta=1, stores=1, mounts=1, maintenance=0)


@contextlib.contextmanager
def start_process(*command, **options):
    with subprocess.Popen(list(map(str, command)), **options) as process:
        try:
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def hold_files(flags, *paths):
    command = [sys.executable, "-c", HOLDER_PROGRAM, flags, *paths]
    with start_process(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        holder.stdout.readline()
        yield holder


def start_handover(cluster):
    return start_process(cluster.binary, "cluster", "restart", "--dir", cluster.directory, "mount-0")


def wait_for_new_process(handover):
    return wait_until(lambda: list_child_pids(handover.pid), "the new process", interval=0.001)[0]


def has_exited(process, timeout_seconds):
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(timeout_seconds)
    return process.returncode is not None


@contextlib.contextmanager
def stall_handover(cluster):
    """Yields once a handover has waited so long for an upload that it holds each request for seconds."""
    cluster.run_cluster_command("fault", "--stall-puts")
    with hold_files(os.O_WRONLY | os.O_CREAT, cluster.mounts[0] / "model"), start_handover(cluster) as handover:
        try:
            wait_for_new_process(handover)
            time.sleep(16)
            yield
        finally:
            cluster.set_faults()
            handover.wait(TIMEOUT_SECONDS)


def test_health_probe_passes_during_a_slow_handover(cluster):
    with stall_handover(cluster), start_process(cluster.binary, "stats", cluster.mounts[0]) as probe:
        assert has_exited(probe, 10), "the probe exceeded the timeout of the DaemonSet's"


def test_killed_reader_ends_during_a_slow_handover(cluster):
    paths = [cluster.mounts[0] / f"shard-{index}" for index in range(10)]
    for path in paths:
        path.touch()
    with hold_files(os.O_RDONLY, *paths) as reader, stall_handover(cluster):
        reader.kill()
        assert has_exited(reader, 10)


@needs_root
def test_bind_mount_survives_a_crash_just_after_a_handover(cluster, tmp_path):
    run_command("mount", "--bind", cluster.mounts[0], tmp_path)
    try:
        with start_handover(cluster) as handover:
            pid = wait_for_new_process(handover)
            wait_until(lambda: "took over the mount" in cluster.read_node_log("mount-0"), interval=0.0002)
            os.kill(pid, signal.SIGKILL)
            handover.wait(TIMEOUT_SECONDS)
        wait_until(lambda: "mount-0" not in cluster.get_running_pids(), "the exit of both processes")
        cluster.restart("mount-0")
        assert run_command("ls", tmp_path, check=False).returncode == 0
    finally:
        run_command("umount", "--lazy", "--no-canonicalize", tmp_path)


def test_cluster_tracks_the_mount_of_an_interrupted_restart(cluster):
    cluster.run_cluster_command("fault", "--stall-puts")
    with hold_files(os.O_WRONLY | os.O_CREAT, cluster.mounts[0] / "model"):
        with start_handover(cluster) as handover:
            pid = wait_for_new_process(handover)
            wait_until(lambda: os.getsid(pid) == pid, "the start of the new process")
        try:
            cluster.set_faults()
            wait_until(lambda: cluster.read_node_log("mount-0").count("mount is ready") == 2, "the handover")
            wait_until(lambda: cluster.get_node("mount-0")["pid"] == pid, "the new PID, after the old process exits")
        finally:
            cluster.terminate_untracked_process(pid)


def test_crashed_mount_starts_although_its_keeper_address_is_taken(cluster):
    address = f"\0sparsefs-keeper-{cluster.mounts[0].stat().st_dev}"
    with contextlib.ExitStack() as stack:
        listener, client = (stack.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)) for _ in range(2))
        listener.bind(address)
        listener.listen(0)
        client.connect(address)
        cluster.kill("mount-0")
        with start_handover(cluster) as restart:
            is_started = has_exited(restart, 20)
            stack.close()
            restart.wait(TIMEOUT_SECONDS)
    assert is_started
    assert "resumed the connection" in cluster.read_node_log("mount-0")


@pytest.mark.parametrize("create_entry, remove_entry", [(Path.touch, Path.unlink), (Path.mkdir, Path.rmdir)])
def test_mount_does_not_hide_what_a_job_saved_before_it(cluster, create_entry, remove_entry):
    cluster.kill("mount-0", signal.SIGTERM)
    create_entry(cluster.mounts[0] / "model")
    result = cluster.run_cluster_command("restart", "mount-0", check=False)
    assert result.returncode != 0 and 'the mount would hide "model"' in result.stderr
    remove_entry(cluster.mounts[0] / "model")
    cluster.restart("mount-0")


@needs_root
@pytest.mark.parametrize(
    "is_immutable",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="the covered directory stays writable"))],
)
def test_job_in_the_covered_directory_does_not_save_to_the_local_disk(cluster, tmp_path, is_immutable):
    mountpoint = tmp_path / "mountpoint"
    mountpoint.mkdir()
    command = [cluster.binary, "mount", "--config", cluster.config_path, mountpoint]
    command += format_overrides({"mount.data_directory": tmp_path / "data", "cache.use_peers": False})
    with open_covered_directory(mountpoint) as directory:
        if not clear_inode_flags(directory):
            pytest.skip("needs the immutable flag")
        with subprocess.Popen(command + ["--immutable-mountpoint"] * is_immutable) as mount:
            try:
                wait_until(mountpoint.is_mount, "the mount")
                with pytest.raises(PermissionError):
                    os.mkdir("checkpoints", dir_fd=directory)
            finally:
                mount.terminate()


ROOTLESS_CRASH_PROGRAM = """
import os, subprocess, sys, time
binary, directory, mountpoint = sys.argv[1:4]
mount = subprocess.Popen([binary, "mount", "--config", f"{directory}/sparsefs.toml", *sys.argv[4:], mountpoint])
while not os.path.exists(f"{mountpoint}/model"):
    time.sleep(0.1)
print(os.minor(os.stat(mountpoint).st_dev), flush=True)
input()
callers = []
path = f"{mountpoint}/model"
for command in (["head", "-c1", path], ["dd", "if=/dev/zero", f"of={path}", "bs=1", "count=1", "conv=notrunc"]):
    callers.append(subprocess.Popen(command, stdout=subprocess.DEVNULL))
    time.sleep(3)
mount.kill()
for process in (mount, *callers):
    process.wait()
subprocess.run(["umount", mountpoint])
"""


def leave_guest_chroot():
    """The kernel creates no user namespace in a chroot, so this moves the guest's root directory onto /."""
    os.setns(os.open("/proc/1/ns/mnt", os.O_RDONLY), os.CLONE_NEWNS)
    os.unshare(os.CLONE_NEWNS)
    os.chdir("/host")
    ms_move = 8192
    assert ctypes.CDLL(None).mount(b".", b"/", None, ms_move, None) == 0
    os.chroot(".")


@pytest.mark.skipif("SPARSEFS_TEST_GUEST" not in os.environ or KERNEL_VERSION >= (6, 9), reason="needs an old guest")
def test_crash_of_a_mount_in_a_user_namespace_releases_its_callers(cluster, tmp_path):
    (cluster.mounts[0] / "model").write_bytes(os.urandom(MIB))
    for name in ("mountpoint", "connections"):
        (tmp_path / name).mkdir()
    settings = format_overrides({"mount.data_directory": tmp_path / "data", "cache.use_peers": False})
    command = ["unshare", "--user", "--map-root-user", "--mount", sys.executable, "-c", ROOTLESS_CRASH_PROGRAM]
    command += [cluster.binary, cluster.directory, tmp_path / "mountpoint", *settings]
    with start_process(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, preexec_fn=leave_guest_chroot) as job:
        connection_number = int(job.stdout.readline())
        cluster.run_cluster_command("fault", "--stall-gets")
        os.write(job.stdin.fileno(), b"\n")
        have_ended = has_exited(job, 40)
        if not have_ended:
            run_command("mount", "-t", "fusectl", "fusectl", tmp_path / "connections")
            (tmp_path / f"connections/{connection_number}/abort").write_text("1")
            run_command("umount", tmp_path / "connections")
    assert have_ended


@pytest.mark.skipif("SPARSEFS_TEST_GUEST" not in os.environ, reason="blocks threads in the kernel, so it needs a guest")
@pytest.mark.parametrize(
    "has_restart",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="no process is left to abort"))],
)
def test_kill_of_a_mount_and_its_helper_releases_its_callers(cluster, has_restart):
    path = cluster.mounts[0] / "model"
    path.write_bytes(os.urandom(MIB))
    cluster.restart("mount-0", is_cold=True)
    cluster.run_cluster_command("fault", "--stall-gets")
    pid = cluster.get_running_pids()["mount-0"]
    callers = []
    # The punch makes the daemon invalidate a page that the stalled read has locked.
    for command in (["head", "-c1", path], ["fallocate", "--punch-hole", "--length=4096", path]):
        callers.append(subprocess.Popen(command, stdout=subprocess.DEVNULL))
        time.sleep(3)
    (helper_pid,) = list_child_pids(pid)
    os.kill(helper_pid, signal.SIGSTOP)
    for killed_pid in (pid, helper_pid):
        os.kill(killed_pid, signal.SIGKILL)
    cluster.set_faults()
    if has_restart:
        cluster.restart("mount-0")
        assert "aborting the connection" in cluster.read_node_log("mount-0")
    have_ended = all(has_exited(caller, 10) for caller in callers)
    cluster.restart("mount-0")
    assert have_ended and len(path.read_bytes()) == MIB
