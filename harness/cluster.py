"""Drives a local cluster of real processes through `sparsefs cluster`."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
import unittest
import urllib.request
from pathlib import Path

from harness.minio_server import MinioServer

REPOSITORY = Path(__file__).resolve().parents[1]
BINARY = Path(os.environ.get("SPARSEFS_BINARY", REPOSITORY / "build/bin/sparsefs")).absolute()
DEFAULT_BACKEND = os.environ.get("SPARSEFS_TEST_BACKEND", "nodes")
REMOTE_PROFILE = {"latency_ms": 20, "error_rate": 0.01}
STATE_FIELD, PARENT_FIELD, THREAD_COUNT_FIELD, START_TIME_FIELD = 3, 4, 20, 22


def run_sparsefs(*arguments, check=True, timeout=300, binary=BINARY, **options):
    """Runs the binary and returns the CompletedProcess. With `check`, a failure raises with its stderr."""
    command = [str(binary), *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, errors="surrogateescape", timeout=timeout, **options)
    if check and result.returncode != 0:
        raise RuntimeError(f"{command} exited with {result.returncode}: {result.stdout}{result.stderr}")
    return result


def wait_until(condition, description="the condition", timeout=120, interval=0.05):
    """Polls `condition` and returns its first true result."""
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        assert time.monotonic() < deadline, f"timed out after {timeout} s waiting for {description}"
        time.sleep(interval)
    return result


def is_live_mount(path, binary=BINARY):
    """Tells a sparsefs mount that answers from a plain directory or a disconnected mount."""
    return run_sparsefs("stats", path, "--json", check=False, binary=binary).returncode == 0


def format_overrides(config):
    """Turns {"mount.io_timeout": "5s"} into --set arguments."""
    values = {key: value if isinstance(value, str | Path) else json.dumps(value) for key, value in config.items()}
    return [f"--set={key}={value}" for key, value in values.items()]


def read_process_fields(pid):
    """Returns the fields of proc_pid_stat(5) by number, from field 3 on; empty if there is no such process."""
    try:
        return dict(enumerate(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].decode().split(), 3))
    except (FileNotFoundError, ProcessLookupError):
        return {}


def list_child_pids(pid):
    pids = [int(name) for name in os.listdir("/proc") if name.isdigit()]
    return [candidate for candidate in pids if read_process_fields(candidate).get(PARENT_FIELD) == str(pid)]


class Cluster:
    """Nodes are named store-N, meta-N, mount-N and maintenance-0. As a context manager it starts, then cleans up.

    `config` maps dotted keys to values for every node. `directory` defaults to a new one under $TMPDIR.
    With `backend="s3"`, a private MinIO server replaces the store nodes, and using one of them skips the test.
    """

    def __init__(
        self,
        directory=None,
        *,
        stores=3,
        mounts=2,
        meta=3,
        maintenance=1,
        config=None,
        binary=BINARY,
        backend=DEFAULT_BACKEND,
    ):
        self.directory = Path(directory or tempfile.mkdtemp(prefix="sparsefs-")).absolute()
        if directory is None:
            self.directory.chmod(0o755)
        self.config_path = self.directory / "sparsefs.toml"
        self.binary = binary
        self.mounts = []
        self.minio = MinioServer() if backend == "s3" else None
        self.default_copy_count = 1 if self.minio else 3  # Without `stores` or redundancy settings.
        if self.minio:
            stores, config = 0, self.minio.create_config() | (config or {})
        counts = {"stores": stores, "mounts": mounts, "meta": meta, "maintenance": maintenance}
        self._initial_arguments = [f"--{role}={count}" for role, count in counts.items()]
        self._initial_arguments += format_overrides(config or {})

    def __enter__(self):
        try:
            self.up()
        except BaseException:
            self.print_logs()
            self.destroy()
            raise
        return self

    def __exit__(self, exception_type, exception, traceback):
        if exception_type:
            self.print_logs()
        self.destroy()

    def run(self, *arguments, **options):
        return run_sparsefs(*arguments, binary=self.binary, **options)

    def run_with_config(self, *arguments, **options):
        """Runs a subcommand such as gc or fsck against this cluster."""
        return self.run(*arguments, "--config", self.config_path, **options)

    def run_cluster_command(self, subcommand, *arguments, **options):
        if subcommand == "fault":
            self.skip_test_if_store_nodes_are_absent()
        return self.run("cluster", subcommand, "--dir", self.directory, *arguments, **options)

    def up(self, config=None):
        """Starts every node that is not running. `config` applies to the nodes that start from now on."""
        if self.minio and not self.minio.process:
            self.minio.start()
        self.run_cluster_command("up", *self._initial_arguments, *format_overrides(config or {}))
        self._initial_arguments = []
        self.mounts = [Path(node["mountpoint"]) for node in self.list_nodes("mount")]
        self.assert_mounts_live()

    def down(self):
        self.run_cluster_command("down")

    def destroy(self):
        """Kills every node, unmounts and deletes the directory."""
        self.kill_all()
        if self.minio:
            self.minio.destroy()
        if (self.directory / "cluster.json").exists():
            self.run_cluster_command("down", "--force")
        shutil.rmtree(self.directory, ignore_errors=True)

    def skip_test_if_store_nodes_are_absent(self, name_or_role="store"):
        if self.minio and str(name_or_role).startswith("store"):
            raise unittest.SkipTest("needs store nodes")

    def assert_mounts_live(self):
        for mountpoint in self.mounts:
            assert is_live_mount(mountpoint, self.binary), f"{mountpoint} is not a live mount"

    def list_nodes(self, role=None):
        """Each has name, role, pid, running, data_dir, log_file, address, metrics_address, mountpoint."""
        self.skip_test_if_store_nodes_are_absent(role)
        nodes = json.loads(self.run_cluster_command("status", "--json").stdout)["nodes"]
        return [node for node in nodes if role in (None, node["role"])]

    def get_node(self, name):
        self.skip_test_if_store_nodes_are_absent(name)
        return {node["name"]: node for node in self.list_nodes()}[name]

    def add_node(self, role, config=None):
        """Starts one more mount, store or maintenance node, with `config` for it alone, and returns the node."""
        self.skip_test_if_store_nodes_are_absent(role)
        return json.loads(self.run_cluster_command("add", role, "--json", *format_overrides(config or {})).stdout)

    def add_mount(self, config=None):
        self.mounts.append(Path(self.add_node("mount", config)["mountpoint"]))
        return self.mounts[-1]

    @contextlib.contextmanager
    def open_cold_mount(self, config=None):
        """Yields the path of a temporary mount with an empty cache."""
        node = self.add_node("mount", config)
        try:
            assert is_live_mount(node["mountpoint"], self.binary), f"{node['mountpoint']} is not a live mount"
            yield Path(node["mountpoint"])
        except BaseException:
            self.print_logs(node["name"])
            raise
        finally:
            self.run_cluster_command("remove", node["name"])

    def get_stats(self, mount=0):
        """`mount` is an index or a path."""
        return json.loads(self.run("stats", self.mounts[mount] if isinstance(mount, int) else mount, "--json").stdout)

    def get_log(self, path):
        """Returns the history of a file, newest first."""
        return json.loads(self.run("log", path, "--json").stdout)

    def get_metrics_text(self, name):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{self.get_node(name)['metrics_address']}/metrics", timeout=60) as response:
            return response.read().decode()

    def set_faults(self, node=None, **faults):
        """Replaces the faults of one store node or of all running ones: set_faults(latency_ms=20, error_rate=0.01)."""
        if self.minio and not faults:
            return
        arguments = [f"--{key.replace('_', '-')}={json.dumps(value)}" for key, value in faults.items()]
        self.run_cluster_command("fault", *(["--node", node] if node else []), *arguments)

    def get_running_pids(self):
        """Maps names to PIDs without a subprocess, whose inherited descriptors would flush this process's files."""
        path = self.directory / "processes.json"
        pids = {}
        for name, process in (json.loads(path.read_text()) if path.exists() else {}).items():
            fields = read_process_fields(process["pid"])
            is_same_process = process["start_time"].endswith(f"/{fields.get(START_TIME_FIELD)}")
            if is_same_process and (fields[STATE_FIELD] not in "ZX" or int(fields[THREAD_COUNT_FIELD]) > 1):
                pids[name] = process["pid"]
        return pids

    def get_etcd_pid(self, name):
        return wait_until(lambda: list_child_pids(self.get_running_pids()[name]), f"the etcd process of {name}")[0]

    def send_signal(self, name, signal_number, *, with_children=False):
        self.skip_test_if_store_nodes_are_absent(name)
        pids = self.get_running_pids()
        assert name in pids, f"{name} is not running"
        (os.killpg if with_children else os.kill)(pids[name], signal_number)

    def kill(self, name, signal_number=signal.SIGKILL):
        """Signals a node and waits for its exit. SIGKILL also goes to its children, such as a meta node's etcd."""
        self.send_signal(name, signal_number, with_children=signal_number == signal.SIGKILL)
        wait_until(lambda: name not in self.get_running_pids(), f"the exit of {name}", interval=0.01)

    def kill_all(self):
        """Also releases every thread that is blocked in one of the mounts."""
        for pid in self.get_running_pids().values():
            with contextlib.suppress(ProcessLookupError):
                os.killpg(pid, signal.SIGKILL)

    def pause(self, name):
        self.send_signal(name, signal.SIGSTOP, with_children=True)

    def resume(self, name):
        self.send_signal(name, signal.SIGCONT, with_children=True)

    def restart(self, *names, config=None):
        """Starts the nodes again, together, whether running or dead. `config` stays in effect for those nodes."""
        for name in names:
            self.skip_test_if_store_nodes_are_absent(name)
        self.run_cluster_command("restart", *names, *format_overrides(config or {}))

    def read_node_log(self, name):
        return (self.directory / "logs" / f"{name}.log").read_text(errors="replace")

    def format_logs(self, pattern="*", line_count=40):
        sections = []
        for path in sorted(self.directory.glob(f"logs/{pattern}.log")):
            sections += [f"--- {path.stem}", *self.read_node_log(path.stem).splitlines()[-line_count:]]
        return "\n".join(sections)

    def print_logs(self, pattern="*"):
        print(self.format_logs(pattern))


def verify_delta_cycle(writer_directory, reader_directory, name="checkpoint"):
    """Publishes a small file, edits it in place, and compares every byte through the other mount."""
    expected = bytearray(os.urandom(6 << 20))
    (writer_directory / name).write_bytes(expected)
    with open(writer_directory / name, "r+b", buffering=0) as file:
        for offset in (1, (3 << 20) + 17):
            expected[offset : offset + (1 << 20)] = delta = os.urandom(1 << 20)
            assert os.pwrite(file.fileno(), delta, offset) == len(delta)
        os.fsync(file.fileno())
    is_equal = (reader_directory / name).read_bytes() == expected
    assert is_equal, f"{reader_directory / name} differs from what was written"
    return bytes(expected)
