"""A steady load on a NetworkCluster that records the duration of every call and checks every byte.

Four writers run cycles of 64 MiB without a pause. One host commits a small delta ten times a second, to sample the
latency of metadata. One reads cold ranges of 1 MiB.
"""

import argparse
import contextlib
import functools
import itertools
import json
import math
import multiprocessing
import os
import random
import signal
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import NamedTuple

from harness.cluster import BINARY
from harness.network_cluster import NetworkCluster
from harness.processes import wait_until

MIB = 1 << 20
FILE_SIZE = 192 * MIB
CYCLE_DELTA_SIZES = [size * MIB for size in (1, 3, 5, 7, 9, 10, 13, 16)]
SMALL_DELTA_SIZE = MIB // 4
WRITERS = [f"mount-{index}" for index in range(4)]
PROBE_HOST, READER_HOST = "mount-4", "mount-5"
HOST_MBIT = 500
# The memory of a host is scaled down with its link. The reader has no cache to speak of, so each of its reads is cold.
CONFIG = {
    "mount.reserved_memory_size": 0,
    "mount.staging_size": "64MiB",
    "cache.size": 0,
    "cache.memory_size": "32MiB",
    "maintenance.keep_revisions": 2,
    "store_node.io_thread_count": 2,
    "store_node.allow_fault_injection": True,
}


class Call(NamedTuple):
    kind: str
    start: float  # time.monotonic()
    end: float
    process_id: int


def add_cluster_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--binary", type=Path, default=BINARY)
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"), help="where the cluster is created")


@contextlib.contextmanager
def start_cluster(
    arguments: argparse.Namespace, store_count: int, rack_count: int, store_mbit: int, **config: object
) -> Iterator[NetworkCluster]:
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is stopped and deleted.
    counts = {"meta": 3, "store": store_count, "mount": len(WRITERS) + 2, "maintenance": 1}
    link_mbit = {"store": store_mbit, "mount": HOST_MBIT}
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory, prefix="fleet-load-") as directory,
        NetworkCluster(arguments.binary, Path(directory), counts, rack_count, link_mbit, CONFIG | config) as cluster,
    ):
        yield cluster


@contextlib.contextmanager
def lift_link_limits(cluster: NetworkCluster) -> Iterator[None]:
    names = cluster.list_names("store") + cluster.list_names("mount")
    for name in names:
        cluster.limit_link(name, None)
    yield
    for name in names:
        cluster.reset_link(name)


def compute_percentile(values: list[float], percent: int) -> float:
    return round(sorted(values)[math.ceil(percent / 100 * len(values)) - 1], 2)


class FleetLoad:
    """Runs from __enter__ to __exit__, which fails if a call has failed or a byte is wrong."""

    def __init__(self, cluster: NetworkCluster) -> None:
        self.cluster = cluster
        self.log_path = cluster.directory / "calls.jsonl"
        self.initial_bytes = os.urandom(FILE_SIZE)
        self.context = multiprocessing.get_context("fork")
        self.stop_event: Event = self.context.Event()
        self.processes: list[multiprocessing.process.BaseProcess] = []

    def __enter__(self) -> "FleetLoad":
        origin = self.get_path(WRITERS[0], "static")
        with lift_link_limits(self.cluster):
            origin.write_bytes(self.initial_bytes)
        clients: list[Callable[[], None]] = [self.run_reader]
        for host in [*WRITERS, PROBE_HOST]:
            self.cluster.run("clone", origin, origin.with_name(host))
            clients.append(functools.partial(self.run_writer, host))
        self.log_path.touch()
        self.processes = [self.context.Process(target=client, daemon=True) for client in clients]
        for process in self.processes:
            process.start()
        return self

    def __exit__(self, exception_type: object, *_: object) -> None:
        if exception_type is None:
            self.stop_event.set()
            for process in self.processes:
                process.join(120)
        for process in self.processes:
            process.kill()
        assert exception_type or all(process.exitcode == 0 for process in self.processes), "a client has failed"

    def get_path(self, host: str, name: str) -> Path:
        return self.cluster.get_mountpoint(host) / name

    @contextlib.contextmanager
    def record_call(self, kind: str) -> Iterator[None]:
        start = time.monotonic()
        yield
        with self.log_path.open("a") as log:
            log.write(json.dumps(Call(kind, start, time.monotonic(), os.getpid())) + "\n")

    def run_writer(self, host: str) -> None:
        is_probe = host == PROBE_HOST
        prefix, sizes = ("small_", [SMALL_DELTA_SIZE]) if is_probe else ("", CYCLE_DELTA_SIZES)
        expected_bytes = bytearray(self.initial_bytes)
        source = memoryview(os.urandom(FILE_SIZE))  # No two deltas are the same slice of it.
        slot_size = FILE_SIZE // len(CYCLE_DELTA_SIZES)

        def write_delta(descriptor: int, offset: int, data: memoryview) -> None:
            with self.record_call(prefix + "write"):
                assert os.pwrite(descriptor, data, offset) == len(data)

        with ThreadPoolExecutor(len(sizes)) as pool:
            while not self.stop_event.wait(0.1 if is_probe else 0):
                slots = random.sample(range(0, FILE_SIZE, slot_size), len(sizes))
                offsets = [slot + random.randrange(slot_size - size) for slot, size in zip(slots, sizes, strict=True)]
                deltas = [source[random.randrange(FILE_SIZE - size) :][:size] for size in sizes]
                with self.record_call(prefix + "cycle"):
                    with self.record_call("open"):
                        descriptor = os.open(self.get_path(host, host), os.O_RDWR)
                    list(pool.map(write_delta, itertools.repeat(descriptor), offsets, deltas))
                    with self.record_call(prefix + "fsync"):
                        os.fsync(descriptor)
                    os.close(descriptor)
                for offset, data in zip(offsets, deltas, strict=True):
                    expected_bytes[offset : offset + len(data)] = data
        other_host = WRITERS[0] if is_probe else WRITERS[WRITERS.index(host) - 1]
        assert self.get_path(other_host, host).read_bytes() == expected_bytes, f"{host} has wrong bytes"

    def run_reader(self) -> None:
        offsets = random.sample(range(0, FILE_SIZE, MIB), FILE_SIZE // MIB)
        with self.get_path(READER_HOST, "static").open("r+b", buffering=0) as file:  # Writable, to skip the page cache.
            for offset in itertools.takewhile(lambda _: not self.stop_event.wait(0.05), itertools.cycle(offsets)):
                with self.record_call("cold_read"):
                    data = os.pread(file.fileno(), MIB, offset)
                assert data == self.initial_bytes[offset : offset + MIB], f"wrong bytes at offset {offset}"

    def list_calls(self, start: float, end: float = math.inf) -> list[Call]:
        """Returns the finished calls that overlap the period."""
        assert all(process.is_alive() for process in self.processes), "a client has failed"
        calls = [Call(*json.loads(line)) for line in self.log_path.read_text().rpartition("\n")[0].splitlines()]
        return [call for call in calls if call.end > start and call.start < end]

    def wait_for_calls(self, end: float) -> None:
        """Returns once every call that had started before `end` has finished."""

        def count_later_clients() -> int:
            calls = [call for call in self.list_calls(end) if call.kind in ("open", "cold_read")]
            return len({call.process_id for call in calls if call.start > end})

        wait_until(lambda: count_later_clients() == len(self.processes), "the running calls", interval=0.25)

    def list_durations(self, kind: str, start: float, end: float) -> list[float]:
        return [call.end - call.start for call in self.list_calls(start, end) if call.kind == kind]
