"""Times cold reads of whole files with read, mmap and cp, each on a new mount, and checks every byte.

With `--baseline`, the two binaries alternate, each on its own cluster, and the ratios are taken within a round.
"""

import argparse
import contextlib
import dataclasses
import time
from collections import defaultdict
from pathlib import Path

from bench.measurements import BASE_FILE, GIB, MIB, REMOTE_PROFILE, Session
from bench.read_support import Samples, add_cluster_options, print_samples, start_session
from bench.run_suite import create_temporary_directory
from bench.systems import run_on_mount

WORKLOADS = {"read": ("read", 1), "read8": ("read", 8), "mmap": ("mmap", 1), "mmap8": ("mmap", 8)}
METHODS = [*WORKLOADS, "cp"]


def time_copy(session: Session, tmpfs_directory: Path) -> float:
    with contextlib.ExitStack() as cleanups, session.system.open_mount() as mount:
        output_directory = create_temporary_directory(tmpfs_directory, cleanups)
        start_time = time.monotonic()
        run_on_mount(["cp", str(mount.path / BASE_FILE), str(output_directory)], mount, session.timeout)
        elapsed_seconds = time.monotonic() - start_time
        session.run_workload("verify", BASE_FILE, mount=dataclasses.replace(mount, path=output_directory))
    return elapsed_seconds


def time_method(session: Session, method: str, tmpfs_directory: Path) -> float:
    if method == "cp":
        return time_copy(session, tmpfs_directory)
    workload, stream_count = WORKLOADS[method]
    return float(session.run_cold(workload, BASE_FILE, f"--threads={stream_count}")["elapsed_seconds"])


def measure_size(arguments: argparse.Namespace, size_mib: int) -> dict[str, Samples]:
    samples: dict[str, Samples] = defaultdict(lambda: defaultdict(list))
    with contextlib.ExitStack() as cleanups:
        sessions = []
        for binary in filter(None, [arguments.baseline, arguments.binary]):
            system, session = start_session(arguments, binary, cleanups)
            # The first read of a file on tmpfs costs the store nodes more than later ones.
            session.run_and_verify("publish", BASE_FILE, f"--size={size_mib * MIB}")
            if arguments.remote:
                cleanups.enter_context(system.inject_faults(*REMOTE_PROFILE))
            sessions.append(session)
        for method in arguments.methods * arguments.rounds:
            seconds = [time_method(session, method, arguments.tmpfs_directory) for session in sessions]
            samples[f"{size_mib} MiB, GiB/s"][method].append(size_mib * MIB / GIB / seconds[-1])
            if arguments.baseline:
                samples[f"{size_mib} MiB, over the baseline"][method].append(seconds[0] / seconds[-1])
    return samples


def main(argument_list: list[str]) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_options(parser)
    parser.add_argument("--baseline", type=Path, help="a sparsefs to compare with")
    parser.add_argument("--size-mib", type=int, nargs="+", default=[4096], help="of each file")
    parser.add_argument("--methods", nargs="+", choices=METHODS, default=METHODS, help="8 stands for eight streams")
    parser.add_argument("--remote", action="store_true", help="20 ms of latency and 1%% errors on each store request")
    arguments = parser.parse_args(argument_list)
    for size_mib in arguments.size_mib:
        print_samples(measure_size(arguments, size_mib))
