"""Times `cp -r` and `tar -x` of small files: `python -m bench.time_small_files [BINARY...]`.

Several binaries take turns, each on a cluster of its own. Every byte is then read through another mount.
"""

import argparse
import contextlib
import os
import tempfile
import time
from pathlib import Path

from harness.cluster import BINARY, Cluster
from harness.processes import run_command

FILES_PER_DIRECTORY = 50
FILE_SIZE = 16 << 10
# The serial steps of a file: the mean time of each is its sum over the file count.
STEPS = {"etcd": "etcd_transaction_seconds", "upload": "flush_upload_seconds", "log": "log_confirmation_seconds"}


def write_tree(root: Path, file_count: int) -> None:
    for index in range(file_count):
        directory = root / str(index // FILES_PER_DIRECTORY)
        directory.mkdir(parents=True, exist_ok=True)
        (directory / str(index)).write_bytes(os.urandom(FILE_SIZE))


def report_program(cluster: Cluster, program: str, name: str, file_count: int) -> None:
    with tempfile.TemporaryDirectory() as directory:
        source, archive, destination = Path(directory, name), Path(directory, "archive.tar"), cluster.mounts[0]
        write_tree(source, file_count)
        run_command("tar", "-cf", archive, "-C", directory, name)
        arguments = ["-r", source, destination] if program == "cp" else ["-xf", archive, "-C", destination]
        initial_stats, start_time = cluster.get_stats(), time.perf_counter()
        run_command(program, *arguments)
        seconds, stats = time.perf_counter() - start_time, cluster.get_stats()
        run_command("diff", "-r", source, cluster.mounts[1] / name)

    def get_mean(counter: str) -> float:
        return float(stats.get(counter, 0) - initial_stats.get(counter, 0)) / file_count

    steps = ", ".join(f"{step} {1000 * get_mean(counter + '_sum'):.1f}" for step, counter in STEPS.items())
    print(
        f"{program}, {cluster.binary}: {1000 * seconds / file_count:.1f} ms a file ({steps}), "
        f"{get_mean('etcd_transaction_seconds_count'):.1f} transactions",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="*", type=Path, default=[BINARY])
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--files", type=int, default=300)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        clusters = [stack.enter_context(Cluster(binary=binary.absolute())) for binary in options.binaries]
        for run_index in range(options.runs):
            for program in ("cp", "tar"):
                for cluster in clusters:
                    report_program(cluster, program, f"{program}-{run_index}", options.files)


if __name__ == "__main__":
    main()
