"""Times a backlog of compaction with several maintenance processes, or an fsync that follows a compaction."""

import argparse
import json
import os
import random
import signal
import tempfile
import time
from pathlib import Path
from typing import Any

from harness.cluster import BINARY, Cluster
from harness.network_cluster import NetworkCluster
from harness.processes import get_cpu_seconds, wait_until

MIB = 1 << 20
COMMAND_TIMEOUT_SECONDS = 900


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=["backlog", "fsync"])
    parser.add_argument("--binary", type=Path, default=BINARY)
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"), help="where the cluster is created")
    parser.add_argument("--process-counts", type=int, nargs="+", default=[1, 4], help="backlog")
    parser.add_argument("--file-count", type=int, default=96, help="backlog")
    parser.add_argument(
        "--link-mbit", type=int, default=200, help="backlog: the link of each maintenance process, or 0"
    )
    parser.add_argument("--extent-count", type=int, default=1_300_000, help="fsync")
    parser.add_argument("--rounds", type=int, default=3, help="fsync")
    return parser.parse_args()


def time_backlog(arguments: argparse.Namespace, directory: Path, process_count: int) -> dict[str, Any]:
    """The backlog consists of clones of a file that deltas of 1 MiB have aged. It needs root."""
    counts = {"meta": 1, "store": 6, "mount": 2, "maintenance": process_count}
    config = {"maintenance.interval": "1s", "maintenance.keep_revisions": 1, "maintenance.backup_interval": "0s"}
    config |= {"store_node.io_thread_count": "2", "mount.reserved_memory_size": "0"}
    with NetworkCluster(
        arguments.binary, directory, counts, 3, {"maintenance": arguments.link_mbit}, config
    ) as cluster:
        names = cluster.list_names("maintenance")
        for name in names:
            cluster.stop_node(name)
        writer, reader = map(cluster.get_mountpoint, cluster.list_names("mount"))
        deltas = ["--count", 32, "--max-delta", MIB, "--hot-percent", 0, "--cycles", 6, "--seed", 1]
        cluster.run("bench", writer, "--file", "file-0", "--size", "128MiB", *deltas)
        paths = [writer / f"file-{index}" for index in range(arguments.file_count)]
        for path in paths[1:]:
            cluster.run("clone", paths[0], path)
        cluster.run_with_config("gc", "--keep", 1)
        for name in names:
            cluster.start_node(name)
        for name in names:
            wait_until(lambda name=name: cluster.get_log_path(name).read_text().count("is ready") == 2)  # type: ignore[misc]
        start = time.monotonic()

        def read_metrics(metric: str) -> list[float]:
            return [cluster.get_metric(name, f"compaction_{metric}_total") for name in names]

        wait_until(
            lambda: sum(read_metrics("replaced_heads")) >= len(paths), "the backlog", COMMAND_TIMEOUT_SECONDS, 0.1
        )
        seconds, rewritten_bytes = time.monotonic() - start, read_metrics("rewritten_bytes")
        cpu_seconds = sum(get_cpu_seconds(cluster.processes[name].pid) for name in names)
        cluster.run_with_config("gc")
        for path in paths[:: len(paths) // 8 + 1]:
            cluster.run("bench", reader, "--file", path.name, "--workload", "verify")
    return {
        "seconds": round(seconds, 1),
        "cpu_seconds": round(cpu_seconds, 1),
        "rewritten_mib": [round(count / MIB) for count in rewritten_bytes],
    }


def time_fsyncs(arguments: argparse.Namespace, directory: Path) -> None:
    """A sparse file of tiny extents has the tree of an aged one. Compaction changes a few extents of every leaf."""
    size, generator = arguments.extent_count * 5 // 4 * MIB, random.Random()
    config = {"store.data_fragments": 1, "store.parity_fragments": 0, "maintenance.keep_revisions": 1}
    with Cluster(directory / "cluster", meta=1, maintenance=0, config=config, binary=arguments.binary) as cluster:
        path = cluster.mounts[0] / "file"
        options = [
            "--workload",
            "tiny",
            "--sparse",
            "--size",
            size,
            "--max-delta",
            16,
            "--hot-percent",
            0,
            "--threads",
            4,
        ]
        options += ["--count", arguments.extent_count // 4, "--cycles", 4]
        cluster.run("bench", path.parent, "--file", path.name, *options, timeout=COMMAND_TIMEOUT_SECONDS)
        expected: dict[int, bytes] = {}

        def run_cycle(descriptor: int, kind: str) -> None:
            received_bytes = cluster.get_stats()["store_received_bytes"]
            # Like the main job: the writes touch every leaf, and take 3 s.
            for _ in range(30):
                for offset in generator.sample(range(MIB, size, 4096), 200):
                    expected[offset] = generator.randbytes(4096)
                    os.pwrite(descriptor, expected[offset], offset)
                time.sleep(0.1)
            start = time.monotonic()
            os.fsync(descriptor)
            seconds = time.monotonic() - start
            received_mib = (cluster.get_stats()["store_received_bytes"] - received_bytes) / MIB
            print(json.dumps({"after": kind, "fsync_seconds": round(seconds, 3), "received_mib": round(received_mib)}))

        with path.open("r+b", buffering=0) as file:
            run_cycle(file.fileno(), "open")
            for _ in range(arguments.rounds):
                run_cycle(file.fileno(), "commit")
                name = cluster.add_node("maintenance", {"maintenance.interval": "1s"})["name"]
                wait_until(lambda name=name: cluster.get_metric(name, "compaction_replaced_heads_total"), timeout=600)  # type: ignore[misc]
                cluster.run_cluster_command("remove", name)
                run_cycle(file.fileno(), "compaction")
        with (cluster.mounts[1] / path.name).open("rb", buffering=0) as file:
            for offset, data in sorted(expected.items())[::10]:
                assert os.pread(file.fileno(), len(data), offset) == data, f"wrong bytes at offset {offset}"


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is stopped and deleted.
    for process_count in arguments.process_counts if arguments.scenario == "backlog" else [0]:
        with tempfile.TemporaryDirectory(dir=arguments.directory, prefix="compaction-") as directory:
            if arguments.scenario == "fsync":
                time_fsyncs(arguments, Path(directory))
            else:
                print(
                    json.dumps({"processes": process_count} | time_backlog(arguments, Path(directory), process_count))
                )


if __name__ == "__main__":
    main()
