"""Ages one file with commits. Reports what compaction copies and reads, the space, and the rate of cold reads."""

import argparse
import contextlib
import json
import statistics
import tempfile
import time
from pathlib import Path
from typing import Any

from bench.systems import Mount, SparseFs
from harness.cluster import BINARY
from harness.processes import get_peak_memory_bytes, run_command

MIB = 1 << 20
COMMAND_TIMEOUT_SECONDS = 3600


def parse_arguments(argument_list: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=BINARY)
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="where the cluster is created")
    parser.add_argument("--workload", choices=["cycle", "tiny"], default="cycle")
    parser.add_argument("--size-mib", type=int, default=1024)
    parser.add_argument("--count", type=int, help="writes per commit (default: 3%% of the file; tiny 200000)")
    parser.add_argument("--delta-mib", type=int, nargs=2, default=[1, 16], metavar=("MIN", "MAX"), help="of a cycle")
    parser.add_argument("--hot-percent", type=int, default=25, help="the deltas that go to 5%% of the file")
    parser.add_argument("--rate-mibps", type=int, default=0, help="paces the writes (default: no limit)")
    parser.add_argument("--commits", type=int, nargs="+", default=[100, 250, 500], help="when to measure")
    parser.add_argument("--settle-seconds", type=float, default=0, help="pause before each measurement")
    parser.add_argument("--read-rounds", type=int, default=3)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a config override")
    return parser.parse_args(argument_list)


class AgingRun:
    def __init__(self, arguments: argparse.Namespace, system: SparseFs, writer: Mount) -> None:
        self.arguments = arguments
        self.system = system
        self.writer = writer

    def run_sparsefs(self, *arguments: object) -> Any:
        return json.loads(run_command(self.system.binary, *arguments, "--json", timeout=COMMAND_TIMEOUT_SECONDS).stdout)

    def run_workload(self, mount: Mount, name: str, workload: str, *arguments: object) -> Any:
        size = f"{self.arguments.size_mib}MiB"
        return self.run_sparsefs(
            "bench", mount.path, "--file", name, "--size", size, "--workload", workload, *arguments
        )

    def read_cold(self, name: str) -> dict[str, float]:
        with self.system.open_mount() as mount:
            start = time.monotonic()
            with (mount.path / name).open("rb"):
                open_seconds = time.monotonic() - start
            return {
                "read_mibps": self.run_workload(mount, name, "read")["bytes_per_second"] / MIB,
                "open_ms": open_seconds * 1000,
                "tree_mib": self.run_sparsefs("stats", mount.path)["tree_loaded_bytes"] / MIB,
                "reader_peak_mib": get_peak_memory_bytes(mount.pid) / MIB,
            }

    def read_counters(self) -> dict[str, float]:
        cluster = self.system.cluster
        names = ["compaction_rewritten_bytes", "store_received_bytes", "mark_read_bytes", "tree_loaded_bytes"]
        counters = {name: cluster.get_metric("maintenance-0", f"{name}_total") for name in names}
        return counters | {"written_bytes": cluster.get_stats(self.writer.path)["uploaded_bytes"]}

    def list_workload_options(self) -> list[object]:
        arguments = self.arguments
        options: list[object] = ["--hot-percent", arguments.hot_percent, "--rate", arguments.rate_mibps * MIB]
        if arguments.workload == "tiny":
            return [*options, "--count", arguments.count or 200_000]
        min_mib, max_mib = arguments.delta_mib
        count = arguments.count or round(arguments.size_mib * 0.03 / statistics.mean(arguments.delta_mib))
        return [*options, "--count", count, "--min-delta", min_mib * MIB, "--max-delta", max_mib * MIB]

    def commit_and_measure(self, commit_count: int) -> dict[str, Any]:
        before = self.read_counters()
        options = ["--cycles", commit_count, *self.list_workload_options()]
        summary = self.run_workload(self.writer, "aged", self.arguments.workload, *options)["summary"]
        counts = {name: value - before[name] for name, value in self.read_counters().items()}
        live_bytes = self.run_sparsefs("gc", "--config", self.system.cluster.config_path)["live_bytes"]
        extents_at_end = self.run_sparsefs("log", self.writer.path / "aged")[0]["extent_count"]
        time.sleep(self.arguments.settle_seconds)
        pairs = [(self.read_cold("aged"), self.read_cold("unedited")) for _ in range(self.arguments.read_rounds)]
        collection = self.run_sparsefs("gc", "--keep", 1, "--config", self.system.cluster.config_path)
        return {
            "rewritten_over_written": round(counts["compaction_rewritten_bytes"] / counts["written_bytes"], 4),
            # All that compaction receives: trees, samples, and the blocks of what it copies.
            "received_over_written": round(
                (counts["store_received_bytes"] - counts["mark_read_bytes"]) / counts["written_bytes"], 4
            ),
            "trees_over_written": round(counts["tree_loaded_bytes"] / counts["written_bytes"], 4),
            "stored_with_history_over_size": round(live_bytes / (self.arguments.size_mib * MIB) - 1, 3),
            "cycle_seconds": summary["cycle_seconds"],
            "flush_seconds": summary["flush_seconds"],
            "writer_peak_mib": get_peak_memory_bytes(self.writer.pid) // MIB,
            "extents_at_last_commit": extents_at_end,
            "extents": self.run_sparsefs("log", self.writer.path / "aged")[0]["extent_count"],
            "read_ratios": [round(aged["read_mibps"] / unedited["read_mibps"], 2) for aged, unedited in pairs],
            **{key: round(statistics.median(aged[key] for aged, _ in pairs), 2) for key in pairs[0][0]},
            "stored_over_size": round(collection["live_bytes"] / (self.arguments.size_mib * MIB) - 1, 3),
        }


def main(argument_list: list[str]) -> None:
    arguments = parse_arguments(argument_list)
    with contextlib.ExitStack() as cleanups:
        directory = Path(cleanups.enter_context(tempfile.TemporaryDirectory(dir=arguments.directory)))
        system = SparseFs(directory, cleanups, arguments.binary, 3, ["cache.use_peers=false", *arguments.set])
        run = AgingRun(arguments, system, cleanups.enter_context(system.open_mount()))
        for name in ("aged", "unedited"):
            run.run_workload(run.writer, name, "publish")
        for previous, total in zip([0, *arguments.commits], arguments.commits, strict=False):
            print(json.dumps({"commits": total, **run.commit_and_measure(total - previous)}), flush=True)
