"""A mount that reaches its limit on tasks, as under systemd's TasksMax or a pod's PID limit."""

import errno
import fcntl
import os
import select
import subprocess
import sys
from pathlib import Path

import pytest

from harness.cluster import wait_until
from support.file_model import TIMEOUT_SECONDS

HIERARCHY = Path("/sys/fs/cgroup/pids" if os.path.isdir("/sys/fs/cgroup/pids") else "/sys/fs/cgroup")
CLOSING_PROGRAM = """
import concurrent.futures, os, sys, threading
rendezvous, writers = threading.Barrier(400), concurrent.futures.ThreadPoolExecutor(4)
def save_shard(index):
    descriptor = os.open(f"{sys.argv[1]}/shard-{index}", os.O_WRONLY | os.O_CREAT)
    writers.submit(os.pwrite, descriptor, b"x" * 100, 0).result()
    rendezvous.wait()
    os.close(descriptor)
list(concurrent.futures.ThreadPoolExecutor(400).map(save_shard, range(400)))
"""
LOCKING_PROGRAM = """
import concurrent.futures, fcntl, os, sys, threading
rendezvous = threading.Barrier(100)
def take_lock(_):
    descriptor = os.open(sys.argv[1], os.O_RDONLY)
    rendezvous.wait()
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    except OSError as error:
        os.write(1, b"%d\\n" % error.errno)
    os.close(descriptor)
list(concurrent.futures.ThreadPoolExecutor(100).map(take_lock, range(100)))
"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(meta=1, stores=1, mounts=1, maintenance=0, config={"mount.io_timeout": "5s"})


@pytest.fixture
def control_group(cluster):
    group = HIERARCHY / cluster.directory.name
    try:
        group.mkdir()
    except OSError:
        pytest.skip("needs a writable control group")
    try:
        if not (group / "pids.max").exists():
            pytest.skip("needs the pids controller")
        yield group
    finally:
        cluster.kill_all()
        cluster.run_cluster_command("down")  # Ends the helper, which outlives the mount.
        wait_until(lambda: not (group / "cgroup.procs").read_text(), "the exit of the mount")
        group.rmdir()


def limit_tasks(cluster, control_group, extra_task_count):
    pid = cluster.get_running_pids()["mount-0"]
    (control_group / "cgroup.procs").write_text(str(pid))
    (control_group / "pids.max").write_text(str(len(os.listdir(f"/proc/{pid}/task")) + extra_task_count))


def wait_for_success(cluster, job):
    try:
        assert job.wait(30) == 0
    except subprocess.TimeoutExpired:
        cluster.kill_all()  # SIGKILL does not end a job that waits for the mount.
        raise


@pytest.mark.parametrize("extra_task_count, has_handover", [(30, False), (0, False), (0, True)])
def test_concurrent_closes_end_at_the_limit(cluster, control_group, extra_task_count, has_handover):
    limit_tasks(cluster, control_group, extra_task_count)
    with subprocess.Popen([sys.executable, "-c", CLOSING_PROGRAM, cluster.mounts[0]]) as job:
        wait_until(lambda: "continues with fewer" in cluster.read_node_log("mount-0"), "a refused thread")
        if has_handover:
            cluster.restart("mount-0")
        wait_for_success(cluster, job)
    cluster.run_cluster_command("restart", "--cold", "mount-0")
    assert [path.read_bytes() for path in cluster.mounts[0].iterdir()] == [b"x" * 100] * 400


def test_lock_waiters_do_not_take_the_thread_of_the_unlock(cluster, control_group):
    path = cluster.mounts[0] / "lock"
    with path.open("w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        limit_tasks(cluster, control_group, 0)
        with subprocess.Popen([sys.executable, "-c", LOCKING_PROGRAM, path], stdout=subprocess.PIPE) as job:
            select.select([job.stdout], [], [], TIMEOUT_SECONDS)
            with subprocess.Popen(["flock", "--unlock", "0"], stdin=file) as unlocker:
                wait_for_success(cluster, unlocker)
            wait_for_success(cluster, job)
            assert set(map(int, job.stdout)) == {errno.ENOLCK}


def test_first_open_with_commit_always_does_not_end_the_mount(cluster, control_group):
    cluster.run("policy", "set", cluster.mounts[0], "commit=always")
    limit_tasks(cluster, control_group, 0)
    subprocess.run(["sh", "-c", 'echo row > "$0"', cluster.mounts[0] / "log"], check=True)
    assert subprocess.run(["stat", "--file-system", cluster.mounts[0]], capture_output=True).returncode == 0


def test_new_process_takes_over_only_if_it_has_enough_tasks(cluster, control_group):
    command = ["sh", "-c", 'echo $$ > "$0" && exec "$@"', control_group / "cgroup.procs"]
    command += [cluster.binary, "cluster", "restart", "--dir", cluster.directory, "mount-0"]
    for task_limit in range(1, 200):
        wait_until(lambda: not (control_group / "cgroup.procs").read_text(), "the exit of the refused process")
        (control_group / "pids.max").write_text(str(int((control_group / "pids.current").read_text()) + task_limit))
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
        if result.returncode == 0:
            break
        assert result.returncode == 1 and "signal" not in result.stderr, result.stderr
        assert "raise the limit on tasks" in result.stderr or "cannot start the thread" in result.stderr
    assert result.returncode == 0
    with subprocess.Popen([sys.executable, "-c", CLOSING_PROGRAM, cluster.mounts[0]]) as job:
        wait_for_success(cluster, job)
