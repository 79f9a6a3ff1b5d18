"""Drives a local cluster of real processes through `sparsefs cluster`."""

import contextlib
import json
import os
import re
import shutil
import signal
import tempfile
import tomllib
import unittest
from collections.abc import Iterator, Mapping
from pathlib import Path
from subprocess import CompletedProcess
from typing import Any, Self

from harness.minio_server import MinioServer
from harness.processes import (
    START_TIME_FIELD,
    fetch_text,
    is_process_running,
    list_child_pids,
    read_process_fields,
    run_command,
    wait_until,
)

REPOSITORY = Path(__file__).resolve().parents[1]
BINARY = Path(os.environ.get("SPARSEFS_BINARY", REPOSITORY / "build/bin/sparsefs")).absolute()
DEFAULT_BACKEND = os.environ.get("SPARSEFS_TEST_BACKEND", "nodes")
DEFAULT_CONFIG = {"mount.passthrough": False} if os.environ.get("SPARSEFS_TEST_SINGLE_MOUNT") else {}
REMOTE_PROFILE = {"latency_ms": 20, "error_rate": 0.01}

type Config = Mapping[str, object]
type Node = dict[str, Any]


def run_sparsefs(*arguments: object, binary: Path = BINARY, **options: Any) -> CompletedProcess[str]:
    return run_command(binary, *arguments, **options)


def is_live_mount(path: Path | str, binary: Path = BINARY) -> bool:
    """Tells a sparsefs mount that answers from a plain directory or a disconnected mount."""
    return run_sparsefs("stats", path, "--json", check=False, binary=binary).returncode == 0


def format_overrides(config: Config) -> list[str]:
    """Turns {"mount.io_timeout": "5s"} into --set arguments."""
    values = {key: value if isinstance(value, str | Path) else json.dumps(value) for key, value in config.items()}
    return [f"--set={key}={value}" for key, value in values.items()]


def parse_metric(text: str, metric: str) -> float:
    """`metric` includes any labels, and not the prefix. One that does not exist yet is 0."""
    match = re.search(rf"^sparsefs_{re.escape(metric)} (\S+)$", text, re.MULTILINE)
    return float(match[1]) if match else 0


class Cluster:
    """Nodes are named store-N, meta-N, mount-N and maintenance-0. As a context manager it starts, then cleans up.

    `config` maps dotted keys to values for every node. `directory` defaults to a new one under $TMPDIR.
    With `backend="s3"`, a private MinIO server replaces the store nodes, and using one of them skips the test.
    """

    def __init__(
        self,
        directory: Path | None = None,
        *,
        stores: int = 3,
        mounts: int = 2,
        meta: int = 3,
        maintenance: int = 1,
        config: Config | None = None,
        binary: Path = BINARY,
        backend: str = DEFAULT_BACKEND,
    ) -> None:
        self.directory = Path(directory or tempfile.mkdtemp(prefix="sparsefs-")).absolute()
        if directory is None:
            self.directory.chmod(0o755)
        self.config_path = self.directory / "sparsefs.toml"
        self.binary = binary
        self.mounts: list[Path] = []
        self.minio = MinioServer() if backend == "s3" else None
        self.default_copy_count = 1 if self.minio else 3  # Without `stores` or redundancy settings.
        if self.minio:
            stores, config = 0, {**self.minio.create_config(), **(config or {})}
        counts = {"stores": stores, "mounts": mounts, "meta": meta, "maintenance": maintenance}
        self._initial_arguments = [f"--{role}={count}" for role, count in counts.items()]
        self._initial_arguments += format_overrides({**DEFAULT_CONFIG, **(config or {})})

    def __enter__(self) -> Self:
        try:
            self.up()
        except BaseException:
            self.print_logs()
            self.destroy()
            raise
        return self

    def __exit__(self, exception_type: object, exception: object, traceback: object) -> None:
        if exception_type:
            self.print_logs()
        self.destroy()

    def run(self, *arguments: object, **options: Any) -> CompletedProcess[str]:
        return run_sparsefs(*arguments, binary=self.binary, **options)

    def run_with_config(self, *arguments: object, **options: Any) -> CompletedProcess[str]:
        """Runs a subcommand such as gc or fsck against this cluster."""
        return self.run(*arguments, "--config", self.config_path, **options)

    def run_cluster_command(self, subcommand: str, *arguments: object, **options: Any) -> CompletedProcess[str]:
        if subcommand == "fault":
            self.skip_test_if_store_nodes_are_absent()
        return self.run("cluster", subcommand, "--dir", self.directory, *arguments, **options)

    def up(self, config: Config | None = None) -> None:
        """Starts every node that is not running. `config` applies to the nodes that start from now on."""
        if self.minio and not self.minio.process:
            self.minio.start()
        self.run_cluster_command("up", *self._initial_arguments, *format_overrides(config or {}))
        self._initial_arguments = []
        self.mounts = [Path(node["mountpoint"]) for node in self.list_nodes("mount")]
        self.assert_mounts_live()

    def down(self) -> None:
        self.run_cluster_command("down")

    def destroy(self) -> None:
        """Kills every node, unmounts and deletes the directory."""
        self.kill_all()
        if self.minio:
            self.minio.destroy()
        if (self.directory / "cluster.json").exists():
            self.run_cluster_command("down", "--force")
        shutil.rmtree(self.directory, ignore_errors=True)

    def skip_test_if_store_nodes_are_absent(self, name_or_role: str | None = "store") -> None:
        if self.minio and str(name_or_role).startswith("store"):
            raise unittest.SkipTest("needs store nodes")

    def assert_mounts_live(self) -> None:
        for mountpoint in self.mounts:
            assert is_live_mount(mountpoint, self.binary), f"{mountpoint} is not a live mount"

    def list_nodes(self, role: str | None = None) -> list[Node]:
        """Each has name, role, pid, running, data_dir, log_file, address, metrics_address, mountpoint."""
        self.skip_test_if_store_nodes_are_absent(role)
        nodes = json.loads(self.run_cluster_command("status", "--json").stdout)["nodes"]
        return [node for node in nodes if role in (None, node["role"])]

    def get_node(self, name: str) -> Node:
        self.skip_test_if_store_nodes_are_absent(name)
        return {node["name"]: node for node in self.list_nodes()}[name]

    def add_node(self, role: str, config: Config | None = None) -> Any:
        """Starts one more mount, store or maintenance node, with `config` for it alone, and returns the node."""
        self.skip_test_if_store_nodes_are_absent(role)
        return json.loads(self.run_cluster_command("add", role, "--json", *format_overrides(config or {})).stdout)

    def add_mount(self, config: Config | None = None) -> Path:
        self.mounts.append(Path(self.add_node("mount", config)["mountpoint"]))
        return self.mounts[-1]

    @contextlib.contextmanager
    def open_cold_mount(self, config: Config | None = None) -> Iterator[Path]:
        """Yields the path of a temporary mount with an empty cache. By default it reads only from the store."""
        node = self.add_node("mount", {"cache.use_peers": False, **(config or {})})
        try:
            assert is_live_mount(node["mountpoint"], self.binary), f"{node['mountpoint']} is not a live mount"
            yield Path(node["mountpoint"])
        except BaseException:
            self.print_logs(node["name"])
            raise
        finally:
            self.run_cluster_command("remove", node["name"])

    def get_stats(self, mount: int | Path = 0) -> Any:
        """`mount` is an index or a path."""
        return json.loads(self.run("stats", self.mounts[mount] if isinstance(mount, int) else mount, "--json").stdout)

    def get_log(self, path: Path) -> Any:
        """Returns the history of a file, newest first."""
        return json.loads(self.run("log", path, "--json").stdout)

    def get_metrics_text(self, name: str) -> str:
        return fetch_text(f"http://{self.get_node(name)['metrics_address']}/metrics")

    def get_metric(self, name: str, metric: str) -> float:
        return parse_metric(self.get_metrics_text(name), metric)

    def count_injected_faults(self, kind: str = "", names: list[str] | None = None) -> float:
        """Sums over the named store nodes, or over all."""
        # One subprocess, because tests poll this within a short mount.io_timeout.
        addresses = {node["name"]: node["metrics_address"] for node in self.list_nodes("store")}
        texts = [fetch_text(f"http://{addresses[name]}/metrics") for name in names or addresses]
        lines = [line for text in texts for line in text.splitlines()]
        return sum(float(line.split()[-1]) for line in lines if "injected" in line and kind in line and line[0] != "#")

    def read_config(self) -> dict[str, Any]:
        return tomllib.loads(self.config_path.read_text())

    def get_tls_files(self) -> dict[str, Path]:
        return {key: self.directory / path for key, path in self.read_config()["tls"].items()}

    def set_faults(self, node: str | None = None, **faults: float) -> None:
        """Replaces the faults of one store node or of all running ones: set_faults(latency_ms=20, error_rate=0.01)."""
        if self.minio and not faults:
            return
        arguments = [f"--{key.replace('_', '-')}={json.dumps(value)}" for key, value in faults.items()]
        self.run_cluster_command("fault", *(["--node", node] if node else []), *arguments)

    def get_running_pids(self) -> dict[str, int]:
        """Maps names to PIDs without a subprocess, whose inherited descriptors would flush this process's files."""
        path = self.directory / "processes.json"
        pids = {}
        for name, process in (json.loads(path.read_text()) if path.exists() else {}).items():
            if is_process_running(process["pid"], process["start_time"].rpartition("/")[2]):
                pids[name] = process["pid"]
        return pids

    def get_log_service_addresses(self) -> dict[str, str]:
        """Maps the name of each running node that has a log service to its address."""
        pattern = re.compile(r"the log service listens on (\S+)")
        return {
            name: addresses[-1]
            for name in self.get_running_pids()
            if (addresses := pattern.findall(self.read_node_log(name)))
        }

    def get_etcd_pid(self, name: str) -> int:
        return wait_until(lambda: list_child_pids(self.get_running_pids()[name]), f"the etcd process of {name}")[0]

    def send_signal(self, name: str, signal_number: int, *, with_children: bool = False) -> None:
        self.skip_test_if_store_nodes_are_absent(name)
        pids = self.get_running_pids()
        assert name in pids, f"{name} is not running"
        (os.killpg if with_children else os.kill)(pids[name], signal_number)

    def kill(self, name: str, signal_number: int = signal.SIGKILL) -> None:
        """Signals a node and waits for its exit. SIGKILL also goes to its children, such as a meta node's etcd."""
        has_etcd = name.startswith("meta") and name in (pids := self.get_running_pids())
        children = {pid: read_process_fields(pid) for pid in list_child_pids(pids[name])} if has_etcd else {}
        self.send_signal(name, signal_number, with_children=signal_number == signal.SIGKILL)
        wait_until(lambda: name not in self.get_running_pids(), f"the exit of {name}", interval=0.01)
        # etcd keeps its ports and its disk until its last thread has exited, which can be after its parent.
        wait_until(
            lambda: not any(is_process_running(pid, fields.get(START_TIME_FIELD)) for pid, fields in children.items()),
            f"the exit of the etcd of {name}",
            interval=0.01,
        )

    def terminate_untracked_process(self, pid: int) -> None:
        """Stops a node that `sparsefs cluster` may not know. Sends nothing if it has exited: `pid` may be reused."""

        def is_running() -> bool:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                return bytes(self.directory) + b"/" in Path(f"/proc/{pid}/cmdline").read_bytes()
            return False

        if is_running():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGTERM)
            wait_until(lambda: not is_running(), f"the exit of process {pid}")

    def kill_all(self) -> None:
        """Also releases every thread that is blocked in one of the mounts."""
        for pid in self.get_running_pids().values():
            with contextlib.suppress(ProcessLookupError):
                os.killpg(pid, signal.SIGKILL)

    def pause(self, name: str) -> None:
        self.send_signal(name, signal.SIGSTOP, with_children=True)

    def resume(self, name: str) -> None:
        self.send_signal(name, signal.SIGCONT, with_children=True)

    def restart(self, *names: str, config: Config | None = None, is_cold: bool = False) -> None:
        """Starts the nodes again, together, whether running or dead. `config` stays in effect for those nodes.

        A running mount is handed over, with its handles, pins and page cache, unless `is_cold`.
        """
        for name in names:
            self.skip_test_if_store_nodes_are_absent(name)
        self.run_cluster_command("restart", *names, *(["--cold"] if is_cold else []), *format_overrides(config or {}))

    def read_node_log(self, name: str) -> str:
        return (self.directory / "logs" / f"{name}.log").read_text(errors="replace")

    def format_logs(self, pattern: str = "*", line_count: int = 40) -> str:
        sections = []
        for path in sorted(self.directory.glob(f"logs/{pattern}.log")):
            sections += [f"--- {path.stem}", *self.read_node_log(path.stem).splitlines()[-line_count:]]
        return "\n".join(sections)

    def print_logs(self, pattern: str = "*") -> None:
        print(self.format_logs(pattern))


def verify_delta_cycle(writer_directory: Path, reader_directory: Path, name: str = "checkpoint") -> bytes:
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
