"""A mount that reaches its limit on tasks, as under systemd's TasksMax or a pod's PID limit."""

import contextlib
import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness.cluster import wait_until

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


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(meta=1, stores=1, mounts=1, maintenance=0, config={"mount.io_timeout": "5s"})


@pytest.fixture
def limit_tasks(cluster):
    """A function that lets the mount start only so many more threads."""
    group = HIERARCHY / cluster.directory.name
    try:
        group.mkdir()
    except OSError:
        pytest.skip("needs a writable control group")

    def set_limit(extra_task_count):
        if not (group / "pids.max").exists():
            pytest.skip("needs the pids controller")
        pid = cluster.get_running_pids()["mount-0"]
        (group / "cgroup.procs").write_text(str(pid))
        (group / "pids.max").write_text(str(len(os.listdir(f"/proc/{pid}/task")) + extra_task_count))

    yield set_limit
    cluster.kill_all()
    wait_until(lambda: not (group / "cgroup.procs").read_text(), "the exit of the mount")
    group.rmdir()


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="no thread is left to read the barriers' requests")
def test_concurrent_closes_end_at_the_limit(cluster, limit_tasks):
    limit_tasks(30)
    with subprocess.Popen([sys.executable, "-c", CLOSING_PROGRAM, cluster.mounts[0]]) as job:
        with contextlib.suppress(subprocess.TimeoutExpired):
            job.wait(30)
        has_ended = job.returncode is not None
        cluster.kill_all()
    assert has_ended


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the first such open starts a thread, and throws")
def test_first_open_with_commit_always_does_not_end_the_mount(cluster, limit_tasks):
    cluster.run("policy", "set", cluster.mounts[0], "commit=always")
    limit_tasks(0)
    subprocess.run(["sh", "-c", 'echo row > "$0"', cluster.mounts[0] / "log"], check=False)
    assert subprocess.run(["stat", "--file-system", cluster.mounts[0]], capture_output=True).returncode == 0
