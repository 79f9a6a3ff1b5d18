"""Times the longest small cycle during faults of metadata nodes: `python -m bench.time_metadata_faults [BINARY...]`.

Two hosts open, write, sync and close in a loop. Each file is then read through the other mount.
"""

import argparse
import contextlib
import http.client
import json
import multiprocessing
import os
import signal
import ssl
import statistics
import time
from collections.abc import Callable, Iterator
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

from harness.cluster import BINARY, Cluster
from harness.processes import wait_until

PAGE_SIZE = 4096
CYCLE_INTERVAL_SECONDS = 0.02
SETTLING_SECONDS = 1.5
FAULT_SECONDS = 3.5
PAUSING_SECONDS = 14


def run_cycles(path: Path, connection: Connection) -> None:
    """Runs until `connection` has a message, and answers with the start and end of each cycle and the last data."""
    cycles, data = [], b""
    while not connection.poll(CYCLE_INTERVAL_SECONDS):
        data, start_time = os.urandom(PAGE_SIZE), time.monotonic()
        with path.open("r+b", buffering=0) as file:
            file.write(data)
            os.fsync(file.fileno())
        cycles.append((start_time, time.monotonic()))
    connection.send((cycles, data))


@contextlib.contextmanager
def record_cycles(cluster: Cluster) -> Iterator[list[tuple[float, float]]]:
    """The list is filled at the end of the block."""
    cycles: list[tuple[float, float]] = []
    writers = []
    for index, mount in enumerate(cluster.mounts):
        (mount / str(index)).touch()
        connection, child_connection = multiprocessing.Pipe()
        process = multiprocessing.Process(target=run_cycles, args=(mount / str(index), child_connection), daemon=True)
        process.start()
        child_connection.close()
        writers.append((process, connection))
    time.sleep(0.5)
    yield cycles
    for index, (process, connection) in enumerate(writers):
        connection.send(None)
        writer_cycles, expected = connection.recv()
        process.join()
        cycles += writer_cycles
        if (cluster.mounts[index - 1] / str(index)).read_bytes() != expected:
            raise RuntimeError(f"file {index} differs from what was written")


def call_etcd(cluster: Cluster, name: str, method: str, **request: object) -> Any:
    tls = cluster.get_tls_files()
    context = ssl.create_default_context(cafile=tls["ca_file"])
    context.load_cert_chain(tls["certificate_file"], tls["key_file"])
    address = cluster.get_node(name)["address"]
    with contextlib.closing(http.client.HTTPSConnection(address, context=context, timeout=10)) as connection:
        connection.request("POST", f"/v3/maintenance/{method}", json.dumps(request))
        return json.load(connection.getresponse())


def select_victim(cluster: Cluster) -> str:
    """Returns the node of the primary log service, if the release has one, and makes it etcd's leader."""
    wait_until(lambda: cluster.run_with_config("status", check=False).returncode == 0, "a healthy cluster")
    time.sleep(SETTLING_SECONDS)
    names: list[str] = [node["name"] for node in cluster.list_nodes("meta")]
    victim = max(names, key=lambda name: cluster.get_metric(name, "log_service_is_primary"))
    victim_id = call_etcd(cluster, victim, "status")["header"]["member_id"]
    for name in names:
        call_etcd(cluster, name, "transfer-leadership", targetID=victim_id)  # A follower refuses.
    time.sleep(SETTLING_SECONDS)
    return victim


def freeze_process(pid: int, pause_seconds: float, run_seconds: float = 0, total_seconds: float = 0) -> None:
    """A negative `pid` is a process group."""
    end_time = time.monotonic() + total_seconds
    while True:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(pause_seconds)
        os.kill(pid, signal.SIGCONT)
        time.sleep(run_seconds)
        if time.monotonic() >= end_time:
            return


def list_faults(cluster: Cluster) -> dict[str, Callable[[str], object]]:
    """Each fault hits the node that has both etcd's leader and the primary log service."""

    def get_pid(name: str) -> int:
        return cluster.get_running_pids()[name]

    def stop_node(name: str, signal_number: int) -> None:
        cluster.kill(name, signal_number)
        time.sleep(FAULT_SECONDS)
        cluster.restart(name)

    return {
        "no fault": lambda _: time.sleep(FAULT_SECONDS),
        "etcd killed": lambda name: os.kill(cluster.get_etcd_pid(name), signal.SIGKILL),
        "etcd frozen": lambda name: freeze_process(cluster.get_etcd_pid(name), FAULT_SECONDS),
        "log service frozen": lambda name: freeze_process(get_pid(name), FAULT_SECONDS),
        "node killed": lambda name: stop_node(name, signal.SIGKILL),
        "node frozen": lambda name: freeze_process(-get_pid(name), FAULT_SECONDS),
        "node restarted": cluster.restart,
        "pauses of 0.8 s": lambda name: freeze_process(-get_pid(name), 0.8, 0.05, PAUSING_SECONDS),
        "pauses of 0.3 s": lambda name: freeze_process(-get_pid(name), 0.3, 0.05, PAUSING_SECONDS),
    }


def report_fault(cluster: Cluster, title: str, inject_fault: Callable[[str], object]) -> None:
    name = select_victim(cluster)
    initial_term = int(call_etcd(cluster, name, "status")["raftTerm"])
    with record_cycles(cluster) as cycles:
        start_time = time.monotonic()
        inject_fault(name)
        time.sleep(1)
    term_count = int(call_etcd(cluster, name, "status")["raftTerm"]) - initial_term
    median = statistics.median(end - start for start, end in cycles)
    last_slow_time = max((end for start, end in cycles if end - start > 0.25), default=start_time)
    print(
        f"{title}: longest cycle {max(end - start for start, end in cycles):.2f} s, median {median:.3f} s, none over "
        f"0.25 s after {last_slow_time - start_time:.1f} s, {term_count} terms",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="*", type=Path, default=[BINARY])
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--faults", nargs="*", help="parts of their titles; default: all")
    options = parser.parse_args()
    for run_index in range(options.runs):
        for binary in options.binaries:
            print(f"run {run_index}, {binary}")
            with Cluster(binary=binary.absolute()) as cluster:
                for title, inject_fault in list_faults(cluster).items():
                    if not options.faults or any(part in title for part in options.faults):
                        report_fault(cluster, title, inject_fault)


if __name__ == "__main__":
    main()
