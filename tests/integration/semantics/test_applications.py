"""Unmodified applications write on one host; another host checks the result."""

import os
import random
import shutil
import struct
import subprocess
import sys

import h5py
import numpy
import pytest
import safetensors.numpy

from harness.cluster import REPOSITORY
from support.file_model import requires_shared_mappings, run_concurrently

MIB = 1 << 20


def run_program(*arguments, **options):
    subprocess.run(list(map(str, arguments)), check=True, timeout=500, **options)


def generate_tensors(seed):
    generator = numpy.random.default_rng(seed)
    return {f"layer.{index}": generator.random((700, 1000 + index), dtype=numpy.float32) for index in range(12)}


def assert_tensors_equal(actual, expected):
    assert actual.keys() == expected.keys()
    for name in expected:
        assert numpy.array_equal(actual[name], expected[name]), name


def write_sparse_file(path):
    generator = random.Random(1)
    with open(path, "wb") as file:
        for offset in (0, 5 * MIB + 17, 60 * MIB):
            file.seek(offset)
            file.write(generator.randbytes(MIB + 3))
        file.truncate(100 * MIB)


def test_safetensors_patch_in_place_moves_only_the_tensor(shared_cluster, shared_directories):
    writer_path, reader_path = (directory / "model.safetensors" for directory in shared_directories)
    tensors = generate_tensors(1)
    safetensors.numpy.save_file(tensors, writer_path)
    revision_count = len(shared_cluster.get_log(writer_path))
    uploaded_before = shared_cluster.get_stats()["uploaded_bytes"]
    run_program(sys.executable, REPOSITORY / "examples/patch_tensor.py", writer_path, "layer.5", 0.5)
    tensors["layer.5"] *= 0.5
    assert shared_cluster.get_stats()["uploaded_bytes"] - uploaded_before == tensors["layer.5"].nbytes
    assert len(shared_cluster.get_log(reader_path)) == revision_count + 1
    assert_tensors_equal(safetensors.numpy.load_file(reader_path), tensors)


def test_safetensors_patch_rounds_bfloat16_to_nearest_even(shared_directories):
    writer_path, reader_path = (directory / "model.safetensors" for directory in shared_directories)
    header = b'{"weight": {"dtype": "BF16", "shape": [3], "data_offsets": [0, 6]}}'
    prefix = struct.pack("<Q", len(header)) + header
    writer_path.write_bytes(prefix + struct.pack("<3H", 0xBF80, 0x3F81, 0x3F83))
    run_program(sys.executable, REPOSITORY / "examples/patch_tensor.py", writer_path, "weight", 1.5)
    assert reader_path.read_bytes() == prefix + struct.pack("<3H", 0xBFC0, 0x3FC2, 0x3FC4)


def test_safetensors_mapping_keeps_old_bytes_after_save_by_rename(shared_directories):
    writer_path, reader_path = (directory / "model.safetensors" for directory in shared_directories)
    old_tensors, new_tensors = generate_tensors(2), generate_tensors(3)
    safetensors.numpy.save_file(old_tensors, writer_path)
    with safetensors.safe_open(writer_path, "numpy") as mapped:
        temporary_path = writer_path.with_suffix(".tmp")
        safetensors.numpy.save_file(new_tensors, temporary_path)
        temporary_path.chmod(0o640)
        temporary_path.rename(writer_path)
        assert_tensors_equal({name: mapped.get_tensor(name) for name in old_tensors}, old_tensors)
    assert_tensors_equal(safetensors.numpy.load_file(reader_path), new_tensors)
    assert reader_path.stat().st_mode & 0o777 == 0o640


def test_truncating_a_mapped_file_gives_sigbus_and_no_hang(shared_directories):
    writer_path, reader_path = (directory / "model" for directory in shared_directories)
    writer_path.write_bytes(b"a" * MIB)
    program = (
        "import mmap, sys; file = open(sys.argv[1], 'rb'); view = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE);"
        "view[0]; open(sys.argv[1], 'wb').write(b'new'); view[500000]"
    )
    assert subprocess.run([sys.executable, "-c", program, writer_path], timeout=300).returncode == -7
    assert reader_path.read_bytes() == b"new"


def test_torch_file_store_works_across_hosts_with_visibility_open(shared_cluster, shared_directories):
    distributed = pytest.importorskip("torch.distributed", reason="runs in `make test-torch`")
    shared_cluster.run("policy", "set", shared_directories[0], "visibility=open")

    def exchange_addresses(rank):
        store = distributed.FileStore(str(shared_directories[rank] / "rendezvous"), 2)
        for round_index in range(5):
            store.set(f"{round_index}/{rank}", f"address {rank}")
            assert store.get(f"{round_index}/{1 - rank}") == b"address %d" % (1 - rank)

    run_concurrently(exchange_addresses, range(2))


def test_torch_save_and_mapped_load(shared_directories):
    torch = pytest.importorskip("torch", reason="runs in `make test-torch`")
    writer_path, reader_path = (directory / "model.pt" for directory in shared_directories)
    for seed in (4, 5):
        tensors = generate_tensors(seed)
        torch.save({name: torch.from_numpy(value) for name, value in tensors.items()}, writer_path)
        loaded = torch.load(reader_path, mmap=True)
        assert_tensors_equal({name: value.numpy() for name, value in loaded.items()}, tensors)
        del loaded


@requires_shared_mappings
def test_numpy_memmap_in_place(shared_directories):
    writer_path, reader_path = (directory / "array" for directory in shared_directories)
    expected = numpy.arange(5_000_000, dtype=numpy.int64)
    expected.tofile(writer_path)
    mapped = numpy.memmap(writer_path, numpy.int64, "r+", shape=(6_000_000,))
    expected = numpy.concatenate([expected, numpy.zeros(1_000_000, numpy.int64)])
    for array in (mapped, expected):
        array[::7919] *= -1
        array[-5:] = 9
    mapped.flush()
    assert numpy.array_equal(numpy.fromfile(reader_path, numpy.int64), expected)


def test_h5py_in_place_matches_a_local_file(shared_directories, tmp_path):
    writer_path, reader_path = (directory / "data.h5" for directory in shared_directories)
    values = numpy.random.default_rng(6).random((2000, 1000))
    for path in (tmp_path / "data.h5", writer_path):
        with h5py.File(path, "w") as file:
            file.create_dataset("weights", data=values, chunks=(100, 100), maxshape=(None, 1000), track_times=False)
        with h5py.File(path, "r+") as file:
            for step in range(5):
                file["weights"].resize(2100 + 100 * step, axis=0)
                file["weights"][step * 411, :] = step
                file.attrs["step"] = step
                file.flush()
    assert reader_path.read_bytes() == (tmp_path / "data.h5").read_bytes()
    with h5py.File(reader_path) as file:
        assert file.attrs["step"] == 4
        assert (file["weights"][4 * 411] == 4).all()


@pytest.mark.parametrize(
    "engine",
    [["psync"], pytest.param(["mmap"], marks=requires_shared_mappings), ["posixaio", "--direct=1", "--iodepth=8"]],
    ids=lambda engine: engine[0],
)
def test_fio_verifies_on_another_host(shared_directories, tmp_path, engine):
    # fio's mmap engine ignores offset_increment, so its jobs would overwrite one another on any filesystem.
    layout = ["--size=48m"] if engine == ["mmap"] else ["--size=12m", "--numjobs=4", "--offset_increment=12m"]
    job = ["fio", "--name=job", *layout, "--rw=randwrite", "--bs=64k"]
    job += ["--verify=crc32c", "--verify_state_save=0", f"--output={tmp_path}/report", f"--ioengine={engine[0]}"]
    writer_path, reader_path = (directory / "data" for directory in shared_directories)
    writer_path.touch()
    os.truncate(writer_path, 48 * MIB)
    run_program(*job, *engine[1:], f"--filename={writer_path}", "--end_fsync=1")
    run_program(*job, *engine[1:], f"--filename={reader_path}", "--verify_only")
    assert "READ:" in (tmp_path / "report").read_text()


def test_cp_mv_and_dd(shared_directories, tmp_path):
    writer, reader = shared_directories
    expected = bytearray(random.Random(7).randbytes(20 * MIB + 1))
    (tmp_path / "source").write_bytes(expected)
    os.utime(tmp_path / "source", ns=(1, 1_600_000_000_123_456_789))
    run_program("cp", "-p", tmp_path / "source", writer / "copied")
    assert (reader / "copied").read_bytes() == expected
    assert (reader / "copied").stat().st_mtime_ns == 1_600_000_000_123_456_789
    for flags, block_index in (("direct", 3), ("dsync", 9), ("nofollow", 15)):
        arguments = [f"if={tmp_path}/source", f"of={writer}/copied", "bs=1M", "count=2", f"seek={block_index}"]
        run_program("dd", *arguments, "conv=notrunc", f"oflag={flags}", "status=none")
        expected[block_index * MIB : (block_index + 2) * MIB] = expected[: 2 * MIB]
    assert (reader / "copied").read_bytes() == expected
    original = (tmp_path / "source").read_bytes()
    run_program("mv", tmp_path / "source", writer / "copied")
    assert (reader / "copied").read_bytes() == original


def test_rsync_in_place(shared_directories, tmp_path):
    writer_path, reader_path = (directory / "data" for directory in shared_directories)
    expected = bytearray(random.Random(8).randbytes(30 * MIB))
    writer_path.write_bytes(expected)
    expected[7 * MIB : 8 * MIB] = random.Random(9).randbytes(MIB)
    del expected[-12345:]
    (tmp_path / "source").write_bytes(expected)
    run_program("rsync", "-t", "--inplace", "--no-whole-file", tmp_path / "source", writer_path)
    assert reader_path.read_bytes() == expected
    assert reader_path.stat().st_mtime_ns == (tmp_path / "source").stat().st_mtime_ns


def test_tar_sparse_round_trip(shared_directories, tmp_path):
    writer, reader = shared_directories
    write_sparse_file(tmp_path / "sparse")
    run_program("tar", "--sparse", "-cf", "in.tar", "sparse", cwd=tmp_path)
    run_program("tar", "-xf", tmp_path / "in.tar", "-C", writer)
    run_program("tar", "--sparse", "-cf", tmp_path / "out.tar", "-C", reader, "sparse")
    assert (tmp_path / "out.tar").stat().st_size < 4 * MIB
    expected = (tmp_path / "sparse").read_bytes()
    (tmp_path / "sparse").unlink()
    shutil.unpack_archive(tmp_path / "out.tar", tmp_path, filter="data")
    assert (tmp_path / "sparse").read_bytes() == expected
