"""Measures the rebuild of one store node against the store's links, and its effect on cycles. Needs root.

Thirty nodes in ten racks hold 12+3. With `loaded`, the writers use 55% of their links. The time runs from when the
node is listed as down until a repair pass has rebuilt it. Prints one line of JSON for each phase.
"""

import argparse
import json
import os
import re
import time

from bench.fleet_load import (
    MIB,
    WRITERS,
    FleetLoad,
    add_cluster_arguments,
    compute_percentile,
    lift_link_limits,
    start_cluster,
)
from harness.network_cluster import NetworkCluster
from harness.processes import wait_until

STORE_MBIT = 110
DATA_FRAGMENT_COUNT = 12
MAINTENANCE = "maintenance-0"
MIN_REPAIRED_CHUNK_AGE_SECONDS = 5


def rebuild_node(cluster: NetworkCluster, name: str) -> tuple[float, float, dict[str, float]]:
    """Returns the start and the end of the rebuild, and its figures."""
    log_length = len(cluster.get_log_path(MAINTENANCE).read_text())

    def wait_for_log(pattern: str) -> float:
        wait_until(lambda: re.search(pattern, cluster.get_log_path(MAINTENANCE).read_text()[log_length:]), pattern, 600)
        return time.monotonic()

    initial_bytes = cluster.get_metric(MAINTENANCE, "repair_written_bytes_total")
    lost_bytes = cluster.get_metric(name, "node_used_bytes")
    cluster.kill_node(name)
    start = wait_for_log("store nodes that are down")
    end = wait_for_log(r"repair rebuilt [1-9]\d\d+ fragments")
    rebuilt_bytes = cluster.get_metric(MAINTENANCE, "repair_written_bytes_total") - initial_bytes
    worker_count = sum(cluster.processes[other].poll() is None for other in cluster.list_names("store"))
    link_seconds = rebuilt_bytes * (DATA_FRAGMENT_COUNT + 1) * 8 / worker_count / (STORE_MBIT * 1e6)
    report = {"lost_mib": lost_bytes / MIB, "rebuilt_mib": rebuilt_bytes / MIB, "seconds": end - start}
    return (
        start,
        end,
        {key: round(value, 1) for key, value in report.items()}
        | {"link_share": round(link_seconds / (end - start), 3)},
    )


def summarize_cycles(load: FleetLoad, start: float, end: float) -> dict[str, float]:
    durations = load.list_durations("cycle", start, end)
    report = {"count": len(durations)} | {f"p{rank}": compute_percentile(durations, rank) for rank in (50, 90, 99)}
    return report | {"cold_read_p99": compute_percentile(load.list_durations("cold_read", start, end), 99)}


def measure_phase(cluster: NetworkCluster, name: str, healthy_seconds: float) -> dict[str, object]:
    """Runs without load if `healthy_seconds` is 0."""
    if healthy_seconds == 0:
        time.sleep(MIN_REPAIRED_CHUNK_AGE_SECONDS)
        return dict(rebuild_node(cluster, name)[2])
    with FleetLoad(cluster) as load:
        time.sleep(MIN_REPAIRED_CHUNK_AGE_SECONDS)
        healthy_start = time.monotonic()
        time.sleep(healthy_seconds)
        healthy = summarize_cycles(load, healthy_start, time.monotonic())
        start, end, report = rebuild_node(cluster, name)
        load.wait_for_calls(end)
        return report | {"healthy": healthy, "rebuild": summarize_cycles(load, start, end)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("phases", nargs="+", choices=["idle", "loaded"], help="`loaded` may occur once")
    parser.add_argument("--size-mib", type=int, default=3072, help="of the cold file")
    parser.add_argument("--healthy-seconds", type=float, default=30, help="of load before the fault")
    add_cluster_arguments(parser)
    arguments = parser.parse_args()
    config = {"maintenance.dead_node_timeout": "0s", "maintenance.interval": "1s"}
    with start_cluster(arguments, 30, 10, STORE_MBIT, **config) as cluster:
        with lift_link_limits(cluster):
            cluster.run(
                "bench",
                cluster.get_mountpoint(WRITERS[0]),
                "--file=cold",
                f"--size={arguments.size_mib}MiB",
                "--workload=publish",
            )
        names = cluster.list_names("store")
        for name, phase in zip(names, arguments.phases, strict=False):
            report = measure_phase(cluster, name, arguments.healthy_seconds if phase == "loaded" else 0)
            print(json.dumps({"phase": phase, **report, "load": round(os.getloadavg()[0])}), flush=True)
        # With m more nodes down, the file is readable only if the rebuilds were complete and right.
        for name in names[-3:]:
            cluster.kill_node(name)
        with lift_link_limits(cluster):
            cluster.run("bench", cluster.get_mountpoint(WRITERS[1]), "--file=cold", "--workload=verify")


if __name__ == "__main__":
    main()
