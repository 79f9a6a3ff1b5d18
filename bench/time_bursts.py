"""Times metadata requests that 2,000 emulated hosts make at one instant: `python -m bench.time_bursts`.

It needs `make build-all TARGET=emulated_hosts`. Each run has a new cluster of three etcd members and three store nodes.
"""

import argparse
import collections
import contextlib
import json
import statistics
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cluster import BINARY, Cluster
from harness.processes import get_cpu_seconds

HOSTS_PER_PROCESS = 100
START_DELAY_NANOSECONDS = 500_000_000
# A spare upload pin has expired by then.
SETTLING_SECONDS = 1.5
REPORTED_COUNTERS = {
    "etcd_transaction_seconds_count": "transactions",
    "etcd_retries": "resends",
    "etcd_probes": "probes",
    "unserved_confirmations": "unserved",
}


class Fleet:
    def __init__(self, cluster: Cluster, processes: list[subprocess.Popen[str]]) -> None:
        self.cluster = cluster
        self.processes = processes
        self.counters: collections.Counter[str] = collections.Counter()
        for process in processes:
            assert process.stdout and process.stdout.readline(), "emulated_hosts has exited"

    def run_operation(self, operation: str, host_count: int) -> list[float]:
        """Returns the seconds that each host took."""
        start_time = time.monotonic_ns() + START_DELAY_NANOSECONDS
        for process in self.processes:
            print(operation, host_count, start_time, file=process.stdin, flush=True)
        reports = [json.loads(process.stdout.readline()) for process in self.processes if process.stdout]
        self.counters = sum((collections.Counter(report["counters"]) for report in reports), collections.Counter())
        return [latency for report in reports for latency in report["latencies"]]

    def read_etcd_cpu_seconds(self) -> float:
        names = [name for name in self.cluster.get_running_pids() if name.startswith("meta")]
        return sum(get_cpu_seconds(self.cluster.get_etcd_pid(name)) for name in names)

    def report_burst(self, title: str, operation: str, host_count: int) -> None:
        """The counts include the heartbeats during the burst."""
        time.sleep(SETTLING_SECONDS)
        self.run_operation(operation, 0)
        initial_counters, initial_cpu_seconds = self.counters, self.read_etcd_cpu_seconds()
        latencies = self.run_operation(operation, host_count)
        cpu_seconds = self.read_etcd_cpu_seconds() - initial_cpu_seconds
        counts = self.counters - initial_counters
        rates = ", ".join(f"{counts[name] / host_count:.1f} {label}" for name, label in REPORTED_COUNTERS.items())
        percentiles = statistics.quantiles(latencies, n=100)
        print(
            f"{host_count} {title}: p50 {percentiles[49]:.2f} s, p99 {percentiles[98]:.2f} s; "
            f"etcd {cpu_seconds:.0f} CPU-s; each {rates}",
            flush=True,
        )


@contextlib.contextmanager
def start_fleet(cluster: Cluster, host_count: int) -> Iterator[Fleet]:
    program = cluster.binary.with_name("emulated_hosts")
    with contextlib.ExitStack() as stack:
        processes = []
        for first_index in range(0, host_count, HOSTS_PER_PROCESS):
            command = [program, cluster.config_path, first_index, min(HOSTS_PER_PROCESS, host_count - first_index)]
            process = subprocess.Popen(
                list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
            )
            processes.append(stack.enter_context(process))
            stack.callback(process.kill)
        yield Fleet(cluster, processes)


def report_bursts(binary: Path, host_count: int, contending_host_count: int) -> None:
    with Cluster(binary=binary.absolute(), mounts=1) as cluster:
        directory = cluster.mounts[0] / "checkpoints"
        directory.mkdir()
        with ThreadPoolExecutor(8) as pool:
            names = ["shared", *(f"host-{index}" for index in range(host_count))]
            list(pool.map(lambda name: (directory / name).touch(), names))
        with start_fleet(cluster, host_count) as fleet:
            fleet.report_burst("registrations", "register", host_count)
            fleet.report_burst("tracker listings", "list-trackers", host_count)
            fleet.run_operation("open-own", host_count)
            fleet.report_burst("first commits to separate files", "commit", host_count)
            fleet.run_operation("open-own", host_count)
            fleet.report_burst("later commits to separate files", "commit", host_count)
            fleet.run_operation("check-commit", host_count)
            fleet.run_operation("close", host_count)
            fleet.report_burst("first opens of one file", "open-shared", host_count)
            fleet.report_burst("commits to one file", "commit", contending_host_count)
            fleet.run_operation("check-commit", contending_host_count)
            fleet.run_operation("close", host_count)
            fleet.report_burst("later opens of one file", "open-shared", host_count)
            fleet.run_operation("close", host_count)
            fleet.report_burst("lookups of those opens alone", "read-shared", host_count)
        names = [node["name"] for node in cluster.list_nodes("meta")]
        print(f"{sum(cluster.get_metric(name, 'meta_leader_replacements_total') for name in names):.0f} elections")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="*", type=Path, default=[BINARY], help="each with emulated_hosts beside it")
    parser.add_argument("--hosts", type=int, default=2000)
    parser.add_argument("--contending-hosts", type=int, default=600, help="how many commit to one file")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    for run_index in range(options.runs):
        for binary in options.binaries:
            print(f"run {run_index}, {binary}")
            report_bursts(binary, options.hosts, min(options.contending_hosts, options.hosts))


if __name__ == "__main__":
    main()
