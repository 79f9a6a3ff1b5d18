"""Times the delta cycle with 4+2, and reports the CPU time of the mount and of the six store nodes apart.

Every cycle writes deltas of 1 to 16 MiB from 32 threads into a new sparse 800 GiB file. With `discard` the nodes
verify the fragments and drop them, which leaves the mount as the limit. With `tmpfs` and `disk` they store them, and a
second mount checks every byte.
"""

import argparse
import contextlib
import statistics
from pathlib import Path

from bench.measurements import GIB, UNIFORM_FILE_ARGUMENTS, Record, Session, Sizes, describe_machine
from bench.run_suite import create_temporary_directory
from bench.systems import SparseFs
from harness.cluster import BINARY

STORE_KINDS = ("discard", "tmpfs", "disk")
STORE_COUNT = 6
WARM_UP_DIVISOR = 3
# Repair would spend CPU time on the discarded fragments.
DEFAULT_SETTINGS = ["maintenance.interval=1h"]


def parse_arguments(argument_list: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_option = parser.add_argument
    add_option("--stores", nargs="+", choices=STORE_KINDS, default=["discard", "tmpfs"], help="where fragments go")
    add_option("--binary", type=Path, action="append", help="the sparsefs under test; repeat it to alternate several")
    add_option("--bench-binary", type=Path, default=BINARY, help="supplies `sparsefs bench` for every binary")
    add_option("--count", type=int, default=1000, help="deltas per cycle; 1000 are 8.3 GiB")
    add_option("--cycles", type=int, default=1, help="timed cycles on each cluster, after one to warm up")
    add_option("--rounds", type=int, default=3, help="new clusters for each binary and kind of store")
    add_option("--set", action="append", default=[], metavar="KEY=VALUE", help="a config value for every node")
    add_option("--data-directory", type=Path, default=Path("/var/tmp"), help="on the disk to measure")
    add_option("--tmpfs-directory", type=Path, default=Path("/dev/shm"), help="needs 1.5 times the written bytes")
    add_option("--timeout", type=float, default=300, help="seconds for one cycle")
    arguments = parser.parse_args(argument_list)
    if min(arguments.count, arguments.cycles, arguments.rounds) < 1:
        parser.error("--count, --cycles and --rounds must be positive")
    arguments.binary = arguments.binary or [BINARY]
    return arguments


def measure_cycles(arguments: argparse.Namespace, binary: Path, store_kind: str) -> list[Record]:
    with contextlib.ExitStack() as cleanups:
        directory = create_temporary_directory(arguments.data_directory, cleanups)
        tmpfs_directory = create_temporary_directory(arguments.tmpfs_directory, cleanups)
        system = SparseFs(directory, cleanups, binary.absolute(), STORE_COUNT, DEFAULT_SETTINGS + arguments.set)
        if store_kind == "tmpfs":
            system.move_stores(tmpfs_directory)
        if store_kind == "discard":
            cleanups.enter_context(system.inject_faults("--discard"))
        session = Session(system, arguments.bench_binary.absolute(), Sizes(1), arguments.timeout)
        records = {}
        with system.open_mount() as mount:
            for index in range(arguments.cycles + 1):
                delta_count = arguments.count if index else max(1, arguments.count // WARM_UP_DIVISOR)
                name = f"cycle-{index}.bin"
                cycle_arguments = [*UNIFORM_FILE_ARGUMENTS, f"--count={delta_count}", f"--seed={index + 1}"]
                records[name] = session.run_workload("cycle", name, *cycle_arguments, mount=mount)
        if store_kind != "discard":
            for name, record in records.items():
                session.run_cold("verify", name, f"--digest={record['digest']}", "--skip-holes")
        return list(records.values())[1:]


def format_samples(samples: list[float]) -> str:
    if len(samples) == 1:
        return f"{samples[0]:.2f}"
    return f"{statistics.median(samples):.2f} ({min(samples):.2f}-{max(samples):.2f})"


def format_records(records: list[Record]) -> str:
    rate = format_samples([record["written_bytes"] / record["elapsed_seconds"] / GIB for record in records])
    mount_cpu = format_samples([record["mount_cpu_seconds_per_gib"] for record in records])
    node_cpu = format_samples([record["node_cpu_seconds_per_gib"] for record in records])
    return f"{rate} GiB/s; CPU s/GiB: mount {mount_cpu}, nodes {node_cpu}"


def main(argument_list: list[str]) -> int:
    arguments = parse_arguments(argument_list)
    records: dict[tuple[str, Path], list[Record]] = {
        (store_kind, binary): [] for store_kind in arguments.stores for binary in arguments.binary
    }
    for _ in range(arguments.rounds):
        for (store_kind, binary), samples in records.items():
            samples += measure_cycles(arguments, binary, store_kind)
    print(describe_machine())
    for (store_kind, binary), samples in records.items():
        print(f"{store_kind} {binary}: {format_records(samples)}")
    return 0
