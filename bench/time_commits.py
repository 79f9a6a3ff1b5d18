"""Times small commits, one at a time and 2,000 at one instant: `python -m bench.time_commits [BINARY...]`.

Several binaries take turns, each on a cluster of its own. Every byte is then read through another mount.
"""

import argparse
import contextlib
import multiprocessing
import os
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.synchronize import Barrier
from pathlib import Path

from harness.cluster import BINARY, Cluster
from harness.minio_server import install_test_credentials

PAGE_SIZE = 4096
COMMITS_PER_TURN = 100
BURST_MOUNT_COUNT = 8
BURST_TIMEOUT_SECONDS = 300


def verify_file(path: Path, expected: bytes) -> None:
    if path.read_bytes() != expected:
        raise RuntimeError(f"{path} differs from what was written")


def time_serial_commits(cluster: Cluster, name: str) -> list[float]:
    """Returns the milliseconds of each fsync of one new page."""
    data = os.urandom(COMMITS_PER_TURN * PAGE_SIZE)
    durations = []
    with (cluster.mounts[0] / name).open("wb", buffering=0) as file:
        for offset in range(0, len(data), PAGE_SIZE):
            file.write(data[offset : offset + PAGE_SIZE])
            start_time = time.perf_counter()
            os.fsync(file.fileno())
            durations.append(1000 * (time.perf_counter() - start_time))
    verify_file(cluster.mounts[1] / name, data)
    return durations


def time_serial_cycles(cluster: Cluster, name: str) -> list[float]:
    """Returns the milliseconds of each open, write of one new page, fsync and close."""
    data = os.urandom(COMMITS_PER_TURN * PAGE_SIZE)
    durations = []
    for offset in range(0, len(data), PAGE_SIZE):
        start_time = time.perf_counter()
        with (cluster.mounts[0] / name).open("r+b" if offset else "wb", buffering=0) as file:
            os.pwrite(file.fileno(), data[offset : offset + PAGE_SIZE], offset)
            os.fsync(file.fileno())
        durations.append(1000 * (time.perf_counter() - start_time))
    verify_file(cluster.mounts[1] / name, data)
    return durations


def commit_at_barrier(directory: Path, contents: list[bytes], barrier: Barrier) -> None:
    """Writes one file for each of `contents`, and syncs them all between two waits for `barrier`."""
    directory.mkdir()
    start_barrier = threading.Barrier(len(contents), barrier.wait)  # type: ignore[arg-type]
    end_barrier = threading.Barrier(len(contents), barrier.wait)  # type: ignore[arg-type]

    def commit_file(index: int) -> None:
        with (directory / str(index)).open("wb", buffering=0) as file:
            file.write(contents[index])
            start_barrier.wait()
            os.fsync(file.fileno())
            end_barrier.wait()

    with ThreadPoolExecutor(len(contents)) as pool:
        list(pool.map(commit_file, range(len(contents))))


def count_appends(cluster: Cluster) -> int:
    return int(sum(cluster.get_metric(node["name"], "log_appends_total") for node in cluster.list_nodes()))


def time_burst(cluster: Cluster, name: str, commit_count: int) -> str:
    barrier = multiprocessing.Barrier(len(cluster.mounts) + 1, timeout=BURST_TIMEOUT_SECONDS)
    contents = [[os.urandom(PAGE_SIZE) for _ in range(commit_count // len(cluster.mounts))] for _ in cluster.mounts]
    processes = [
        multiprocessing.Process(target=commit_at_barrier, args=(mount / f"{name}-{index}", contents[index], barrier))
        for index, mount in enumerate(cluster.mounts)
    ]
    for process in processes:
        process.start()
    while barrier.n_waiting < len(processes) and all(process.is_alive() for process in processes):
        time.sleep(0.1)
    initial_append_count = count_appends(cluster)
    barrier.wait()
    start_time = time.perf_counter()
    barrier.wait()
    seconds = time.perf_counter() - start_time
    append_count = count_appends(cluster) - initial_append_count
    for index, process in enumerate(processes):
        process.join()
        for file_index, expected in enumerate(contents[index]):
            verify_file(cluster.mounts[index - 1] / f"{name}-{index}" / str(file_index), expected)
    return f"{sum(map(len, contents))} commits in {seconds:.2f} s, with {append_count} appends"


def report_serial_commits(clusters: list[Cluster], run_index: int, turn_count: int, kind: str) -> None:
    time_turn = {"fsync": time_serial_commits, "cycle": time_serial_cycles}[kind]
    durations: list[list[float]] = [[] for _ in clusters]
    for turn_index in range(turn_count):
        for cluster, values in zip(clusters, durations, strict=True):
            values += time_turn(cluster, f"{kind}-{run_index}-{turn_index}")
    percentiles = [statistics.quantiles(values, n=100) for values in durations]
    for cluster, values in zip(clusters, percentiles, strict=True):
        print(
            f"run {run_index}, {kind}, {cluster.binary}: p50 {values[49]:.2f} ms, p99 {values[98]:.2f} ms, "
            f"p99 ratio to the first binary {values[98] / percentiles[0][98]:.2f}",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="*", type=Path, default=[BINARY])
    parser.add_argument("--backend", choices=["nodes", "s3"], default="nodes")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--commits", type=int, default=2000, help="in each run, and in each burst")
    parser.add_argument("--no-bursts", action="store_true")
    options = parser.parse_args()
    install_test_credentials()
    config = {"cache.size": "64MiB", "mount.staging_size": "256MiB", "mount.reserved_memory_size": 0}
    with contextlib.ExitStack() as stack:
        clusters = [
            stack.enter_context(Cluster(binary=binary.absolute(), backend=options.backend, config=config))
            for binary in options.binaries
        ]
        for cluster in clusters:
            time_serial_commits(cluster, "warm-up")
        for run_index in range(options.runs):
            for kind in ("fsync", "cycle"):
                report_serial_commits(clusters, run_index, max(1, options.commits // COMMITS_PER_TURN), kind)
        if options.no_bursts:
            return
        for cluster in clusters:
            while len(cluster.mounts) < BURST_MOUNT_COUNT:
                cluster.add_mount()
        for run_index in range(options.runs):
            for cluster in clusters:
                result = time_burst(cluster, f"burst-{run_index}", options.commits)
                print(f"run {run_index}, {cluster.binary}: {result}", flush=True)


if __name__ == "__main__":
    main()
