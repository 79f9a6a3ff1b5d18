"""Mounts that run with fewer privileges, or in other namespaces, than those of a cluster."""

import subprocess
import tempfile
from pathlib import Path

from harness.cluster import format_overrides, wait_until
from support.file_model import TIMEOUT_SECONDS
from support.live_mounts import call_in_process

OWN_PID_NAMESPACE = ["unshare", "--pid", "--fork", "--kill-child=SIGTERM"]


def make_capability_prefix(*dropped_names):
    names = ",".join(f"-{name}" for name in dropped_names)
    return ["setpriv", f"--bounding-set={names}", f"--inh-caps={names}"]


def make_mount_command(testbed, prefix, config=None):
    """Returns the command and its mountpoint, which every user can reach."""
    directory = Path(testbed.exit_stack.enter_context(tempfile.TemporaryDirectory(prefix="sparsefs-")))
    directory.chmod(0o755)
    mountpoint = directory / "mountpoint"
    mountpoint.mkdir()
    paths = {"mount.mountpoint": mountpoint, "mount.data_directory": directory / "data"}
    overrides = format_overrides(
        {**paths, "mount.reserved_memory_size": 0, "mount.shutdown_timeout": "2s", **(config or {})}
    )
    return [*prefix, testbed.cluster.binary, "mount", "--config", testbed.cluster.config_path, *overrides], mountpoint


def start_restricted_mount(testbed, prefix, config=None):
    """Returns the test's directory on a mount that runs under the command `prefix`, in this mount namespace."""
    command, mountpoint = make_mount_command(testbed, prefix, config)
    mount = subprocess.Popen(command)

    def stop_mount():
        call_in_process(subprocess.run, ["umount", "--force", "--lazy", mountpoint])
        mount.wait(TIMEOUT_SECONDS)

    testbed.exit_stack.callback(stop_mount)
    directory = mountpoint / testbed.local.directory.name
    wait_until(directory.exists, "the mount")
    return directory
