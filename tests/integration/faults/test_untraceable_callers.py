"""A mount without CAP_SYS_PTRACE, as in a container with default capabilities."""

import os
import signal
import subprocess
import sys
import threading
from pathlib import Path

import pytest

from harness.cluster import format_overrides, wait_until
from support.file_model import MIB, TIMEOUT_SECONDS

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can drop a capability and change its user")

WITHOUT_PTRACE = ["setpriv", "--bounding-set=-sys_ptrace", "--inh-caps=-sys_ptrace"]
PTRACE_SCOPE_PATH = Path("/proc/sys/kernel/yama/ptrace_scope")
NOBODY_ID = 65534
# mmap() of an O_RDWR descriptor holds the process's mmap lock while it waits for the pages that are being read.
MAPPING_SCRIPT = """
import hashlib, mmap, os, sys, threading
reader, writer = os.open(sys.argv[1], os.O_RDONLY), os.open(sys.argv[1], os.O_RDWR)
thread = threading.Thread(target=hashlib.md5, args=[mmap.mmap(reader, 0, access=mmap.ACCESS_READ)])
thread.start()
while thread.is_alive():
    mmap.mmap(writer, 0, access=mmap.ACCESS_COPY).close()
    thread.join(0.05)
"""


@pytest.fixture
def directory(testbed, tmp_path):
    """The test's directory on such a mount, whose log is `tmp_path / "log"`."""
    mountpoint = tmp_path / "mountpoint"
    mountpoint.mkdir()
    overrides = format_overrides({"mount.mountpoint": mountpoint, "mount.data_directory": tmp_path / "data"})
    command = [*WITHOUT_PTRACE, testbed.cluster.binary, "mount", "--config", testbed.cluster.config_path, *overrides]
    with (tmp_path / "log").open("w") as log, subprocess.Popen(command, stderr=log) as mount:
        try:
            wait_until((mountpoint / testbed.local.directory.name).exists, "the mount")
            yield mountpoint / testbed.local.directory.name
        finally:
            mount.terminate()


def overwrite_as_other_user(connection, directory, name):
    descriptor = os.open(directory / name, os.O_WRONLY)
    os.setuid(NOBODY_ID)
    old_mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    for _ in range(4):
        threading.Thread(target=threading.Event().wait, daemon=True).start()
    signal.pthread_sigmask(signal.SIG_SETMASK, old_mask)
    os.write(descriptor, b"new")
    connection.send("written")
    connection.recv()
    os._exit(0)


def test_mount_without_ptrace_capability_tells_an_exit_from_a_kill(testbed, directory, tmp_path):
    assert "lacks CAP_SYS_PTRACE" in (tmp_path / "log").read_text()
    for name in ("exit", "SIGKILL", "SIGTERM", "SIGALRM"):
        base = testbed.publish_file(name, 3)
        child = testbed.start_process(overwrite_as_other_user, directory, name)
        child.receive_message()
        if name == "exit":
            child.connection.send("exit")
            assert child.wait_for_exit() == 0
            testbed.assert_history(base, b"new", name=name)
        else:
            os.kill(child.process.pid, signal.Signals[name])
            testbed.assert_draft(base, b"new", name)


@pytest.mark.skipif(
    not PTRACE_SCOPE_PATH.exists() or int(PTRACE_SCOPE_PATH.read_text()) == 0, reason="Yama does not restrict tracing"
)
def test_mount_under_yama_does_not_deadlock_with_a_mapping(testbed, directory, tmp_path):
    for name in "abc":
        testbed.publish_file(name, MIB)
        job = subprocess.Popen([*WITHOUT_PTRACE, sys.executable, "-c", MAPPING_SCRIPT, directory / name])
        assert job.wait(TIMEOUT_SECONDS) == 0
    assert "kernel.yama.ptrace_scope" in (tmp_path / "log").read_text()
