"""A local cluster with proxies and private disks, and the worker and auditor processes on its mounts."""

import contextlib
import itertools
import math
import os
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from checker import layout
from checker.holding_proxy import HoldingEtcdProxy
from checker.processes import create_files, get_record_path
from checker.records import Call, get_time, load_calls
from checker.workloads import WORKLOAD_NAMES
from harness.cluster import Cluster
from harness.disk import Disk
from harness.proxy import Proxy, run_event_loop

EXIT_TIMEOUT_SECONDS = 180
IO_TIMEOUT_SECONDS = 8
# Files this small reach these limits only at their minimums.
MOUNT_OVERRIDES: dict[str, dict[str, object]] = {
    "mount-0": {"mount.upload_concurrency": 1, "mount.staging_memory_size": 0},
    "mount-1": {"mount.write_memory_size": "1MiB", "mount.staging_size": "8MiB", "mount.chunk_size": "256KiB"},
}


@dataclass
class TestbedOptions:
    __test__ = False  # Not a pytest class.

    program: Path
    output_directory: Path
    cluster_directory: Path
    seed: str = "1"
    worker_count: int = 3
    data_fragments: int = 1
    parity_fragments: int = 2
    store_count: int | None = None  # None: one more than the fragments.
    has_private_disks: bool = False
    backend: str = "nodes"
    workloads: list[str] = field(default_factory=WORKLOAD_NAMES.copy)

    def create_config(self) -> dict[str, object]:
        """Small budgets and short timeouts, so that eviction, sealing, failed flushes and fencing all occur."""
        return {
            "store.data_fragments": self.data_fragments,
            "store.parity_fragments": self.parity_fragments,
            "mount.io_timeout": f"{IO_TIMEOUT_SECONDS}s",
            "mount.staging_size": "64MiB",
            "cache.size": "32MiB",
            "cache.memory_size": "16MiB",
            "maintenance.keep_revisions": layout.get_required_retention(self.worker_count),
            "maintenance.interval": "2s",
            "maintenance.collection_interval": "2s",
            "maintenance.repair_rate": 0,  # Every destructive fault waits for the repair of the previous one.
            "maintenance.fence_timeout": "15s",
        }


class Testbed(contextlib.ExitStack):
    """mount-N carries worker N; the last mount carries the auditor."""

    __test__ = False  # Not a pytest class.

    def __init__(self, options: TestbedOptions):
        super().__init__()
        self.options = options
        self.cluster = Cluster(
            options.cluster_directory / "cluster",
            stores=options.store_count or options.data_fragments + options.parity_fragments + 1,
            mounts=options.worker_count + 1,
            config=options.create_config(),
            binary=options.program,
            backend=options.backend,
        )
        self.nodes: dict[str, dict] = {}
        self.store_proxies: dict[str, Proxy] = {}
        self.etcd_proxies: dict[str, list[HoldingEtcdProxy]] = {}  # By client: one proxy for each member.
        self.disks: dict[str, Disk] = {}
        self.etcd_outage_end_time = 0.0  # Of the last fault that removed the quorum. Infinite while it lasts.
        self._clients: dict[int, subprocess.Popen] = {}
        self._start_count = 0

    def list_names(self, *roles: str) -> list[str]:
        return [name for name, node in self.nodes.items() if node["role"] in roles]

    def start_cluster(self) -> None:
        loop = self.enter_context(run_event_loop())
        self.callback(self._tear_down)
        self.cluster.up()
        self.nodes = {node["name"]: node for node in self.cluster.list_nodes()}
        if self.options.has_private_disks:
            self.cluster.down()
            for name in self.list_names("store", "meta", "mount"):
                self.disks[name] = Disk(Path(self.nodes[name]["data_dir"]), self.options.cluster_directory / name)
            self.cluster.up()
        for name in self.list_names("store"):
            proxy = self.store_proxies[name] = Proxy(loop, self.nodes[name]["address"])
            self.cluster.restart(name, config={"store_node.advertise_address": proxy.address})
        config, tls_files = self.cluster.read_config(), self.cluster.get_tls_files()
        for name in self.list_names("mount", "maintenance"):
            proxies = self.etcd_proxies[name] = []
            proxies += [HoldingEtcdProxy(loop, address, tls_files, proxies) for address in config["meta"]["endpoints"]]
            overrides = {"meta.endpoints": [proxy.address for proxy in proxies], **MOUNT_OVERRIDES.get(name, {})}
            self.cluster.restart(name, config=overrides)
        create_files(self.cluster.mounts[0], self.options.worker_count, self.options.program)

    def _tear_down(self) -> None:
        for process in self._clients.values():
            process.kill()
        with contextlib.ExitStack() as cleanup:
            for disk in self.disks.values():
                cleanup.callback(disk.unmount)
            cleanup.callback(self.cluster.destroy)
            subprocess.run(["cp", "-r", self.cluster.directory / "logs", self.options.output_directory], check=False)
        for process in self._clients.values():
            process.wait(EXIT_TIMEOUT_SECONDS)

    @contextlib.contextmanager
    def record_etcd_outage(self) -> Iterator[None]:
        self.etcd_outage_end_time = math.inf
        try:
            yield
        finally:
            self.etcd_outage_end_time = get_time()

    def start_client(self, index: int, *extra_arguments: str) -> None:
        self._start_count += 1
        if index < self.options.worker_count:
            arguments = ["work", f"--index={index}", f"--seed={self.options.seed}-{self._start_count}"]
        else:
            arguments = ["audit"]
        arguments += [f"--program={self.options.program}"]
        arguments += [f"--mountpoint={self.cluster.mounts[index]}", f"--output={self.options.output_directory}"]
        self._clients[index] = subprocess.Popen(
            [sys.executable, "-m", "checker", *arguments, *extra_arguments, "--workloads", *self.options.workloads],
            env={**os.environ, "PYTHONPATH": str(Path(__file__).resolve().parents[1])},
        )

    def load_calls(self, workload: str, index: int, start_time: float) -> list[Call]:
        return load_calls(get_record_path(self.options.output_directory, workload, index), start_time)

    def load_worker_calls(self, start_time: float) -> list[Call]:
        """Returns the calls of all workloads and workers that began after `start_time`."""
        pairs = itertools.product(self.options.workloads, range(self.options.worker_count))
        return [call for workload, index in pairs for call in self.load_calls(workload, index, start_time)]

    def list_exited_nodes(self) -> list[str]:
        return [
            node["name"] for node in self.cluster.list_nodes() if not node["running"] and node["name"] in self.nodes
        ]

    def assert_processes_running(self) -> None:
        exited_names = self.list_exited_nodes()
        exited_names += [f"client {index}" for index, client in self._clients.items() if client.poll() is not None]
        assert not exited_names, f"{exited_names} exited without being stopped"

    def kill_client(self, index: int) -> None:
        assert self._clients[index].poll() is None, f"client {index} exited with {self._clients[index].returncode}"
        self._clients[index].kill()
        self._clients[index].wait(EXIT_TIMEOUT_SECONDS)

    def stop_clients(self, indexes: range) -> None:
        """Raises TimeoutExpired if a call on a mount does not return."""
        for index in indexes:
            self._clients[index].terminate()
        for index in indexes:
            self.wait_for_client(index)

    def wait_for_client(self, index: int) -> None:
        exit_code = self._clients[index].wait(EXIT_TIMEOUT_SECONDS)
        assert exit_code == 0, f"client {index} exited with {exit_code}"
