"""Reads that must not waste bytes or round trips, and the memory of the files that a mount has seen."""

import os
import random
import subprocess

import numpy
import pytest

from harness.cluster import wait_until
from support.file_model import KERNEL_VERSION, MIB, assert_same_bytes, generate_bytes, run_concurrently
from support.users import requires_root

KIB = 1024


@pytest.mark.parametrize("is_compressible", [False, True])
def test_writer_does_not_download_its_recent_writes(testbed, is_compressible):
    contents = bytearray(generate_bytes(48 * MIB))
    if is_compressible:
        contents[1::2] = bytes(len(contents) // 2)
    path = testbed.local / "model"
    with open(path, "w+b", buffering=0) as file:
        file.write(contents)
        wait_until(lambda: testbed.local.get_counter("uploaded_bytes") >= len(contents), "the uploads")
        for offset in random.sample(range(len(contents)), 100):
            assert os.pread(file.fileno(), 70 * KIB, offset) == contents[offset : offset + 70 * KIB]
        for offset in random.sample(range(len(contents) - 100), 1000):
            contents[offset : offset + 100] = delta = generate_bytes(100)
            os.pwrite(file.fileno(), delta, offset)
    assert_same_bytes(path.read_bytes(), contents)
    assert testbed.local.get_fetched_bytes() < MIB
    testbed.assert_head(contents)


def test_writer_reads_older_writes_from_the_store(testbed):
    testbed.use_private_mount({"cache.memory_size": "16MiB"})
    contents = generate_bytes(48 * MIB)
    (testbed.local / "model").write_bytes(contents)
    assert_same_bytes((testbed.local / "model").read_bytes(), contents)
    assert 32 * MIB <= testbed.local.get_fetched_bytes() < len(contents)


@requires_root
@pytest.mark.skipif(KERNEL_VERSION < (6, 6), reason="numpy.memmap needs a shared mapping of a direct handle")
@pytest.mark.parametrize("length", [MIB, 4 * MIB, 12 * MIB])
def test_edit_through_a_mapping_downloads_about_its_size(testbed, length):
    expected = numpy.frombuffer(testbed.publish_file(size=128 * MIB), "u1").copy()
    array = numpy.memmap(testbed.local / "model", "u1", "r+")
    offsets = [0, 30 * MIB + 1000, 71 * MIB, 100 * MIB]
    for offset in offsets:
        array[offset : offset + length] += 1
        expected[offset : offset + length] += 1
    array.flush()
    del array
    assert testbed.local.get_fetched_bytes() < len(offsets) * (1.3 * length + 512 * KIB)
    testbed.assert_head(expected.tobytes())


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_RDWR], ids=["cached", "direct"])
@pytest.mark.parametrize(
    ("length", "stride"), [(4 * KIB, 512 * KIB), (1000, -300001), (MIB, -MIB), (16 * KIB, -16 * KIB), (MIB, 3 * MIB)]
)
def test_strided_and_backward_scans_are_read_ahead(testbed, flags, length, stride):
    contents = testbed.publish_file(size=96 * MIB)
    offsets = range(5 * MIB, len(contents) - length, abs(stride))[:: 1 if stride > 0 else -1]
    testbed.set_faults(latency_ms=5)  # Read-ahead is asynchronous, and a miss needs no fetch of its own to be slow.
    with open(os.open(testbed.local / "model", flags), "rb", buffering=0) as file:
        for offset in offsets:
            assert os.pread(file.fileno(), length, offset) == contents[offset : offset + length]
    assert testbed.local.get_counter("cache_miss_bytes") < 0.3 * testbed.local.get_counter("cache_read_bytes")
    assert testbed.local.get_fetched_bytes() < 1.3 * len(offsets) * min(abs(stride), length + 128 * KIB)


@pytest.mark.skipif(KERNEL_VERSION < (6, 18), reason="needs FUSE_NOTIFY_PRUNE")
def test_mount_forgets_idle_files_and_keeps_what_is_in_use(testbed):
    def create_files(directory):
        directory.mkdir()
        for index in range(600):
            os.mknod(directory / str(index))

    testbed.use_private_mount({"cache.size": 0, "cache.memory_size": "16MiB"})
    contents = testbed.publish_file(size=32 * MIB)
    assert_same_bytes((testbed.local / "model").read_bytes(), contents)
    testbed.pin_cached_pages()
    run_concurrently(create_files, [testbed.remote / f"directory-{index}" for index in range(10)])
    working_directory = testbed.local / "directory-0"
    with subprocess.Popen(["sh", "-c", "read line; pwd -P"], cwd=working_directory, stdin=-1, stdout=-1) as shell:
        subprocess.run(["find", testbed.local.directory, "-size", "1k"], check=True)
        assert testbed.local.get_stats()["kernel_inodes"] > 6000
        wait_until(lambda: testbed.local.get_stats()["kernel_inodes"] < 4200, "the kernel to forget idle inodes")
        assert shell.communicate(b"\n")[0] == bytes(working_directory) + b"\n"
    fetched_bytes = testbed.local.get_fetched_bytes()
    assert_same_bytes((testbed.local / "model").read_bytes(), contents)
    assert testbed.local.get_fetched_bytes() == fetched_bytes
    assert len(os.listdir(working_directory)) == 600
