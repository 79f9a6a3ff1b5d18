"""`mount --reload` leaves one process on the mountpoint, whatever its caller's terminal and descriptors are."""

import contextlib
import fcntl
import os
import pty
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import BINARY, is_live_mount, wait_until
from support.file_model import TIMEOUT_SECONDS
from support.jobs import WRITE_DELTA, Job, apply_delta
from support.live_mounts import call_in_process


@pytest.fixture
def reload_command(testbed):
    testbed.use_private_mount()
    with open(f"/proc/{testbed.local.get_pid()}/cmdline") as command_line:
        return [str(BINARY), *command_line.read().split("\0")[1:-1], "--reload"]


@pytest.fixture
def service_manager(testbed, reload_command):
    """Yields the environment in which a new process reports its ID, and stops that process afterwards."""
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind("")
        yield {**os.environ, "NOTIFY_SOCKET": "@" + manager.getsockname()[1:].decode()}
        with contextlib.suppress(BlockingIOError, ValueError):
            pid = int(manager.recv(100, socket.MSG_DONTWAIT).removeprefix(b"MAINPID="))
            testbed.cluster.terminate_untracked_process(pid)


def run_on_terminal(command, environment):
    """Does what `ssh -t` does, and returns the exit status."""
    pid, terminal = pty.fork()
    if pid == 0:
        signal.signal(signal.SIGHUP, signal.SIG_DFL)
        os.execve(command[0], command, environment)
    status = os.waitpid(pid, 0)[1]
    os.close(terminal)
    return os.waitstatus_to_exitcode(status)


def test_reloaded_mount_outlives_the_terminal(testbed, reload_command, service_manager):
    base = testbed.publish_file()
    job = Job(testbed).run_statements(WRITE_DELTA)
    assert call_in_process(run_on_terminal, reload_command, service_manager) == 0
    wait_until(lambda: testbed.local.name not in testbed.cluster.get_running_pids(), "the old process to exit")
    job.run_statements("os.fsync(fd); os.close(fd)")
    testbed.assert_history(base, apply_delta(base))


@pytest.mark.parametrize("mode", ["--reload", "--take-over"])
def test_process_that_would_log_to_its_own_mount_is_refused(testbed, reload_command, mode):
    command = ["sh", "-c", 'exec "$@" 2>>"$0"', testbed.local / "upgrade.log", *reload_command[:-1], mode]
    with subprocess.Popen(command) as process:
        try:
            assert process.wait(TIMEOUT_SECONDS) == 1
        except subprocess.TimeoutExpired:
            subprocess.run(["umount", "--force", "--no-canonicalize", testbed.local.mountpoint])  # No signal ends it.
            raise
    assert testbed.local.name in testbed.cluster.get_running_pids()
    assert "would deadlock the mount" in (testbed.local / "upgrade.log").read_text()


def test_reload_with_another_data_directory_stacks_no_mount(testbed, reload_command, service_manager, tmp_path):
    settings = [f"mount.data_directory={tmp_path}/data", "metrics.listen_address=", "cache.use_peers=false"]
    command = [*reload_command, *(f"--set={setting}" for setting in settings)]
    with (tmp_path / "log").open("w") as log:
        result = subprocess.run(command, env=service_manager, stderr=log)
    if result.returncode == 0:
        subprocess.run(["umount", testbed.local.mountpoint], check=True)
    assert (result.returncode, "needs a cold restart" in (tmp_path / "log").read_text()) == (1, True)
    assert is_live_mount(testbed.local.mountpoint)


def test_restart_waits_for_a_live_mount_that_does_not_listen_yet(start_cluster, monkeypatch):
    """A process that has just taken over serves jobs beside the closed socket of its predecessor."""
    cluster = start_cluster(meta=1, stores=1, mounts=1, maintenance=0)
    monkeypatch.chdir(cluster.get_node("mount-0")["data_dir"])  # The absolute path may be too long for a socket.
    os.rename("handover.socket", "listening.socket")
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as closed_socket:
        closed_socket.bind("handover.socket")
    command = [cluster.binary, "cluster", "restart", "--dir", cluster.directory, "mount-0"]
    with (cluster.mounts[0] / "file").open("w+b", buffering=0) as file:
        file.write(b"unsynced")
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as restart:
            is_waiting = any("waiting until mount-0 accepts" in line for line in restart.stderr)
            os.rename("listening.socket", "handover.socket")
        assert os.pread(file.fileno(), 8, 0) == b"unsynced"
    assert (is_waiting, restart.returncode) == (True, 0)


def test_overlapping_restarts_hand_the_mount_over_in_turn(start_cluster):
    cluster = start_cluster(meta=1, stores=1, mounts=1, maintenance=0)
    with (cluster.mounts[0] / "file").open("w+b", buffering=0) as file:
        file.write(b"unsynced")
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(cluster.restart, ["mount-0"] * 20))
        assert os.pread(file.fileno(), 8, 0) == b"unsynced"
    assert cluster.read_node_log("mount-0").count("took over the mount") == 20


def test_queued_restart_starts_no_mount_after_down(start_cluster):
    cluster = start_cluster(meta=1, stores=1, mounts=1, maintenance=0, config={"meta.connect_timeout": "8s"})
    command = [cluster.binary, "cluster", "restart", "--dir", cluster.directory, "mount-0"]
    with (cluster.directory / "mount-0.handover.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as restart:
            try:
                assert any("waiting for another restart" in line for line in restart.stderr)
                cluster.down()
                log = cluster.read_node_log("mount-0")
            finally:
                lock.close()
            assert "was stopped while this restart waited" in restart.stderr.read()
    assert (restart.returncode, cluster.read_node_log("mount-0")) == (1, log)


def test_restart_starts_etcd_before_it_waits_for_a_mount(start_cluster):
    cluster = start_cluster(meta=1, stores=1, mounts=1, maintenance=0, config={"meta.connect_timeout": "600s"})
    cluster.kill("mount-0")
    cluster.kill("meta-0")
    assert cluster.run_cluster_command("restart", "mount-0", "--timeout=3s", check=False).returncode != 0
    assert "mount-0" in cluster.get_running_pids()
    cluster.restart("meta-0", "mount-0")
    assert is_live_mount(cluster.mounts[0])
