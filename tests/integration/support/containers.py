"""Runs containers with runc."""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from harness.processes import run_command, wait_until

JOB_HOST_ID = 100000  # The user and group on the host that root in a job's container maps to.
KERNEL_MOUNTS = [
    {"destination": "/proc", "type": "proc", "source": "proc"},
    {"destination": "/dev", "type": "tmpfs", "source": "tmpfs"},
]
MOUNT_CAPABILITIES = ["CAP_SYS_ADMIN", "CAP_SYS_PTRACE", "CAP_DAC_OVERRIDE", "CAP_FOWNER", "CAP_KILL"]


def can_create_containers():
    """Does not use runc, so that a missing program or a wrong specification fails the tests and does not skip them."""
    command = ["unshare", "--map-root-user", "--mount-proc", "--pid", "--net", "--ipc", "--uts", "--fork", "true"]
    has_writable_cgroups = any(os.access(f"/sys/fs/cgroup/{name}/cgroup.procs", os.W_OK) for name in (".", "devices"))
    return os.geteuid() == 0 and has_writable_cgroups and run_command(*command, check=False).returncode == 0


def make_bind_mount(source, destination, *options):
    return {"destination": str(destination), "type": "bind", "source": str(source), "options": ["rbind", *options]}


def make_spec(root, command, mounts, namespaces):
    return {
        "ociVersion": "1.0.2",
        "root": {"path": str(root)},
        "process": {"args": command, "cwd": "/", "env": ["PATH=/usr/bin:/bin"], "user": {"uid": 0, "gid": 0}},
        "mounts": KERNEL_MOUNTS + mounts,
        "linux": {"namespaces": [{"type": name} for name in namespaces]},
    }


def make_mount_spec(image_root, command, mounts, namespaces):
    """A container of the image that can mount, and propagate its mounts to the host."""
    run_directory = {"destination": "/run", "type": "tmpfs", "source": "tmpfs"}  # Containers share `image_root`.
    spec = make_spec(image_root, command, [run_directory, *mounts], namespaces)
    spec["process"]["capabilities"] = dict.fromkeys(["bounding", "effective", "permitted"], MOUNT_CAPABILITIES)
    spec["process"]["env"] += [f"{name}={value}" for name, value in os.environ.items() if name.startswith("AWS_")]
    device = {"type": "c", "major": 10, "minor": 229}
    spec["linux"] |= {
        "rootfsPropagation": "rshared",
        "devices": [{"path": "/dev/fuse", **device}],
        "resources": {"devices": [{"allow": True, "access": "rwm", **device}]},
    }
    return spec


def make_job_spec(parent_directory, command, volume):
    """A container without capabilities in its own namespaces, with this Python, and with `volume` at /data."""
    root = tempfile.mkdtemp(dir=parent_directory)
    Path(root).chmod(0o777)
    paths = [Path(name) for name in ("/usr", "/bin", "/lib", "/lib64", sys.prefix)]
    mounts = [make_bind_mount(path.resolve(), path, "ro") for path in paths] + [make_bind_mount(volume, "/data")]
    spec = make_spec(root, command, mounts, ["mount", "pid", "user", "network", "ipc", "uts"])
    mappings = [{"containerID": 0, "hostID": JOB_HOST_ID, "size": 65536}]
    spec["linux"] |= {"uidMappings": mappings, "gidMappings": mappings}
    return spec


class Container:
    """Starts at once. `exit_stack` deletes it and prints its log."""

    def __init__(self, exit_stack, parent_directory, spec):
        bundle = Path(tempfile.mkdtemp(prefix="sparsefs-", dir=parent_directory))
        bundle.chmod(0o755)
        (bundle / "config.json").write_text(json.dumps(spec))
        self._name = bundle.name
        self._runc = ["runc", "--root", bundle / "state"]
        self._log_path = bundle / "log"
        self.exec_prefix = [*self._runc, "exec", self._name]
        command = [*self._runc, "run", "--bundle", bundle, "--pid-file", bundle / "pid", self._name]
        with self._log_path.open("w") as log:
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        exit_stack.callback(self._delete_container)
        wait_until(lambda: (bundle / "pid").exists() or not self.is_running(), "the start of the container")
        self.pid = int((bundle / "pid").read_text())

    def is_running(self):
        return self.process.poll() is None

    def read_log(self):
        return self._log_path.read_text()

    def wait_for_log(self, text):
        wait_until(lambda: text in self.read_log() or not self.is_running(), f"{text!r} in the container's log")
        assert text in self.read_log()

    def wait_for_exit(self):
        return self.process.wait(120)

    def stop_with_signal(self, signal_name):
        """Signals the main process, and returns its exit status."""
        run_command(*self._runc, "kill", self._name, signal_name)
        return self.wait_for_exit()

    def _delete_container(self):
        run_command(*self._runc, "delete", "--force", self._name, check=False)
        self.wait_for_exit()
        print(self.read_log())
