"""A blocked lock call behind hosts that have died, with no maintenance node."""

import contextlib
import fcntl
import os
import subprocess

import pytest

from harness.processes import wait_until

DEAD_HOST_SECONDS = 30
DEAD_WAITER_COUNT = 5


def is_blocked_in_flock(process):
    flock_number = {"x86_64": "73", "aarch64": "32"}[os.uname().machine]
    with open(f"/proc/{process.pid}/syscall") as file:
        return file.read().split()[0] == flock_number


def test_waiter_behind_dead_hosts_gets_the_lock_within_30_seconds(start_cluster):
    cluster = start_cluster(stores=1, meta=1, mounts=DEAD_WAITER_COUNT + 2, maintenance=0)
    holder = os.open(cluster.mounts[0] / "lock", os.O_RDONLY | os.O_CREAT)
    waiters = []
    try:
        fcntl.flock(holder, fcntl.LOCK_EX)
        for mountpoint in cluster.mounts[1:]:
            waiters.append(subprocess.Popen(["flock", mountpoint / "lock", "true"]))
            wait_until(lambda: is_blocked_in_flock(waiters[-1]), "the call to block")
            with pytest.raises(subprocess.TimeoutExpired):
                waiters[-1].wait(0.3)
        for index in reversed(range(DEAD_WAITER_COUNT + 1)):
            cluster.kill(f"mount-{index}")
        assert waiters[-1].wait(DEAD_HOST_SECONDS) == 0
    finally:
        for waiter in waiters:
            waiter.kill()
            waiter.wait()
        with contextlib.suppress(OSError):
            os.close(holder)
