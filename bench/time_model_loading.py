"""Times cold loads of a checkpoint with safetensors and torch.load(mmap=True), beside a sequential read of the file.

Needs the environment of `make test-torch`. Each load runs on a new mount, copies every tensor into a model that is
already in memory, as load_state_dict does, and is then compared with the tensors that were saved.
"""

import argparse
import contextlib
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import safetensors.torch
import torch  # type: ignore[import-not-found]

from bench.measurements import GIB, MIB, REMOTE_PROFILE
from bench.read_support import Samples, add_cluster_options, print_samples, start_session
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


def generate_tensor(shape: list[int], data_kind: str, generator: torch.Generator) -> torch.Tensor:
    if data_kind == "bf16":
        return torch.randn(shape, generator=generator).bfloat16()
    return torch.randint(-(1 << 15), 1 << 15, shape, generator=generator, dtype=torch.int16)


def generate_tensors(layer_count: int, divisor: int, data_kind: str) -> Tensors:
    def generate_layer(index: int) -> Tensors:
        generator = torch.Generator()
        generator.seed()
        return {
            f"layers.{index}.{name}": generate_tensor([size // divisor for size in shape], data_kind, generator)
            for name, shape in LAYER_SHAPES.items()
        }

    with ThreadPoolExecutor() as executor:
        layers = executor.map(generate_layer, range(layer_count))
        return {name: tensor for layer in layers for name, tensor in layer.items()}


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


def run_round(system: SparseFs, model: Tensors, expected: Tensors, thread_counts: list[int], samples: Samples) -> None:
    with system.open_mount() as mount:
        read_seconds = time_sequential_read(mount.path)
    samples["read GiB/s"].append(sum(tensor.nbytes for tensor in expected.values()) / GIB / read_seconds)
    for thread_count in thread_counts:
        torch.set_num_threads(thread_count)
        for name in LOADERS:
            with system.open_mount() as mount:
                samples[f"{name}/{thread_count} x"].append(read_seconds / time_load(name, mount.path, model, expected))


def main(argument_list: list[str]) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_options(parser)
    parser.add_argument("--baseline", type=Path, help="a sparsefs to alternate with")
    parser.add_argument("--layers", type=int, default=8, help="416 MiB each")
    parser.add_argument("--divisor", type=int, choices=[1, 2, 4, 8], default=1, help="of each dimension of each tensor")
    parser.add_argument("--threads", type=int, nargs="+", default=[1, 16], help="PyTorch thread counts")
    parser.add_argument("--data", choices=["bf16", "random"], default="bf16", help="random tensors do not compress")
    parser.add_argument("--local", action="store_true", help="leave out the remote profile")
    arguments = parser.parse_args(argument_list)
    expected = generate_tensors(arguments.layers, arguments.divisor, arguments.data)
    model = {name: torch.zeros_like(tensor) for name, tensor in expected.items()}
    samples: dict[str, Samples] = defaultdict(lambda: defaultdict(list))
    with contextlib.ExitStack() as cleanups:
        systems = {}
        for label in ["baseline", "binary"] if arguments.baseline else ["binary"]:
            systems[label] = system = start_session(arguments, getattr(arguments, label), cleanups)[0]
            with system.open_mount() as mount:
                safetensors.torch.save_file(expected, mount.path / "model.safetensors")
                torch.save(expected, mount.path / "model.pt")
            with system.open_mount() as mount:
                for name in LOADERS:  # The first read of a file costs the store nodes more than later ones.
                    time_load(name, mount.path, model, expected)
            if not arguments.local:
                cleanups.enter_context(system.inject_faults(*REMOTE_PROFILE))
        for label in list(systems) * arguments.rounds:
            run_round(systems[label], model, expected, arguments.threads, samples[label])
    print_samples(samples)
