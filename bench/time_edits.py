"""Times `sparsefs edit` and `merge` on an aged 800 GiB file, and the edit of a directory of shards.

The file has the extent tree of a dense checkpoint after many delta cycles. It repeats 32 MiB of data, so it needs
little space. Each figure is the median and the range of several runs. A second mount checks the written bytes.
"""

import argparse
import ctypes
import os
import random
import statistics
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cluster import Cluster

MIB, GIB = 1 << 20, 1 << 30
THREAD_COUNT = 32
EXTENTS_PER_GIB = 512
DELTAS_PER_PART = 5

Write = tuple[int, bytes]


def parse_arguments(argument_list: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size-gib", type=int, default=800)
    parser.add_argument("--parts", type=int, default=600, help="clones of a merge, and shards of the directory")
    parser.add_argument("--deltas", type=int, default=60, help="of 1 to 16 MiB, in one cycle")
    parser.add_argument("--rounds", type=int, default=3)
    return parser.parse_args(argument_list)


def create_aged_file(path: Path, size: int) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    source = os.open(path, os.O_RDONLY)

    extent_size = GIB // EXTENTS_PER_GIB
    for index in range(16):
        os.pwrite(descriptor, os.urandom(extent_size), index * extent_size)
        os.fsync(descriptor)
    length = 16 * extent_size
    while length < size:
        offsets = [ctypes.byref(ctypes.c_long(offset)) for offset in (0, length)]
        step = ctypes.c_long(min(length, size - length, GIB))
        count = ctypes.CDLL(None).copy_file_range(source, offsets[0], descriptor, offsets[1], step, 0)
        assert count > 0, f"copy_file_range to offset {length} returned {count}"
        length += count
        os.fsync(descriptor)
    os.close(source)
    os.close(descriptor)


def generate_writes(size: int, count: int, min_length: int, max_length: int) -> list[Write]:
    """Returns disjoint writes at unaligned offsets."""
    slots = random.sample(range(size // (2 * max_length)), count)
    offsets = [slot * 2 * max_length + random.randrange(max_length) for slot in slots]
    return [(offset, os.urandom(random.randint(min_length, max_length))) for offset in offsets]


def apply_writes(path: Path, writes: list[Write]) -> None:
    descriptor = os.open(path, os.O_WRONLY)
    with ThreadPoolExecutor(min(THREAD_COUNT, len(writes))) as executor:
        list(executor.map(lambda write: os.pwrite(descriptor, write[1], write[0]), writes))
    os.fsync(descriptor)
    os.close(descriptor)


def verify_writes(path: Path, writes: list[Write]) -> None:
    with path.open("rb", buffering=0) as file:
        for offset, data in writes:
            assert os.pread(file.fileno(), len(data), offset) == data, f"{path} has wrong bytes at offset {offset}"


def run_edit(cluster: Cluster, path: Path, function: Callable[[Path], object]) -> None:
    """Calls `function` on the working copy while the command of `sparsefs edit` waits."""
    command = [cluster.binary, "edit", path, "--", "sh", "-c", 'echo "$1"; read -r line', "sh", "{}"]
    with subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout
        function(Path(process.stdout.readline().removesuffix("\n")))
        process.communicate("\n")
    assert process.returncode == 0, f"the edit of {path} exited with {process.returncode}"


def time_call(function: Callable[..., object], *arguments: object) -> float:
    start = time.monotonic()
    function(*arguments)
    return time.monotonic() - start


def time_cycle(cluster: Cluster, arguments: argparse.Namespace, uses_edit: bool) -> float:
    path, writes = (
        cluster.mounts[0] / "model",
        generate_writes(arguments.size_gib * GIB, arguments.deltas, MIB, 16 * MIB),
    )
    if uses_edit:
        seconds = time_call(run_edit, cluster, path, lambda copy: apply_writes(copy, writes))
    else:
        seconds = time_call(apply_writes, path, writes)
    verify_writes(cluster.mounts[1] / "model", writes)
    return seconds


def time_merge(cluster: Cluster, arguments: argparse.Namespace) -> float:
    """The parts are written on one mount, and merged on the other, which has none of their trees."""
    writes = generate_writes(arguments.size_gib * GIB, arguments.parts * DELTAS_PER_PART, 4096, 65536)
    names = [f"part{index}" for index in range(arguments.parts)]

    def write_part(index: int) -> None:
        cluster.run("clone", cluster.mounts[0] / "model", cluster.mounts[0] / names[index])
        apply_writes(cluster.mounts[0] / names[index], writes[index :: arguments.parts])

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(write_part, range(arguments.parts)))
        seconds = time_call(cluster.run, "merge", *(cluster.mounts[1] / name for name in ["model", *names]))
        list(executor.map(os.unlink, (cluster.mounts[0] / name for name in names)))
    verify_writes(cluster.mounts[0] / "model", writes)
    return seconds


def main(argument_list: list[str]) -> None:
    arguments = parse_arguments(argument_list)
    # Compaction would make a copy of each repetition.
    with Cluster(config={"maintenance.compaction": False}) as cluster:
        path, tree = cluster.mounts[0] / "model", cluster.mounts[0] / "tree"
        create_aged_file(path, arguments.size_gib * GIB)
        tree.mkdir()
        for index in range(arguments.parts):
            (tree / str(index)).write_bytes(os.urandom(4096))
        print(f"{arguments.size_gib} GiB in {cluster.get_log(path)[0]['extent_count']} extents", flush=True)
        measurements: dict[str, Callable[[], float]] = {
            "edit of the file by `true`": lambda: time_call(cluster.run, "edit", path, "--", "true"),
            "delta cycle in place": lambda: time_cycle(cluster, arguments, uses_edit=False),
            "delta cycle under edit": lambda: time_cycle(cluster, arguments, uses_edit=True),
            f"merge of {arguments.parts} clones": lambda: time_merge(cluster, arguments),
            f"edit of {arguments.parts} shards by `true`": lambda: time_call(cluster.run, "edit", tree, "--", "true"),
        }
        rounds = [[measure() for measure in measurements.values()] for _ in range(arguments.rounds)]
        for label, seconds in zip(measurements, zip(*rounds, strict=True), strict=True):
            print(f"{label}: {statistics.median(seconds):.3f} s ({min(seconds):.3f} to {max(seconds):.3f})")
        print(f"load average {os.getloadavg()[0]:.0f}")
