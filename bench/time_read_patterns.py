"""Measures reads that can waste time or bytes, and the delay of a watch. Every byte that is read is checked."""

import argparse
import contextlib
import json
import os
import random
import statistics
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy

from bench.measurements import MIB
from bench.read_support import Samples, print_samples
from harness.cluster import BINARY, Cluster

KIB = 1 << 10
# The length of a record, and the distance between two.
SCANS = {
    "sequential": (MIB, MIB),
    "backward": (MIB, -MIB),
    "4 KiB of each MiB": (4 * KIB, MIB),
    "64 KiB of each 256": (64 * KIB, 256 * KIB),
    "1 MiB of each 4": (MIB, 4 * MIB),
}


class Benchmark:
    def __init__(self, cluster: Cluster, size: int, latency_ms: int) -> None:
        self.cluster = cluster
        self.size = size
        self.latency_ms = latency_ms
        self.samples: dict[str, Samples] = defaultdict(lambda: defaultdict(list))
        self.writer_path, self.reader_path = (mount / "model" for mount in cluster.mounts)
        self.contents = bytearray()

    def publish_file(self) -> None:
        self.contents = bytearray(numpy.random.default_rng().bytes(self.size))
        self.writer_path.unlink(missing_ok=True)
        self.writer_path.write_bytes(self.contents)

    @contextlib.contextmanager
    def measure(self, name: str, useful_bytes: int) -> Iterator[None]:
        def get_received_bytes() -> int:
            stats = self.cluster.get_stats(1)
            return int(stats["store_received_bytes"] + stats["peer_received_bytes"])

        self.cluster.set_faults(latency_ms=self.latency_ms)
        previous_bytes, start_time = get_received_bytes(), time.monotonic()
        yield
        self.samples[name]["s"].append(time.monotonic() - start_time)
        self.samples[name]["downloaded/useful"].append((get_received_bytes() - previous_bytes) / useful_bytes)
        self.cluster.set_faults()

    def check_records(self, descriptor: int, offsets: range | list[int], length: int) -> None:
        for offset in offsets:
            if os.pread(descriptor, length, offset) != self.contents[offset : offset + length]:
                raise SystemExit(f"wrong bytes at offset {offset}")

    def scan_file(self, path: Path, length: int = MIB, stride: int = MIB) -> None:
        with open(path, "rb", buffering=0) as file:
            self.check_records(file.fileno(), range(0, self.size, abs(stride))[:: 1 if stride > 0 else -1], length)

    def measure_scans(self) -> None:
        for name, (length, stride) in SCANS.items():
            self.publish_file()
            with self.measure(name, self.size // abs(stride) * length):
                self.scan_file(self.reader_path, length, stride)

    def measure_changes(self) -> None:
        self.publish_file()
        self.scan_file(self.reader_path)
        for name, count, length in [("4-byte edit", 1, 4), ("8 deltas of 2 MiB", 8, 2 * MIB)]:
            with open(self.writer_path, "r+b", buffering=0) as file:
                for offset in random.sample(range(self.size - length), count):
                    self.contents[offset : offset + length] = delta = os.urandom(length)
                    os.pwrite(file.fileno(), delta, offset)
            with self.measure(f"scan after {name}", max(count * length, 64 * KIB)):
                self.scan_file(self.reader_path)

    def measure_mapped_edits(self) -> None:
        for length in (MIB, 8 * MIB):
            self.publish_file()
            offsets = [start + random.randrange(16 * MIB) for start in range(0, self.size, self.size // 8)]
            with self.measure(f"memmap edits of {length // MIB} MiB", len(offsets) * length):
                array = numpy.memmap(self.reader_path, "u1", "r+")
                for offset in offsets:
                    array[offset : offset + length] += 1
                array.flush()
            del array
            for offset in offsets:
                numpy.frombuffer(self.contents, "u1")[offset : offset + length] += 1
            self.scan_file(self.writer_path)
        self.publish_file()
        with self.measure("scan of a writable memmap", self.size):
            if not numpy.array_equal(numpy.memmap(self.reader_path, "u8", "r+"), numpy.frombuffer(self.contents, "u8")):
                raise SystemExit("wrong bytes in the mapping")

    def measure_own_writes(self) -> None:
        self.contents = bytearray(numpy.random.default_rng().bytes(128 * MIB))
        with open(self.reader_path, "w+b", buffering=0) as file:
            file.write(self.contents)
            os.fsync(file.fileno())
            with self.measure("100 reads of own writes", 100 * 8 * KIB):
                self.check_records(file.fileno(), random.sample(range(len(self.contents)), 100), 8 * KIB)

    def measure_watch(self) -> None:
        """The delay counts from the call of fsync, because the event can precede its return."""
        self.publish_file()
        command = [str(self.cluster.binary), "watch", str(self.reader_path), "--json"]
        delays = []
        with (
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process,
            open(self.writer_path, "r+b", buffering=0) as file,
        ):
            if not (process.stdout and process.stderr and process.stderr.readline().startswith(b"watching")):
                return  # An earlier release has no such command.
            for offset in random.sample(range(self.size - 4 * KIB), 300):
                os.pwrite(file.fileno(), os.urandom(4 * KIB), offset)
                start_time = time.monotonic()
                os.fsync(file.fileno())
                ranges = json.loads(process.stdout.readline())["ranges"]
                delays.append(1000 * (time.monotonic() - start_time))
                if ranges != [{"offset": offset, "length": 4 * KIB}]:
                    raise SystemExit(f"the event of a write at offset {offset} has the ranges {ranges}")
            process.terminate()
        self.samples["fsync call to event"]["p50 ms"].append(statistics.median(delays))
        self.samples["fsync call to event"]["p99 ms"].append(statistics.quantiles(delays, n=100)[-1])


PARTS: dict[str, Callable[[Benchmark], None]] = {
    "scans": Benchmark.measure_scans,
    "changes": Benchmark.measure_changes,
    "memmap": Benchmark.measure_mapped_edits,
    "own-writes": Benchmark.measure_own_writes,
    "watch": Benchmark.measure_watch,
}


def main(argument_list: list[str]) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=BINARY, help="the sparsefs under test")
    parser.add_argument("--rounds", type=int, default=3, help="repetitions")
    parser.add_argument("--size-mib", type=int, default=512, help="of the file, at least 256; the disk tier is off")
    parser.add_argument("--latency-ms", type=int, default=20, help="of each store request, except for the watch")
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=list(PARTS))
    arguments = parser.parse_args(argument_list)
    # Without a disk tier, the file exceeds the block cache, as a checkpoint does with the default one.
    with Cluster(stores=6, binary=arguments.binary.absolute(), config={"cache.size": 0}) as cluster:
        benchmark = Benchmark(cluster, arguments.size_mib * MIB, arguments.latency_ms)
        for part in arguments.parts * arguments.rounds:
            PARTS[part](benchmark)
    print_samples(benchmark.samples)
