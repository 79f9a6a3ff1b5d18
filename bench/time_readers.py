"""Times the delta cycle beside readers of its file, and what the readers pay for it.

Each `--variant` has config values for the mount, separated by commas. The cycles go to store nodes that discard, so
that the mount is the limit. The warm reads use a stored file, on a mount that has only read it and again after that
mount has edited it.
"""

import argparse
import contextlib
import mmap
import os
import random
import threading
import time
import uuid
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.measurements import BASE_FILE, GIB, MIB, Session
from bench.read_support import Samples, add_cluster_options, print_samples, start_session
from bench.systems import Mount, SparseFs

PAGE_SIZE = 4096
# The deltas stay below SPAN, and the scanning reader above it, because discarded chunks cannot be read.
SPAN = 700 * GIB
SCAN_BYTES_PER_SECOND = 256 * MIB
VARIANTS = ["mount.passthrough=false", "mount.passthrough=true"]


@contextlib.contextmanager
def map_file(path: Path, flags: int) -> Iterator[mmap.mmap]:
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, flags, mmap.PROT_READ) as mapping:
        yield mapping


@contextlib.contextmanager
def scan_in_background(path: Path) -> Iterator[None]:
    stop_event = threading.Event()

    def scan_file(descriptor: int) -> None:
        buffer, offset = bytearray(4 * MIB), SPAN
        while not stop_event.wait(len(buffer) / SCAN_BYTES_PER_SECOND):
            offset += os.preadv(descriptor, [buffer], offset)

    with path.open("rb") as file, ThreadPoolExecutor(1) as executor:
        scan = executor.submit(scan_file, file.fileno())
        try:
            yield
        finally:
            stop_event.set()
        scan.result()


READERS: dict[str, Callable[[Path], contextlib.AbstractContextManager[object]]] = {
    "alone": contextlib.nullcontext,
    "idle": lambda path: path.open("rb"),
    "idle first": lambda path: path.open("rb"),
    "scan": scan_in_background,
    "private map": lambda path: map_file(path, mmap.MAP_PRIVATE),
    "shared map": lambda path: map_file(path, mmap.MAP_SHARED),
}


def measure_cycles(system: SparseFs, session: Session, mount: Mount, delta_count: int, samples: Samples) -> None:
    """Each cycle has a new file, since discarded chunks cannot be read. "Idle first" precedes any local edit."""
    file_names = {name: f"{uuid.uuid4()}.bin" for name in ["warm-up", *random.sample(list(READERS), len(READERS))]}
    with system.open_mount() as other_mount:
        for name, file_name in file_names.items():
            session.run_workload("publish", file_name, "--sparse", "--size=800GiB", mount=other_mount)
            if name != "idle first":
                session.run_workload("cycle", file_name, "--count=1", mount=mount)
    rates = {}
    with system.inject_faults("--discard"):
        for name, file_name in file_names.items():
            with READERS.get(name, READERS["alone"])(mount.path / file_name):
                options = ["--hot-percent=0", f"--span={SPAN}", f"--count={delta_count}"]
                record = session.run_workload("cycle", file_name, *options, mount=mount)
            rates[name] = record["written_bytes"] / record["elapsed_seconds"] / GIB
    samples["cycle GiB/s"].append(rates["alone"])
    for name in list(READERS)[1:]:
        samples[f"{name} x"].append(rates[name] / rates["alone"])


def time_random_reads(path: Path) -> float:
    """Returns microseconds per read. Nine in ten go to a hundredth of the file."""
    generator, page_count = random.Random(1), path.stat().st_size // PAGE_SIZE
    offsets = [generator.randrange(page_count // (100 if index % 10 else 1)) * PAGE_SIZE for index in range(5000)]
    with path.open("rb") as file:
        start_time = time.monotonic()
        for offset in offsets:
            os.pread(file.fileno(), PAGE_SIZE, offset)
        return (time.monotonic() - start_time) * 1e6 / len(offsets)


def measure_scan(path: Path) -> float:
    buffer, start_time = bytearray(4 * MIB), time.monotonic()
    with path.open("rb", buffering=0) as file:
        while file.readinto(buffer):
            pass
        return file.tell() / GIB / (time.monotonic() - start_time)


def measure_mapped_scan(path: Path) -> float:
    start_time = time.monotonic()
    with map_file(path, mmap.MAP_PRIVATE) as mapping:
        while mapping.read(MIB // 16):
            pass
        return len(mapping) / GIB / (time.monotonic() - start_time)


def measure_warm_reads(path: Path, label: str, samples: Samples) -> None:
    for name, measure in {
        "read GiB/s": measure_scan,
        "4KiB us": time_random_reads,
        "mmap GiB/s": measure_mapped_scan,
    }.items():
        measure(path)
        samples[f"{label} {name}"].append(measure(path))


def main(argument_list: list[str]) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_options(parser)
    parser.add_argument("--variant", action="append", metavar="KEY=VALUE", help=f"default: {' '.join(VARIANTS)}")
    parser.add_argument("--count", type=int, default=500, help="deltas per cycle")
    parser.add_argument("--size-mib", type=int, default=1536, help="of the file for the warm reads")
    arguments = parser.parse_args(argument_list)
    samples: dict[str, Samples] = {variant: defaultdict(list) for variant in arguments.variant or VARIANTS}
    with contextlib.ExitStack() as cleanups:
        system, session = start_session(arguments, arguments.binary, cleanups)
        session.run_cold("publish", BASE_FILE, f"--size={arguments.size_mib * MIB}")
        for variant in list(samples) * arguments.rounds:
            with system.open_mount(variant.split(",")) as mount:
                measure_warm_reads(mount.path / BASE_FILE, "unedited", samples[variant])
                record = session.run_workload("cycle", BASE_FILE, "--count=6", mount=mount)
                measure_warm_reads(mount.path / BASE_FILE, "edited", samples[variant])
                measure_cycles(system, session, mount, arguments.count, samples[variant])
        session.verify_file(BASE_FILE, record)
    print_samples(samples)
