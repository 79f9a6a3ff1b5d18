"""Measures, under nonstop cycles, the cycle time during repair and the data that membership changes move.

Nine store nodes in three racks hold 4+2 fragments of a large cold file and of a small file that the cycles edit.
"""

import argparse
import collections
import contextlib
import json
import math
import shutil
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from bench.systems import SparseFs
from harness.cluster import BINARY

MIB = 1 << 20
RACKS = "abc"
NODES_PER_RACK = 3
HEALTHY_SECONDS = 8
MIN_REPAIRED_CHUNK_AGE_SECONDS = 5
SETTINGS = [
    "store.data_fragments=4",
    "store.parity_fragments=2",
    f"store_node.rack={RACKS[0]}",
    "maintenance.interval=1s",
    "maintenance.keep_revisions=1",
    "maintenance.dead_node_timeout=0s",
    "maintenance.compaction=false",
]


def parse_arguments(argument_list: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["repair", "movement"])
    parser.add_argument("--binary", type=Path, default=BINARY)
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="where the cluster is created")
    parser.add_argument("--size-mib", type=int, default=3072, help="of the cold file")
    parser.add_argument("--bandwidth-mibps", type=int, default=0, help="of each store node; 0 is unlimited")
    parser.add_argument("--rounds", type=int, default=3)
    return parser.parse_args(argument_list)


def summarize_cycles(seconds: list[float]) -> dict[str, float]:
    ordered = sorted(seconds)
    percentiles = {f"p{rank}": round(ordered[math.ceil(rank / 100 * len(ordered)) - 1], 3) for rank in (50, 99)}
    return {"cycles": len(ordered), **percentiles}


class MembershipRun:
    def __init__(self, arguments: argparse.Namespace, system: SparseFs) -> None:
        self.arguments = arguments
        self.system = system
        self.cluster = system.cluster
        for rack in RACKS[1:] * NODES_PER_RACK:
            self.add_store_node(rack)
        mount_path = system.cleanups.enter_context(system.open_mount()).path
        self.hot_directory = mount_path / "hot"
        self.run_workload(mount_path, "--file=cold", f"--size={arguments.size_mib}MiB", "--workload=publish")
        self.limit_bandwidth()
        time.sleep(MIN_REPAIRED_CHUNK_AGE_SECONDS)

    def run_workload(self, *arguments: object) -> list[Any]:
        output = self.cluster.run("bench", *arguments, "--json").stdout
        return [json.loads(line) for line in output.splitlines()]

    def add_store_node(self, rack: str) -> str:
        return str(self.cluster.add_node("store", {"store_node.rack": rack})["name"])

    def limit_bandwidth(self) -> None:
        if self.arguments.bandwidth_mibps:
            self.cluster.run_cluster_command("fault", f"--bandwidth-mibps={self.arguments.bandwidth_mibps}")

    def list_store_nodes(self) -> dict[str, Any]:
        return {
            node["name"]: node
            for node in json.loads(self.cluster.run_with_config("nodes", "list", "--json").stdout)["nodes"]
        }

    def get_metric(self, name: str) -> float:
        return self.cluster.get_metric("maintenance-0", name)

    def run_cycles_until(self, is_finished: Callable[[], bool]) -> list[float]:
        seconds: list[float] = []
        self.hot_directory.mkdir(exist_ok=True)
        while not is_finished():
            (report,) = self.run_workload(self.hot_directory, "--file=hot", "--size=128MiB", "--cycles=20", "--count=3")
            seconds += [cycle["elapsed_seconds"] for cycle in report["cycles"]]
        return seconds

    def run_cycles_during_repair(self) -> tuple[list[float], float]:
        """Runs until a pass that began after the call has ended. Returns the times and the MiB that repair wrote."""
        initial_bytes = self.get_metric("repair_written_bytes_total")
        metric = 'maintenance_passes_total{task="repair"}'
        expected_count = self.get_metric(metric) + 2
        seconds = self.run_cycles_until(lambda: self.get_metric(metric) >= expected_count)
        return seconds, (self.get_metric("repair_written_bytes_total") - initial_bytes) / MIB

    def run_cycles_until_settled(self) -> float:
        """Returns the MiB that repair wrote. Failover of the cycles' own puts always leaves it a little to do."""
        total_mib = 0.0
        while True:
            written_mib = self.run_cycles_during_repair()[1]
            total_mib += written_mib
            if written_mib < self.arguments.size_mib / 500:
                return total_mib

    def measure_repair(self, round_index: int) -> dict[str, Any]:
        name = f"store-{round_index}"
        deadline = time.monotonic() + HEALTHY_SECONDS
        healthy = summarize_cycles(self.run_cycles_until(lambda: time.monotonic() > deadline))
        self.cluster.kill(name)
        start = time.monotonic()
        seconds, rebuilt_mib = self.run_cycles_during_repair()
        report = {"healthy": healthy, "repair": summarize_cycles(seconds), "rebuilt_mib": round(rebuilt_mib)}
        report["repair_seconds"] = round(time.monotonic() - start)
        self.cluster.run_cluster_command("restart", name)
        self.limit_bandwidth()
        self.run_cycles_until_settled()
        return report

    def measure_cold_data(self) -> dict[str, Any]:
        """Removes the hot file, whose chunks soon become garbage and so need not move, and lists the nodes."""
        shutil.rmtree(self.hot_directory)
        time.sleep(MIN_REPAIRED_CHUNK_AGE_SECONDS)
        self.cluster.run_with_config("gc")
        return self.list_store_nodes()

    def measure_movement(self, round_index: int) -> dict[str, Any]:
        """Replaces a node. The minimum is the cold data that the new node ends up with, and that the old one held."""
        old_name = f"store-{round_index}"
        new_name = self.add_store_node(self.list_store_nodes()[old_name]["rack"])
        self.limit_bandwidth()
        added_mib = self.run_cycles_until_settled()
        nodes = self.measure_cold_data()
        self.cluster.run_with_config("nodes", "drain", old_name)
        drained_mib = self.run_cycles_until_settled()
        self.cluster.run_with_config("nodes", "remove", old_name)
        removed_mib = self.run_cycles_until_settled()
        fragment_counts: collections.Counter[str] = collections.Counter()
        for node in self.measure_cold_data().values():
            fragment_counts[node["rack"]] += node["fragments"]
        return {
            "add": {"moved_mib": round(added_mib), "minimum_mib": round(nodes[new_name]["used_bytes"] / MIB)},
            "drain": {"moved_mib": round(drained_mib), "minimum_mib": round(nodes[old_name]["used_bytes"] / MIB)},
            "remove": {"moved_mib": round(removed_mib), "minimum_mib": 0},
            "fragments_by_rack": fragment_counts,
        }

    def verify_without_a_rack(self) -> None:
        self.cluster.run_with_config("fsck")
        for name, node in self.list_store_nodes().items():
            if node["rack"] == RACKS[-1]:
                self.cluster.kill(name)
        with self.system.open_mount() as mount:
            self.run_workload(mount.path, "--file=cold", "--workload=verify")


def main(argument_list: list[str]) -> None:
    arguments = parse_arguments(argument_list)
    with contextlib.ExitStack() as cleanups:
        directory = Path(cleanups.enter_context(tempfile.TemporaryDirectory(dir=arguments.directory)))
        run = MembershipRun(arguments, SparseFs(directory, cleanups, arguments.binary, NODES_PER_RACK, SETTINGS))
        measure = run.measure_repair if arguments.measurement == "repair" else run.measure_movement
        for round_index in range(arguments.rounds):
            print(json.dumps(measure(round_index)), flush=True)
        run.verify_without_a_rack()
