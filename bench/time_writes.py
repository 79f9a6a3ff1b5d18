"""Times one host's writes with 4+2: the cycle alone and beside readers, tiny writes, publishing and a mapped edit.

The nodes discard the fragments of the cycles, which leaves the mount as the limit. They store those of the other rows
on tmpfs, and a second mount checks every byte. A row that ends in `-serialized` has mount.passthrough = false. The
`pipeline` rows time bench/roofline/pipeline_fs.cc, which needs `make build-all`.
"""

import argparse
import contextlib
import mmap
import os
import random
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from bench.cpu_breakdown import read_idle_seconds, read_thread_times, sample_stages
from bench.measurements import GIB, MIB, REMOTE_PROFILE, UNIFORM_FILE_ARGUMENTS, Session, Sizes, describe_machine
from bench.rooflines import PipelineFs
from bench.run_suite import create_temporary_directory
from bench.systems import BenchError, Mount, SparseFs
from bench.time_cycle import DEFAULT_SETTINGS, STORE_COUNT, format_samples
from bench.time_edits import create_aged_file
from harness.cluster import BINARY

FILE_SIZE = 800 * GIB
AGED_DELTA_COUNT = 3000
SCAN_OFFSET = 700 * GIB  # The deltas stay below it, because discarded fragments cannot be read.
DISCARDED_ROWS = ("random", "bf16", "remote", "idle-reader", "scanning-reader", "mapping", "aged", "random-serialized")
STORED_ROWS = ("tiny", "tiny-serialized", "publish", "memmap")
# The options of pipeline_fs and of its sinks.
PIPELINE_ROWS = {
    "pipeline": ([], []),
    "pipeline-inline": (["--inline"], []),
    "pipeline-drop": ([], ["--drop"]),
    "pipeline-inline-drop": (["--inline"], ["--drop"]),
}

Figures = dict[str, float]


def parse_arguments(argument_list: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_option = parser.add_argument
    add_option("--rows", nargs="+", choices=[*DISCARDED_ROWS, *STORED_ROWS, *PIPELINE_ROWS], default=["random", "bf16"])
    add_option("--binary", type=Path, action="append", help="the sparsefs under test; repeat it to alternate several")
    add_option("--bench-binary", type=Path, default=BINARY, help="supplies `sparsefs bench` for every binary")
    add_option("--count", type=int, default=1500, help="deltas per cycle; the `aged` row has 3,000")
    add_option("--tiny-count", type=int, default=200_000)
    add_option("--size-mib", type=int, default=2048, help="of the published file; the mapped edit changes a quarter")
    add_option("--rounds", type=int, default=3, help="new clusters for each binary")
    add_option("--profile", action="store_true", help="also print the CPU s/GiB of each cycle's stages; needs perf")
    add_option("--set", action="append", default=[], metavar="KEY=VALUE", help="a config value for every node")
    arguments = parser.parse_args(argument_list)
    arguments.binary = arguments.binary or [BINARY]
    return arguments


@contextlib.contextmanager
def run_reader(row: str, path: Path) -> Iterator[None]:
    """Keeps the reader that `row` names on the file, if it names one."""
    with contextlib.ExitStack() as cleanups:
        if row == "idle-reader":
            cleanups.enter_context(path.open("rb")).read(1)
        elif row == "mapping":
            file = cleanups.enter_context(path.open("r+b"))
            cleanups.enter_context(mmap.mmap(file.fileno(), 0))[SCAN_OFFSET] = 1
        elif row == "scanning-reader":
            command = ["dd", f"if={path}", "of=/dev/null", "bs=1M", f"skip={SCAN_OFFSET // MIB}", "status=none"]
            cleanups.callback(cleanups.enter_context(subprocess.Popen(command)).kill)
        yield


def create_cycle_file(session: Session, mount: Mount, row: str, name: str) -> None:
    path = mount.path / name
    session.run_workload("publish", name, *UNIFORM_FILE_ARGUMENTS, mount=mount)
    if row == "aged":  # `sparsefs bench` finds its description of the file in the first MiB.
        with path.open("r+b") as file:
            header = file.read(MIB)
        create_aged_file(path, FILE_SIZE)
        with path.open("r+b") as file:
            file.write(header)


def measure_cycle(arguments: argparse.Namespace, session: Session, mount: Mount, row: str, count: int) -> Figures:
    name = f"{row}-{count}.bin"
    if row not in PIPELINE_ROWS:
        create_cycle_file(session, mount, row, name)
    options = [*UNIFORM_FILE_ARGUMENTS, f"--count={count}", f"--data={'bf16' if row == 'bf16' else 'random'}"]
    if row in ("scanning-reader", "mapping"):
        options.append(f"--span={SCAN_OFFSET}")
    pids = {"mount": [mount.pid], "nodes": session.system.list_store_pids()}
    is_profiled = arguments.profile and count >= arguments.count
    with run_reader(row, mount.path / name), sample_stages(pids) if is_profiled else contextlib.nullcontext() as stages:
        initial_times, initial_idle_seconds = read_thread_times([mount.pid]), read_idle_seconds()
        start_time = time.monotonic()
        record = session.run_workload("cycle", name, *options, mount=mount)
        idle_core_count = (read_idle_seconds() - initial_idle_seconds) / (time.monotonic() - start_time)
        thread_times = {key: value - initial_times[key] for key, value in read_thread_times([mount.pid]).items()}
    gib_count = record["written_bytes"] / GIB
    if stages:
        for group, seconds in (stages | {"threads": thread_times}).items():
            costs = sorted(((stage, value / gib_count) for stage, value in seconds.items()), key=lambda item: -item[1])
            print(row, group, *(f"{stage}={cost:.2f}" for stage, cost in costs if cost >= 0.005), flush=True)
    return {
        "GiB/s": gib_count / record["elapsed_seconds"],
        "mount s/GiB": record["mount_cpu_seconds_per_gib"],
        "nodes s/GiB": record["node_cpu_seconds_per_gib"],
        "fsync s": record["flush_seconds"],
        "idle cores": idle_core_count,
    }


def measure_mapped_edit(system: SparseFs, mount: Mount, size: int) -> Figures:
    """As numpy.memmap does: stores to scattered rows of a sparse file, then msync and munmap."""
    rows = {index * MIB: os.urandom(MIB) for index in random.sample(range(size // MIB), size // MIB // 4)}
    with (mount.path / "memmap.bin").open("w+b") as file:
        file.truncate(size)
        start_time = time.monotonic()
        with mmap.mmap(file.fileno(), size) as mapping:
            for offset, data in rows.items():
                mapping[offset : offset + MIB] = data
            mapping.flush()
    elapsed_seconds = time.monotonic() - start_time
    with system.open_mount() as second_mount, (second_mount.path / "memmap.bin").open("rb") as file:
        for offset in range(0, size, MIB):
            if file.read(MIB) != rows.get(offset, bytes(MIB)):
                raise BenchError(f"memmap.bin has wrong bytes in the MiB at offset {offset}")
    return {"s": elapsed_seconds}


def measure_stored_row(arguments: argparse.Namespace, session: Session, mount: Mount, row: str) -> Figures:
    assert isinstance(session.system, SparseFs)
    size = arguments.size_mib * MIB
    if row == "memmap":
        return measure_mapped_edit(session.system, mount, size)
    options = [] if row == "publish" else ["--sparse", f"--count={arguments.tiny_count}"]
    record = session.run_workload(row.partition("-")[0], row, f"--size={size}", *options, mount=mount)
    session.verify_file(row, record)
    return {"s": record["elapsed_seconds"], "mount s/GiB": record["mount_cpu_seconds_per_gib"]}


def measure_product(arguments: argparse.Namespace, binary: Path, rows: list[str]) -> Iterator[tuple[str, Figures]]:
    with contextlib.ExitStack() as cleanups:
        directory = create_temporary_directory(Path("/dev/shm"), cleanups)
        system = SparseFs(directory, cleanups, binary.absolute(), STORE_COUNT, DEFAULT_SETTINGS + arguments.set)
        session = Session(system, arguments.bench_binary.absolute(), Sizes(1), timeout=300)
        for is_serialized in (False, True):
            mount_rows = [row for row in rows if row.endswith("-serialized") == is_serialized]
            # `cluster up` turns the default reserve off, because its mounts share one machine.
            mount_settings = ["mount.reserved_memory_size=512MiB"] + ["mount.passthrough=false"] * is_serialized
            if not mount_rows:
                continue
            with system.open_mount(mount_settings) as mount:
                with system.inject_faults("--discard"):
                    measure_cycle(arguments, session, mount, f"warm-up-{is_serialized}", arguments.count // 5)
                for row in (row for row in mount_rows if row in DISCARDED_ROWS):
                    with system.inject_faults("--discard", *(REMOTE_PROFILE if row == "remote" else ())):
                        count = AGED_DELTA_COUNT if row == "aged" else arguments.count
                        yield row, measure_cycle(arguments, session, mount, row, count)
                for row in (row for row in mount_rows if row in STORED_ROWS):
                    yield row, measure_stored_row(arguments, session, mount, row)


def measure_pipeline(arguments: argparse.Namespace, row: str) -> Figures:
    with contextlib.ExitStack() as cleanups:
        directory = create_temporary_directory(Path("/dev/shm"), cleanups)
        system = PipelineFs(directory, cleanups, arguments.bench_binary.absolute().parent, *PIPELINE_ROWS[row])
        session = Session(system, arguments.bench_binary.absolute(), Sizes(1), timeout=300)
        with system.open_mount() as mount:
            measure_cycle(arguments, session, mount, row, arguments.count // 5)
            return measure_cycle(arguments, session, mount, row, arguments.count)


def main(argument_list: list[str]) -> int:
    arguments = parse_arguments(argument_list)
    samples: dict[str, list[Figures]] = defaultdict(list)
    product_rows = [row for row in arguments.rows if row not in PIPELINE_ROWS]
    for _ in range(arguments.rounds):
        for binary in arguments.binary if product_rows else []:
            for row, figures in measure_product(arguments, binary, product_rows):
                samples[f"{binary} {row}" if len(arguments.binary) > 1 else row].append(figures)
        for row in (row for row in arguments.rows if row in PIPELINE_ROWS):
            samples[row].append(measure_pipeline(arguments, row))
    print(describe_machine())
    for label, rounds in samples.items():
        columns = {unit: [figures[unit] for figures in rounds] for unit in rounds[0]}
        print(f"{label}:", ", ".join(f"{format_samples(values)} {unit}" for unit, values in columns.items()))
    return 0
