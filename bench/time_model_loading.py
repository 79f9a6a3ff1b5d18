"""Times cold loads of a checkpoint with safetensors and torch.load(mmap=True), beside a sequential read of the file.

Needs the environment of `make test-torch`. Each load runs on a new mount, copies every tensor into a model that is
already in memory, as load_state_dict does, and is then compared with the tensors that were saved.
"""

import argparse
import contextlib
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import safetensors.torch
import torch  # type: ignore[import-not-found]

from bench.measurements import MIB, REMOTE_PROFILE
from bench.systems import BenchError, SparseFs

Tensors = dict[str, torch.Tensor]

# One layer of an 8-billion-parameter transformer: 416 MiB in bfloat16.
LAYER_SHAPES = {
    "attention_norm": (4096,),
    "query": (4096, 4096),
    "key": (1024, 4096),
    "value": (1024, 4096),
    "output": (4096, 4096),
    "feed_forward_norm": (4096,),
    "gate": (14336, 4096),
    "up": (14336, 4096),
    "down": (4096, 14336),
}
LOADERS: dict[str, Callable[[Path], Tensors]] = {
    "safetensors": lambda directory: safetensors.torch.load_file(directory / "model.safetensors"),
    "torch.load": lambda directory: torch.load(directory / "model.pt", mmap=True),
}


def generate_tensors(layer_count: int) -> Tensors:
    return {
        f"layers.{index}.{name}": torch.randn(shape, dtype=torch.bfloat16)
        for index in range(layer_count)
        for name, shape in LAYER_SHAPES.items()
    }


def time_sequential_read(directory: Path) -> float:
    buffer = bytearray(4 * MIB)
    start_time = time.monotonic()
    with (directory / "model.safetensors").open("rb", buffering=0) as file:
        while file.readinto(buffer):
            pass
    return time.monotonic() - start_time


def time_load(loader_name: str, directory: Path, model: Tensors, expected: Tensors) -> float:
    for tensor in model.values():
        tensor.zero_()
    start_time = time.monotonic()
    loaded = LOADERS[loader_name](directory)
    for name, tensor in model.items():
        tensor.copy_(loaded[name])
    elapsed_seconds = time.monotonic() - start_time
    if not all(torch.equal(tensor, expected[name]) for name, tensor in model.items()):
        raise BenchError(f"{loader_name} returned a tensor that differs from the saved one")
    return elapsed_seconds


def run_round(system: SparseFs, model: Tensors, expected: Tensors, thread_counts: list[int]) -> str:
    size = sum(tensor.nbytes for tensor in expected.values())
    with system.open_mount() as mount:
        read_seconds = time_sequential_read(mount.path)
    results = [f"read {size / MIB / read_seconds:.0f} MiB/s"]
    for thread_count in thread_counts:
        torch.set_num_threads(thread_count)
        for name in LOADERS:
            with system.open_mount() as mount:
                seconds = time_load(name, mount.path, model, expected)
            results.append(f"{name}/{thread_count} {size / MIB / seconds:.0f} ({read_seconds / seconds:.2f}x)")
    return ", ".join(results)


def main(argument_list: list[str]) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("build/bin/sparsefs"), help="the sparsefs under test")
    parser.add_argument("--layers", type=int, default=8, help="416 MiB each")
    parser.add_argument("--threads", type=int, nargs="+", default=[1, 16], help="PyTorch thread counts")
    parser.add_argument("--rounds", type=int, default=3, help="each runs without and with the remote profile")
    parser.add_argument("--data-directory", type=Path, default=Path("/var/tmp"), help="needs 4 times the model's size")
    arguments = parser.parse_args(argument_list)
    expected = generate_tensors(arguments.layers)
    model = {name: torch.zeros_like(tensor) for name, tensor in expected.items()}
    with contextlib.ExitStack() as cleanups:
        directory = Path(cleanups.enter_context(tempfile.TemporaryDirectory(dir=arguments.data_directory.absolute())))
        system = SparseFs(directory, cleanups, arguments.binary.absolute(), 6, [])
        with system.open_mount() as mount:
            safetensors.torch.save_file(expected, mount.path / "model.safetensors")
            torch.save(expected, mount.path / "model.pt")
        with system.open_mount() as mount:
            time_sequential_read(mount.path)  # The first read after the save is slow, and would inflate the ratios.
        for _ in range(arguments.rounds):
            print("local: ", run_round(system, model, expected, arguments.threads), flush=True)
            with system.inject_faults(*REMOTE_PROFILE):
                print("remote:", run_round(system, model, expected, arguments.threads), flush=True)
