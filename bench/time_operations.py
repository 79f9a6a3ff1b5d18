"""Times small reads and writes, namespace calls, cp and the subcommands, on sparsefs and optionally on SeaweedFS.

An operation named "cold" runs on a new mount. Only the group "trees" verifies its data.
"""

import argparse
import contextlib
import os
import random
import shutil
import tempfile
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from bench.measurements import GIB, MIB
from bench.systems import SeaweedFs, SparseFs, System
from harness.processes import run_command

PAGE_SIZE = 4096
CALL_COUNT = 300
COMMAND_TIMEOUT_SECONDS = 600


def time_calls[T](label: str, function: Callable[[T], object], items: Iterable[T]) -> None:
    """Prints the mean time of `function` over `items`."""
    arguments = list(items)
    start_time = time.monotonic()
    for argument in arguments:
        function(argument)
    print(f"{label:42}{(time.monotonic() - start_time) / len(arguments) * 1000:12.3f} ms", flush=True)


def time_command(label: str, *arguments: object) -> None:
    time_calls(label, lambda command: run_command(*command, timeout=COMMAND_TIMEOUT_SECONDS), [arguments])


def write_random_file(path: Path, size: int) -> None:
    with path.open("wb") as file:
        for _ in range(size // MIB):
            file.write(os.urandom(MIB))


def write_small_files(directory: Path) -> None:
    for index in range(CALL_COUNT):
        (directory / str(index)).write_bytes(os.urandom(16 * PAGE_SIZE))


def time_small_transfers(system: System, directory: Path, _: argparse.Namespace) -> None:
    size = 256 * MIB
    write_random_file(directory / "data", size)
    random_offsets = random.Random(0).sample(range(0, size, PAGE_SIZE), 1000)
    for order, offsets in (("sequential", range(0, size // 4, PAGE_SIZE)), ("random", random_offsets)):
        with system.open_mount() as mount, (mount.path / "data").open("rb", buffering=0) as file:
            for state in ("cold", "warm"):
                time_calls(f"read 4 KiB, {order}, {state}", partial(os.pread, file.fileno(), PAGE_SIZE), offsets)
        with (directory / "data").open("r+b", buffering=0) as file:
            time_calls(f"write 4 KiB, {order}", partial(os.pwrite, file.fileno(), os.urandom(PAGE_SIZE)), offsets)


def time_namespace_calls(system: System, directory: Path, _: argparse.Namespace) -> None:
    paths = [directory / f"file-{index}" for index in range(CALL_COUNT)]
    time_calls("create, write 4 KiB, close", lambda path: path.write_bytes(os.urandom(PAGE_SIZE)), paths)
    with system.open_mount() as mount:
        cold_paths = [mount.path / path.name for path in paths]
        time_calls("stat, cold", Path.stat, cold_paths)
        time_calls("stat, cached", Path.stat, cold_paths[-1:] * 10_000)
        time_calls("stat of a missing name", Path.exists, [mount.path / "missing"] * CALL_COUNT)
        time_calls("open, close", lambda path: path.open("rb").close(), cold_paths[-1:] * CALL_COUNT)
    with system.open_mount() as mount:
        time_calls("open, read 4 KiB, close, cold", Path.read_bytes, [mount.path / path.name for path in paths])
    time_calls("chmod", lambda path: path.chmod(0o600), paths)
    time_calls("rename", lambda path: path.rename(path.with_suffix(".new")), paths)
    time_calls("unlink", lambda path: path.with_suffix(".new").unlink(), paths)
    time_calls("mkdir", Path.mkdir, paths)
    time_calls("rmdir", Path.rmdir, paths)
    time_calls("create, close", lambda path: path.open("xb").close(), paths)
    time_calls("statfs", os.statvfs, paths)


def time_listings(system: System, directory: Path, arguments: argparse.Namespace) -> None:
    """The kernel serializes updates of one directory, so several mounts create the entries."""
    mount_count = 8
    for entry_count in (100, arguments.directory_size):
        name = f"directory-{entry_count}"
        (directory / name).mkdir()
        with contextlib.ExitStack() as stack, ThreadPoolExecutor(mount_count) as executor:
            parents = [stack.enter_context(system.open_mount()).path / name for _ in range(mount_count)]
            paths = [parents[index % mount_count] / f"entry-{index}" for index in range(entry_count)]
            list(executor.map(lambda path: path.open("xb").close(), paths))
        for flag in ("-1", "-l"):
            with system.open_mount() as mount:
                time_command(f"ls {flag}, {entry_count} entries, cold", "ls", flag, mount.path / name)


def time_copies(system: System, directory: Path, arguments: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory(dir=arguments.tmpfs_directory) as local_directory:
        local = Path(local_directory)
        write_random_file(local / "large", 2 * GIB)
        (local / "small").mkdir()
        write_small_files(local / "small")
        for name, label in (("large", "2 GiB"), ("small", f"{CALL_COUNT} files of 64 KiB")):
            time_command(f"cp in, {label}", "cp", "-r", local / name, directory / name)
            time_command(f"cp within, {label}", "cp", "-r", directory / name, directory / f"{name}.copy")
            with system.open_mount() as mount:
                for state in ("cold", "warm"):
                    time_command(f"cp out, {label}, {state}", "cp", "-r", mount.path / name, local / f"{name}.{state}")
            time_command(f"rm, {label}", "rm", "-r", directory / f"{name}.copy")


def time_deep_paths(system: System, directory: Path, arguments: argparse.Namespace) -> None:
    dataset = Path("datasets/images/train/class-0")
    (directory / dataset.parent).mkdir(parents=True)
    with tempfile.TemporaryDirectory(dir=arguments.tmpfs_directory) as local_directory:
        write_small_files(Path(local_directory))
        for target in (Path("shallow"), dataset):
            label = f"cp in, {CALL_COUNT} files of 64 KiB, depth {len(target.parts) + 1}"
            time_command(label, "cp", "-r", local_directory, directory / target)
    with system.open_mount() as mount:
        paths = [mount.path / dataset / str(index) for index in range(CALL_COUNT)]
        for state in ("cold", "warm"):
            time_calls(f"open, read 64 KiB, close, depth 5, {state}", Path.read_bytes, paths)


def write_source_tree(root: Path) -> None:
    """Most files are small, and a few directories hold most of them."""
    generator = random.Random(0)
    directories = [root]
    for index in range(CALL_COUNT // 10):
        directories.append(generator.choice(directories) / f"directory-{index}")
        directories[-1].mkdir(parents=True)
    for index in range(CALL_COUNT):
        directory = directories[int(len(directories) * generator.random() ** 3)]
        (directory / f"file-{index}").write_bytes(os.urandom(int(generator.lognormvariate(9, 1.5))))


def time_tree_programs(system: System, directory: Path, arguments: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory(dir=arguments.tmpfs_directory) as local_directory:
        source, archive = Path(local_directory) / "tree", Path(local_directory) / "tree.tar"
        write_source_tree(source)
        run_command("tar", "-cf", archive, "-C", local_directory, source.name)
        commands = [["cp", "-r", source], ["tar", "-xf", archive, "-C"]]
        if shutil.which("rsync"):
            commands.append(["rsync", "-a", source])
        for program, flag, *operands in commands:
            (target := directory / "trees" / str(program)).mkdir(parents=True)
            time_command(f"{program} {flag}, tree of {CALL_COUNT} files", program, flag, *operands, target)
        with system.open_mount() as mount:
            time_command("find -size, that tree, cold", "find", mount.path / "trees/cp", "-size", "+1M")
            compare_tree = partial(run_command, "diff", "-r", source)
            time_calls("diff -r, that tree, cold", compare_tree, mount.path.glob("trees/*/tree"))
    time_command("rm -r, that tree", "rm", "-r", directory / "trees/cp")


def time_subcommands(system: System, directory: Path, _: argparse.Namespace) -> None:
    if not isinstance(system, SparseFs):
        return
    for size, write_count in (("4MiB", 1), ("800GiB", 350_000)):
        path = directory / f"edited-{size}"
        options = [f"--file={path.name}", "--sparse", f"--size={size}", f"--count={write_count}", "--cycles=2"]
        run_command(system.binary, "bench", directory, "--workload=tiny", "--max-delta=64", "--hot-percent=0", *options)
        for name, *operands in (["log"], ["diff"], ["clone", f"{path}.clone"], ["restore", "head~1"]):
            time_command(f"sparsefs {name}, {size}, {2 * write_count} writes", system.binary, name, path, *operands)
    time_command("sparsefs stats", system.binary, "stats", directory)
    for command in (
        ["status"],
        ["nodes", "list"],
        ["gc"],
        ["fsck"],
        ["metadata", "backup", system.directory / "backup"],
    ):
        label = f"sparsefs {' '.join(map(str, command[:2]))}"
        time_command(label, system.binary, *command, f"--config={system.cluster.config_path}")


GROUPS = {
    "transfers": time_small_transfers,
    "namespace": time_namespace_calls,
    "copies": time_copies,
    "deep-paths": time_deep_paths,
    "trees": time_tree_programs,
    "listings": time_listings,
    "subcommands": time_subcommands,
}


def main(argument_list: list[str]) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--groups", nargs="+", choices=GROUPS, default=GROUPS, help="they share one cluster")
    parser.add_argument("--binary", type=Path, default=Path("build/bin/sparsefs"), help="the sparsefs under test")
    parser.add_argument("--weed", type=Path, help="measure this SeaweedFS program instead")
    parser.add_argument("--directory-size", type=int, default=100_000, help="entries in the large directory")
    parser.add_argument("--data-directory", type=Path, default=Path("/var/tmp"), help="needs 15 GiB")
    parser.add_argument("--tmpfs-directory", type=Path, default=Path("/dev/shm"), help="needs 6 GiB")
    arguments = parser.parse_args(argument_list)
    with contextlib.ExitStack() as cleanups:
        directory = Path(cleanups.enter_context(tempfile.TemporaryDirectory(dir=arguments.data_directory.absolute())))
        system: System
        if arguments.weed:
            system = SeaweedFs(directory, cleanups, arguments.weed.absolute())
        else:
            system = SparseFs(directory, cleanups, arguments.binary.absolute(), 6, [])
        mount = cleanups.enter_context(system.open_mount())
        for name in arguments.groups:
            GROUPS[name](system, mount.path, arguments)
