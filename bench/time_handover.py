"""Measures how long a handover pauses calls: `python -m bench.time_handover`."""

import multiprocessing
import os
import re
import time
from collections.abc import Callable
from multiprocessing.connection import Connection
from pathlib import Path

from harness.cluster import Cluster

MIB = 1 << 20
HANDOVER_COUNT = 5
KNOWN_FILE_COUNT = 20_000
DATA = os.urandom(16 * MIB)


def write_slowly(descriptor: int, index: int) -> None:
    os.pwrite(descriptor, DATA[:4096], index * 4096)
    time.sleep(0.001)


def write_and_sync(descriptor: int, index: int) -> None:
    os.pwrite(descriptor, DATA[:MIB], index * MIB + 1)
    os.fsync(descriptor)


def write_at_full_speed(descriptor: int, index: int) -> None:
    os.pwrite(descriptor, DATA, index % 64 * len(DATA) + index)


def report_longest_steps(connection: Connection, path: Path, run_step: Callable[[int, int], None]) -> None:
    """Runs steps between each two messages, and replies with the seconds of the longest."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    index = 0
    while connection.recv():
        longest_seconds = 0.0
        while not connection.poll():
            start = time.monotonic()
            run_step(descriptor, index := index + 1)
            longest_seconds = max(longest_seconds, time.monotonic() - start)
        connection.recv()
        connection.send(longest_seconds)


def time_handovers(cluster: Cluster, label: str, run_step: Callable[[int, int], None]) -> None:
    connection, child_connection = multiprocessing.Pipe()
    arguments = (child_connection, cluster.mounts[0] / label, run_step)
    writer = multiprocessing.Process(target=report_longest_steps, args=arguments, daemon=True)
    writer.start()
    pauses = []
    for _ in range(HANDOVER_COUNT):
        connection.send(True)
        cluster.restart("mount-0")
        connection.send(True)
        pauses.append(round(1000 * connection.recv()))
    connection.send(False)
    writer.join()
    frozen = [int(text) for text in re.findall(r"frozen for (\d+) ms", cluster.read_node_log("mount-0"))]
    print(f"{label}: longest call {pauses} ms, frozen {frozen[-HANDOVER_COUNT:]} ms", flush=True)


def create_files(directory: Path, count: int = 500) -> None:
    directory.mkdir()
    for index in range(count):
        os.mknod(directory / str(index))


def main() -> None:
    with Cluster(stores=1, meta=1, mounts=1, maintenance=0) as cluster:
        for run_step in (write_slowly, write_and_sync, write_at_full_speed):
            time_handovers(cluster, run_step.__name__, run_step)
        with multiprocessing.Pool(20) as pool:
            pool.map(create_files, [cluster.mounts[0] / str(index) for index in range(KNOWN_FILE_COUNT // 500)])
        time_handovers(cluster, f"write_slowly beside {KNOWN_FILE_COUNT} known files", write_slowly)


if __name__ == "__main__":
    main()
