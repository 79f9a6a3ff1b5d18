"""The recipes of docs/transactions.md, with their real libraries."""

import json
import signal
import subprocess
import sys

import h5py
import numpy
import pytest
import safetensors.numpy

import sparsefs
from support.edits import PACKAGE_DIRECTORY, PYTHON_ENVIRONMENT, run_edit
from support.file_model import MIB

RANK_SOURCE = """
import os, signal, sys, torch, torch.distributed
from torch.distributed.checkpoint import filesystem
examples_directory, path, rendezvous_path, rank, killed_step = *sys.argv[1:4], *map(int, sys.argv[4:])
sys.path.append(examples_directory)
from sharded_checkpoint import save_checkpoint

torch.distributed.init_process_group("gloo", init_method="file://" + rendezvous_path, rank=rank, world_size=2)
write_item = filesystem._write_item

def write_item_and_kill(*arguments, **options):
    write_item(*arguments, **options)
    os.kill(os.getpid(), signal.SIGKILL)

for step in 1, 2:
    if (step, rank) == (killed_step, 1):
        filesystem._write_item = write_item_and_kill
    save_checkpoint({f"{rank}.{index}": torch.full((1 << 20,), float(step)) for index in range(2)}, path)
torch.distributed.destroy_process_group()
"""


def test_safetensors_numpy_and_h5py(testbed):
    for step in range(2):
        with sparsefs.edit(testbed.local / "model.safetensors") as copy:
            safetensors.numpy.save_file({"weight": numpy.full(1000, step)}, copy)
    with sparsefs.edit(testbed.local / "array.npy") as copy:
        numpy.save(copy, numpy.zeros(100_000))
    with sparsefs.edit(testbed.local / "array.npy") as copy:
        array = numpy.load(copy, mmap_mode="r+")
        array[::7] = 1
    for step in range(2):
        with sparsefs.edit(testbed.local / "data.h5") as copy, h5py.File(copy, "a") as file:
            file[str(step)] = numpy.arange(1000)
    assert safetensors.numpy.load_file(testbed.cold / "model.safetensors")["weight"].tolist() == [1] * 1000
    assert numpy.array_equal(numpy.load(testbed.cold / "array.npy"), numpy.arange(100_000) % 7 == 0)
    with h5py.File(testbed.cold / "data.h5") as file:
        assert [file[name][999] for name in "01"] == [999, 999]


def test_delta_cycles_under_edit_are_verified_through_another_mount(testbed):
    # `sparsefs bench` takes a directory and a name.
    script = '"$0" bench "${1%/*}" --file model --size 128MiB --deltas 10 --cycles 2 --json'
    for host in [testbed.local, testbed.remote]:
        result = run_edit(testbed, host / "model", "sh", "-c", script, testbed.cluster.binary, "{}")
        digest = json.loads(result.stdout)["digest"]
        testbed.cluster.run("bench", testbed.cold.directory, "--file=model", "--workload=verify", f"--digest={digest}")
    assert len(testbed.get_log()) == 2


def test_torch_save_sends_only_the_changed_chunks(testbed):
    torch = pytest.importorskip("torch", reason="runs in `make test-torch`")
    weight = torch.rand(16 * MIB)
    for host in [testbed.remote, testbed.local]:
        weight[len(weight) // 2] += 1
        with sparsefs.edit(host / "model.pt") as copy:
            torch.save({"weight": weight}, copy)
    assert torch.equal(torch.load(testbed.cold / "model.pt")["weight"], weight)
    assert testbed.local.get_counter("uploaded_bytes") < 13 * MIB


@pytest.mark.parametrize(("killed_step", "loaded_step"), [(2, 1), (0, 2)])
def test_torch_distributed_checkpoint_has_one_step_after_a_rank_is_killed(testbed, tmp_path, killed_step, loaded_step):
    torch = pytest.importorskip("torch", reason="runs in `make test-torch`")
    checkpoint = pytest.importorskip("torch.distributed.checkpoint")
    command = [sys.executable, "-c", RANK_SOURCE, PACKAGE_DIRECTORY.parent / "examples"]
    processes = [
        subprocess.Popen(
            [*command, host / "checkpoint", tmp_path / "rendezvous", str(rank), str(killed_step)],
            env={**PYTHON_ENVIRONMENT, "GLOO_SOCKET_IFNAME": "lo"},
        )
        for rank, host in enumerate([testbed.local, testbed.remote])
    ]
    for process in processes:
        testbed.child_stack.callback(process.kill)
    assert [process.wait(120) for process in processes] == ([1, -signal.SIGKILL] if killed_step else [0, 0])
    state = {f"{rank}.{index}": torch.zeros(1 << 20) for rank in range(2) for index in range(2)}
    checkpoint.load(state, checkpoint_id=testbed.cold / "checkpoint", no_dist=True)
    assert torch.cat(list(state.values())).unique().tolist() == [loaded_step]
