"""Measures what compression saves on the wire, and what it costs where no link limits the speed.

With files, such as real checkpoints, it writes unaligned deltas of 1 to 16 MiB from each, checks them through a second
mount, and prints the bytes sent per byte written with 4+2, with 12+3 and on S3.
Without, it alternates random and bf16 data on six store nodes whose data is in tmpfs, and prints the speeds.
"""

import argparse
import contextlib
import itertools
import os
import random
import statistics
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.measurements import GIB, MIB
from bench.read_support import Samples, add_cluster_options, print_samples, start_session
from bench.run_suite import create_temporary_directory
from bench.systems import BenchError
from bench.time_cycle import format_samples
from harness.cluster import Cluster
from harness.minio_server import install_test_credentials
from harness.processes import run_command

DATA_KINDS = ("random", "bf16")
# The data kind and the value of mount.compression.
VARIANTS = (("random", "false"), ("random", "true"), ("bf16", "true"))
SCHEMES = {"4+2": (4, 2), "12+3": (12, 3), "S3": None}
DELTA_COUNT = 100
MAX_DELTA_SIZE = 16 * MIB
PAGE_SIZE = 4096
FILE_ARGUMENTS = ("--sparse", "--size=800GiB", "--hot-percent=0")


def measure_sent_ratio(cluster: Cluster, name: str, source: memoryview) -> float:
    generator = random.Random(1)
    deltas = {}
    for index in range(DELTA_COUNT):
        length = generator.randint(MIB, MAX_DELTA_SIZE)
        start = generator.randint(0, len(source) - length)
        deltas[index * 2 * MAX_DELTA_SIZE + generator.randrange(MAX_DELTA_SIZE)] = source[start : start + length]
    initial_bytes = cluster.get_stats()["store_sent_bytes"]
    with (cluster.mounts[0] / name).open("wb", buffering=0) as file, ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda offset: os.pwrite(file.fileno(), deltas[offset], offset), deltas))
    with (cluster.mounts[1] / name).open("rb", buffering=0) as file:
        if any(os.pread(file.fileno(), len(delta), offset) != bytes(delta) for offset, delta in deltas.items()):
            raise BenchError(f"{name} differs from what was written")
    (cluster.mounts[0] / name).unlink()
    return float(cluster.get_stats()["store_sent_bytes"] - initial_bytes) / sum(map(len, deltas.values()))


def print_sent_ratios(arguments: argparse.Namespace) -> None:
    install_test_credentials()
    sources = {"random": os.urandom(4 * MAX_DELTA_SIZE)} | {path.name: path.read_bytes() for path in arguments.files}
    for label, scheme in SCHEMES.items():
        config = {"store.data_fragments": scheme[0], "store.parity_fragments": scheme[1]} if scheme else {}
        with contextlib.ExitStack() as cleanups:
            cluster = Cluster(
                create_temporary_directory(arguments.tmpfs_directory, cleanups) / "cluster",
                stores=sum(scheme or ()),
                meta=1,
                config={**config, "cache.size": "256MiB", **dict(text.split("=", 1) for text in arguments.set)},
                binary=arguments.binary,
                backend="nodes" if scheme else "s3",
            )
            cleanups.enter_context(cluster)
            ratios = {name: measure_sent_ratio(cluster, name, memoryview(data)) for name, data in sources.items()}
        print(f"{label}:", ", ".join(f"{name} {ratio:.3f}" for name, ratio in ratios.items()), flush=True)


def time_page_reads(directory: Path, offsets: list[int], samples: Samples) -> None:
    """Adds the median microseconds of a read of each data kind. They take turns, because wakeup times drift."""
    microseconds = defaultdict(list)
    with contextlib.ExitStack() as cleanups:
        # A writable handle bypasses the page cache.
        files = {kind: cleanups.enter_context((directory / kind).open("r+b", buffering=0)) for kind in DATA_KINDS}
        for offset, (kind, file) in itertools.product(offsets, files.items()):
            start_time = time.perf_counter()
            os.pread(file.fileno(), PAGE_SIZE, offset)
            microseconds[kind].append(1e6 * (time.perf_counter() - start_time))
    for kind, values in microseconds.items():
        samples[kind].append(statistics.median(values))


def print_page_read_times(arguments: argparse.Namespace, sources: list[Path]) -> None:
    samples: dict[str, Samples] = defaultdict(lambda: defaultdict(list))
    offsets = random.Random(1).sample(range(0, sources[0].stat().st_size, PAGE_SIZE), 400)
    with contextlib.ExitStack() as cleanups:
        system, session = start_session(arguments, arguments.binary, cleanups)
        run_command("cp", *sources, system.cluster.mounts[0])
        for _ in range(arguments.rounds):
            with system.open_mount() as mount:
                time_page_reads(mount.path, offsets, samples["4 KiB from the store, us"])
                time_page_reads(mount.path, offsets, samples["4 KiB from memory, us"])
            with system.open_mount(["cache.memory_size=16MiB"]) as mount:
                for kind in DATA_KINDS:
                    session.run_workload("read", kind, mount=mount)
                time_page_reads(mount.path, offsets, samples["4 KiB from the disk tier, us"])
    print_samples(samples)


def measure_speeds(arguments: argparse.Namespace, source: Path, setting: str) -> dict[str, float]:
    """`source` is a file of `sparsefs bench` that is named after its data kind."""
    size, figures = source.stat().st_size, {}
    with contextlib.ExitStack() as cleanups:
        system, session = start_session(arguments, arguments.binary, cleanups)
        cycle_arguments = [*FILE_ARGUMENTS, f"--count={arguments.count}", f"--data={source.name}"]
        with system.open_mount([setting]) as mount:
            with system.inject_faults("--discard"):
                session.run_workload("cycle", "warm-up", *cycle_arguments, mount=mount)
                records = {"discarded cycle": session.run_workload("cycle", "lost", *cycle_arguments, mount=mount)}
            records["cycle"] = session.run_workload("cycle", "edited", *cycle_arguments, mount=mount)
            start_time = time.monotonic()
            run_command("cp", source, mount.path / "copy")
            figures["cp, GiB/s"] = size / GIB / (time.monotonic() - start_time)
        session.run_cold("verify", "edited", f"--digest={records['cycle']['digest']}", "--skip-holes")
        records |= {workload: session.run_cold(workload, "copy") for workload in ("verify", "read", "mmap")}
    for name, record in records.items():
        figures[f"{name}, GiB/s"] = record["bytes_per_second"] / GIB
        figures[f"{name}, mount CPU s/GiB"] = record["mount_cpu_seconds_per_gib"]
    return figures


def print_speeds(arguments: argparse.Namespace) -> None:
    samples: defaultdict[str, list[list[float]]] = defaultdict(lambda: [[] for _ in VARIANTS])
    with contextlib.ExitStack() as cleanups:
        directory = create_temporary_directory(arguments.tmpfs_directory, cleanups)
        for kind in DATA_KINDS:
            file_arguments = [f"--file={kind}", f"--data={kind}", f"--size={arguments.size}"]
            run_command(arguments.binary, "bench", directory, "--workload=publish", *file_arguments)
        print_page_read_times(arguments, [directory / kind for kind in DATA_KINDS])
        for _ in range(arguments.rounds):
            for index, (kind, value) in enumerate(VARIANTS):
                for name, figure in measure_speeds(arguments, directory / kind, f"mount.compression={value}").items():
                    samples[name][index].append(figure)
    print("median (range):", " | ".join(f"{kind}, compression={value}" for kind, value in VARIANTS))
    for name, row in samples.items():
        print(f"{name}:", " | ".join(map(format_samples, row)))


def main(argument_list: list[str]) -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_options(parser)
    add_option = parser.add_argument
    add_option("files", nargs="*", type=Path, metavar="FILE", help="at least 16 MiB; it is read into memory")
    add_option("--count", type=int, default=1000, help="deltas per cycle; 1000 are 8.3 GiB")
    add_option("--size", default="3GiB", help="of the file that is copied and read")
    arguments = parser.parse_args(argument_list)
    if any(not path.is_file() or path.stat().st_size < MAX_DELTA_SIZE for path in arguments.files):
        parser.error("each FILE must have at least 16 MiB")
    arguments.binary = arguments.binary.absolute()
    if arguments.files:
        print_sent_ratios(arguments)
    else:
        print_speeds(arguments)
    return 0
