"""What the benchmarks of reads share: their options, a 4+2 cluster with its store on tmpfs, and their report."""

import argparse
import contextlib
from pathlib import Path

from bench.measurements import Session, Sizes
from bench.run_suite import create_temporary_directory
from bench.systems import SparseFs
from bench.time_cycle import DEFAULT_SETTINGS, STORE_COUNT, format_samples
from harness.cluster import BINARY

# The samples of each figure, by its name and unit.
type Samples = dict[str, list[float]]


def add_cluster_options(parser: argparse.ArgumentParser) -> None:
    add_option = parser.add_argument
    add_option("--binary", type=Path, default=BINARY, help="the sparsefs under test, which also generates the load")
    add_option("--rounds", type=int, choices=range(1, 101), metavar="1..100", default=3, help="repetitions")
    add_option("--set", action="append", default=[], metavar="KEY=VALUE", help="a config value for every node")
    add_option("--data-directory", type=Path, default=Path("/var/tmp"), help="for etcd and the disk tiers")
    add_option("--tmpfs-directory", type=Path, default=Path("/dev/shm"), help="for the store: 1.5 times the data")
    add_option("--timeout", type=float, default=300, help="seconds for one workload")


def start_session(
    arguments: argparse.Namespace, binary: Path, cleanups: contextlib.ExitStack
) -> tuple[SparseFs, Session]:
    directory = create_temporary_directory(arguments.data_directory, cleanups)
    tmpfs_directory = create_temporary_directory(arguments.tmpfs_directory, cleanups)
    system = SparseFs(directory, cleanups, binary.absolute(), STORE_COUNT, DEFAULT_SETTINGS + arguments.set)
    system.move_stores(tmpfs_directory)
    return system, Session(system, arguments.binary.absolute(), Sizes(1), arguments.timeout)


def print_samples(samples_by_label: dict[str, Samples]) -> None:
    for label, samples in samples_by_label.items():
        print(f"{label}:", "; ".join(f"{name} {format_samples(values)}" for name, values in samples.items()))
