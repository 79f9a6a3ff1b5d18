"""The store space, memory and threads that open files use, and the integrity of their staged bytes."""

import errno
import os
import random
import resource
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.cluster import wait_until
from support.file_model import MIB, assert_same_bytes, copy_range, generate_bytes
from support.maintenance_support import assert_committed, collect_garbage, run_fsck
from support.sanitizers import limits_address_space

EXTENT_STRIDE = 32


def write_scattered_bytes(descriptor, write_count):
    """Returns the contents, which have one extent for each write."""
    contents = bytearray(write_count * EXTENT_STRIDE)
    os.ftruncate(descriptor, len(contents))
    generator = random.Random(write_count)
    for index in generator.sample(range(write_count), write_count):
        offset = index * EXTENT_STRIDE
        contents[offset : offset + 8] = data = generator.randbytes(8)
        os.pwrite(descriptor, data, offset)
    return contents


def list_staging_files(host):
    descriptor_paths = Path(f"/proc/{host.get_pid()}/fd").iterdir()
    return [path for path in descriptor_paths if str(path.resolve()).startswith(f"{host.data_directory}/#")]


@pytest.mark.parametrize("is_unlinked", [False, True], ids=["named", "unlinked"])
def test_overwrites_without_a_flush_can_be_collected(start_cluster, is_unlinked):
    cluster = start_cluster(meta=1, mounts=1, maintenance=0)
    mount = cluster.mounts[0]
    file_size, pass_count = 16 * MIB, 10
    with (mount / "file").open("w+b", buffering=0) as file:
        if is_unlinked:
            (mount / "file").unlink()
        for pass_number in range(1, pass_count + 1):
            contents = generate_bytes(file_size)
            os.pwrite(file.fileno(), contents, 0)
            wait_until(
                lambda total=pass_number * file_size: cluster.get_stats(mount).get("uploaded_bytes", 0) >= total,
                "the background upload",
            )
        reports = []
        copy_count = 1 if cluster.minio else 3

        def has_deleted_half():
            reports.append(collect_garbage(cluster))
            return sum(report["deleted_bytes"] for report in reports) >= copy_count * file_size * pass_count / 2

        wait_until(has_deleted_half, "the collection of overwritten chunks")
        assert_same_bytes(os.pread(file.fileno(), file_size, 0), contents)
    if not is_unlinked:
        assert_committed(cluster, "file", contents)
    assert run_fsck(cluster) == []


def test_files_under_tiny_writes_share_write_memory_size(start_cluster):
    cluster = start_cluster(meta=1, mounts=1, maintenance=0, config={"mount.write_memory_size": "1MiB"})
    mount = cluster.mounts[0]
    names = [f"file-{index}" for index in range(4)]
    descriptors = [os.open(mount / name, os.O_RDWR | os.O_CREAT) for name in names]
    with ThreadPoolExecutor() as pool:
        contents = list(pool.map(write_scattered_bytes, descriptors, range(8000, 8004)))
    wait_until(lambda: cluster.get_stats(mount).get("folds", 0) >= len(names), "a fold of each file")
    wait_until(lambda: cluster.get_stats(mount)["write_memory_bytes"] <= MIB, "the ranges to fit the budget")
    collect_garbage(cluster)
    for descriptor in descriptors:
        os.close(descriptor)
    with cluster.open_cold_mount() as cold_mount:
        for name, expected in zip(names, contents, strict=True):
            assert_same_bytes((cold_mount / name).read_bytes(), expected)


def test_one_call_clones_more_extents_than_one_layer_holds(testbed):
    source = os.open(testbed.local / "source", os.O_RDWR | os.O_CREAT)
    contents = write_scattered_bytes(source, 20480)
    os.fsync(source)
    uploaded_bytes = testbed.local.get_counter("uploaded_bytes")
    with (testbed.local / "model").open("wb") as target:
        copy_range(source, target.fileno(), len(contents), 0, 0)
    os.close(source)
    assert testbed.local.get_counter("uploaded_bytes") == uploaded_bytes
    testbed.assert_history(contents)


def test_corrupt_staging_files_are_neither_read_nor_committed(testbed):
    testbed.use_private_mount({"mount.upload_concurrency": 1, "mount.staging_memory_size": "2MiB"})
    file, base = testbed.open_base_file()
    with testbed.stall_store("puts") as wait_for_stall:
        file.write_random(0, 16 * MIB)
        wait_for_stall()
        for path in list_staging_files(testbed.local):
            with path.open("r+b") as staging_file:
                staging_file.write(bytes(path.stat().st_size))
        with pytest.raises(OSError, match=os.strerror(errno.EIO)):
            file.read(15 * MIB, MIB)
    with pytest.raises(OSError, match=os.strerror(errno.EIO)):
        file.fsync()
    testbed.assert_history(base)


@limits_address_space
def test_mount_survives_when_no_thread_can_start(testbed):
    """The stack of a new thread is 8 MiB, so the limit refuses it, but leaves room for small allocations."""
    testbed.use_private_mount()
    (testbed.local / "first").write_bytes(generate_bytes(MIB))
    pid = testbed.local.get_pid()
    page_count = int(Path(f"/proc/{pid}/statm").read_text().split()[0])
    _, hard_limit = resource.prlimit(pid, resource.RLIMIT_AS)
    resource.prlimit(pid, resource.RLIMIT_AS, (page_count * resource.getpagesize() + 6 * MIB, hard_limit))
    contents = {f"file-{index}": generate_bytes(1000) for index in range(32)}
    with testbed.inject_faults(latency_ms=50), ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda name: (testbed.local / name).write_bytes(contents[name]), contents))
    resource.prlimit(pid, resource.RLIMIT_AS, (hard_limit, hard_limit))
    assert testbed.local.get_counter("thread_start_failures") > 0
    for name, expected in contents.items():
        testbed.assert_head(expected, name)
