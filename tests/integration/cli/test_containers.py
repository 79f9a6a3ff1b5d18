"""The image under runc, with the DaemonSet's command, probe and volumes, serves jobs in other containers."""

import contextlib
import errno
import hashlib
import json
import os
import re
import shutil
import signal
import sys
import tarfile
import tempfile
from pathlib import Path

import pytest

from harness.cluster import BINARY, REPOSITORY
from harness.processes import list_child_pids, run_command, wait_until
from support.containers import (
    JOB_HOST_ID,
    Container,
    can_create_containers,
    make_bind_mount,
    make_job_spec,
    make_mount_spec,
)
from support.immutable_flag import open_covered_directory
from support.jobs import WRITE_DELTA, Job, apply_delta, publish_synced_file

pytestmark = pytest.mark.skipif(not can_create_containers(), reason="needs root, namespaces and writable cgroups")

DAEMON_SET = (REPOSITORY / "packaging/kubernetes/daemonset.yaml").read_text()
MOUNT_COMMAND, PROBE_COMMAND = map(json.loads, re.findall(r"^ +command: (.*)$", DAEMON_SET, re.MULTILINE))
WRITER_PROGRAM = f"import os; path = '/data/model'; {WRITE_DELTA}; print('written by PID', os.getpid(), flush=True)"
BLOCKED_WRITER_PROGRAM = f"{WRITER_PROGRAM}; import time; time.sleep(600)"


def get_verified_blob(layout, descriptor):
    path = layout / "blobs" / descriptor["digest"].replace(":", "/")
    assert (hashlib.sha256(path.read_bytes()).hexdigest(), path.stat().st_size) == (path.name, descriptor["size"])
    return path


@pytest.fixture(scope="session")
def image_root(tmp_path_factory):
    directory = tmp_path_factory.mktemp("image")
    run_command(sys.executable, REPOSITORY / "packaging/build_image.py", "--binary", BINARY, "--output", directory)
    with tarfile.open(next(directory.glob("*-oci.tar"))) as archive:
        archive.extractall(directory, filter="data")
    (manifest,) = json.loads((directory / "index.json").read_text())["manifests"]
    (layer,) = json.loads(get_verified_blob(directory, manifest).read_text())["layers"]
    with tarfile.open(get_verified_blob(directory, layer)) as archive:
        archive.extractall(directory / "root", filter="data")
    yield directory / "root"
    shutil.rmtree(directory)


class Node:
    """The host directories of a Kubernetes node, and its containers. The synced file `model` contains `base`."""

    def __init__(self, testbed, image_root, exit_stack):
        self._testbed, self._image_root, self._exit_stack = testbed, image_root, exit_stack
        self._directory = Path(tempfile.mkdtemp(dir=testbed.cluster.directory))
        self._directory.chmod(0o755)
        self.mountpoint = self._directory / "mnt/sparsefs"
        self.volume = self.mountpoint / (testbed.remote / "model").parent.name
        for name in ("mnt/sparsefs", "data", "config"):
            (self._directory / name).mkdir(parents=True)
        exit_stack.enter_context(open_covered_directory(self.mountpoint))
        run_command("mount", "--bind", "--make-shared", self.mountpoint.parent, self.mountpoint.parent)
        exit_stack.callback(run_command, "umount", "--lazy", self.mountpoint.parent)
        self._write_config()
        self.base = publish_synced_file(testbed)
        os.chown(testbed.remote / "model", JOB_HOST_ID, JOB_HOST_ID)

    def _write_config(self):
        sections = self._testbed.cluster.read_config()
        config = {
            "mount.data_directory": "/var/lib/sparsefs/mount-0",
            "mount.reserved_memory_size": 0,
            "cache.use_peers": False,
        }
        for section in ("meta", "store", "s3"):
            config |= {f"{section}.{key}": value for key, value in sections.get(section, {}).items()}
        for key, path in self._testbed.cluster.get_tls_files().items():
            shutil.copy(path, self._directory / "config" / key)
            config[f"tls.{key}"] = key
        lines = [f"{key} = {json.dumps(value)}\n" for key, value in config.items()]
        (self._directory / "config/mount-0.toml").write_text("".join(lines))

    def create_mount_container(self, namespaces=("mount",)):
        mounts = [
            make_bind_mount(self._directory / "config", "/etc/sparsefs", "ro"),
            make_bind_mount(self._directory / "data", "/var/lib/sparsefs"),
            make_bind_mount(self.mountpoint.parent, "/mnt", "rshared"),
        ]
        spec = make_mount_spec(self._image_root, MOUNT_COMMAND, mounts, namespaces)
        return Container(self._exit_stack, self._directory, spec)

    def start_mount(self):
        container = self.create_mount_container()
        wait_until_ready(container)
        return container

    def create_job_container(self, *command):
        return Container(self._exit_stack, self._directory, make_job_spec(self._directory, command, self.volume))

    def start_job(self):
        container = self.create_job_container("sleep", "600")
        return Job(self._testbed, prefix=container.exec_prefix).run_statements("path = '/data/model'")


def is_ready(container):
    return run_command(*container.exec_prefix, *PROBE_COMMAND, check=False).returncode == 0


def wait_until_ready(container):
    wait_until(lambda: is_ready(container) or not container.is_running(), "the readiness probe")
    assert container.is_running()


@pytest.fixture
def node(image_root, testbed):
    with contextlib.ExitStack() as exit_stack:
        yield Node(testbed, image_root, exit_stack)


def test_killed_container_leaves_a_draft_and_an_exit_commits(testbed, node):
    node.start_mount()
    writer = node.create_job_container(sys.executable, "-c", BLOCKED_WRITER_PROGRAM)
    writer.wait_for_log("written by PID 1\n")
    assert writer.stop_with_signal("KILL") == 128 + signal.SIGKILL
    testbed.assert_draft(node.base, apply_delta(node.base))

    assert node.create_job_container(sys.executable, "-c", WRITER_PROGRAM).wait_for_exit() == 0
    testbed.assert_head(apply_delta(node.base))


def test_worker_that_dies_with_its_pid_namespace_leaves_a_draft(testbed, node):
    node.start_mount()
    script = 'trap "exit 0" TERM; "$0" -c "$1" & wait'
    launcher = node.create_job_container("sh", "-c", script, sys.executable, BLOCKED_WRITER_PROGRAM)
    launcher.wait_for_log("written")
    assert launcher.stop_with_signal("TERM") == 0
    testbed.assert_draft(node.base, apply_delta(node.base))


def test_new_container_takes_over_under_a_running_job(testbed, node):
    old_container = node.start_mount()
    job = node.start_job().run_statements(WRITE_DELTA)
    new_container = node.start_mount()
    old_container.wait_for_log("waiting for SIGTERM")
    assert not is_ready(old_container)
    assert old_container.stop_with_signal("TERM") == 0
    testbed.assert_history(node.base)

    job.run_statements("os.pwrite(fd, b'new', 0); os.fsync(fd)").exit_process()
    testbed.assert_history(node.base, apply_delta(apply_delta(node.base), b"new"))
    assert new_container.stop_with_signal("TERM") == 0
    assert os.listdir(node.mountpoint) == []


def test_container_that_cannot_take_over_exits_and_the_old_one_goes_on(testbed, node):
    old_container = node.start_mount()
    job = node.start_job().run_statements(WRITE_DELTA)
    new_container = node.create_mount_container(namespaces=["mount", "pid"])
    new_container.wait_for_log("namespace differs from that of the running mount")
    assert new_container.wait_for_exit() == 1
    assert is_ready(old_container)
    job.run_statements("os.fsync(fd)").exit_process()
    testbed.assert_history(node.base, apply_delta(node.base))


def test_volume_of_a_job_works_again_after_the_mount_process_crashes(testbed, node):
    container = node.start_mount()
    job = node.start_job().run_statements(WRITE_DELTA)
    (mount_pid,) = list_child_pids(container.pid)
    os.kill(mount_pid, signal.SIGKILL)
    container.wait_for_log("resumed the connection")
    wait_until_ready(container)
    job.run_statements("os.fsync(fd)", errno.ENOTCONN)
    job.run_statements("with open(path, 'r+b') as file: file.write(b'new')").exit_process()
    testbed.assert_history(node.base, apply_delta(node.base, b"new"))
