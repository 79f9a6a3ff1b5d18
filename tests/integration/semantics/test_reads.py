"""Cold reads: traffic, read-ahead, and faults of the store and of the cache disk."""

import ctypes
import errno
import mmap
import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness.cluster import Cluster, wait_until
from support.cold_files import KIB, MIB, CounterDelta, check_range, compute_digest, publish_file, run_in_threads
from support.file_model import TIMEOUT_SECONDS, drop_cached_pages, libc

FILE_SIZE = 192 * MIB + 12345


@pytest.fixture(scope="module")
def published_file():
    with Cluster(mounts=1, meta=1, maintenance=0) as cluster:
        yield cluster, publish_file(cluster.mounts[0] / "model", FILE_SIZE)


@pytest.fixture(scope="module")
def unhedged_file():
    """Both replies of a hedged get count as downloaded. With one store node, no get can be hedged under any load."""
    with Cluster(stores=1, mounts=1, meta=1, maintenance=0) as cluster:
        yield cluster, publish_file(cluster.mounts[0] / "model", FILE_SIZE)


@pytest.fixture
def cluster(published_file):
    yield published_file[0]
    published_file[0].set_faults()


@pytest.fixture
def contents(published_file):
    return published_file[1]


def check_mapping(mapping, contents, offset, length):
    with memoryview(mapping) as view:
        assert compute_digest(view[offset : offset + length]) == compute_digest(contents[offset : offset + length])


def list_cache_files(cluster, mount):
    """The files are unlinked, so they are reached through the descriptors of a mount that has written nothing."""
    node = next(node for node in cluster.list_nodes("mount") if Path(node["mountpoint"]) == mount)
    links = [link for link in Path(f"/proc/{node['pid']}/fd").iterdir() if link.is_file()]
    return [link for link in links if os.readlink(link).startswith(node["data_dir"]) and link.stat().st_nlink == 0]


def test_sequential_read_is_read_ahead_and_fetches_each_byte_once(cluster, contents):
    with cluster.open_cold_mount() as mount, open(mount / "model", "rb") as file:
        counters = CounterDelta(cluster, mount)
        check_range(file.fileno(), contents, 0, FILE_SIZE, request_size=100_003)
        assert FILE_SIZE <= counters["store_received_bytes"] <= 1.2 * FILE_SIZE
        assert counters["cache_read_ahead_bytes"] >= FILE_SIZE / 2


def test_random_small_read_fetches_at_most_two_blocks(cluster, contents):
    offsets = random.Random(1).sample(range(MIB, FILE_SIZE - 4 * KIB), 200)
    with cluster.open_cold_mount({"cache.use_peers": True}) as mount, open(mount / "model", "rb") as file:
        counters = CounterDelta(cluster, mount)
        for offset in offsets:
            check_range(file.fileno(), contents, offset, 4 * KIB)
        received_bytes = counters["store_received_bytes"]
        assert 150 * 64 * KIB <= received_bytes <= len(offsets) * 128 * KIB
        assert counters["peer_lookups"] == 0
        for offset in offsets:
            check_range(file.fileno(), contents, offset, 4 * KIB)
        assert counters["store_received_bytes"] == received_bytes


@contextmanager
def read_regions_concurrently(descriptor, regions):
    """Reads each region in its own thread, in calls of 1 MiB, and yields the bytes while those threads still live.

    The kernel's read-ahead is asynchronous. If its caller has ended or waits in a page fault when the mount gets the
    request, the mount takes the file for mapped and reads further ahead. So the buffers are resident beforehand.
    """
    buffers = [bytearray(b"x") * length for _, length in regions]
    barrier = threading.Barrier(len(regions), timeout=TIMEOUT_SECONDS)

    def read_region(region, buffer):
        offset, length = region
        address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
        barrier.wait()
        for position in range(0, length, MIB):
            size = min(MIB, length - position)
            assert libc.pread(descriptor, address + position, size, offset + position) == size

    with ThreadPoolExecutor(len(regions)) as executor:
        list(executor.map(read_region, regions, buffers))
        yield buffers


def test_scattered_regions_download_little_more_than_is_read(unhedged_file):
    cluster, contents = unhedged_file
    generator = random.Random(2)
    regions = [
        (index * 19 * MIB + generator.randrange(1, MIB), generator.randint(MIB, 16 * MIB)) for index in range(10)
    ]
    with cluster.open_cold_mount() as mount, open(mount / "model", "rb") as file:
        counters = CounterDelta(cluster, mount)
        with read_regions_concurrently(file.fileno(), regions) as buffers:
            assert counters["store_received_bytes"] <= 1.2 * sum(length for _, length in regions)
    for (offset, length), buffer in zip(regions, buffers, strict=True):
        assert compute_digest(buffer) == compute_digest(contents[offset : offset + length])


def test_reads_in_any_order_return_the_right_bytes(cluster, contents):
    generator = random.Random(3)
    config = {"cache.size": "32MiB", "cache.memory_size": "16MiB"}
    with cluster.open_cold_mount(config) as mount, open(mount / "model", "rb") as file:
        offsets = [FILE_SIZE - 100, FILE_SIZE // 2, 30, *(generator.randrange(FILE_SIZE) for _ in range(100))]
        for offset in offsets:
            request_size = generator.choice([1, 511, 4096, 65537, MIB])
            check_range(file.fileno(), contents, offset, request_size * generator.randint(1, 8), request_size)
        with mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY) as mapping:
            check_mapping(mapping, contents, 0, FILE_SIZE)


@pytest.mark.parametrize("fault", ["error_rate", "corrupt_rate"])
def test_transient_store_faults_are_invisible(cluster, contents, fault):
    with cluster.open_cold_mount() as mount, open(mount / "model", "rb") as file:
        cluster.set_faults(**{fault: 0.3})
        injected_count = cluster.count_injected_faults()
        check_range(file.fileno(), contents, 0, 16 * MIB)
        with mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY) as mapping:
            check_mapping(mapping, contents, 160 * MIB, 32 * MIB)
        assert cluster.count_injected_faults() > injected_count


@pytest.mark.parametrize("fault", ["error_rate", "corrupt_rate"])
def test_lasting_store_fault_gives_eio_and_then_recovers(cluster, contents, fault):
    with cluster.open_cold_mount({"mount.io_timeout": "5s"}) as mount, open(mount / "model", "rb") as file:
        check_range(file.fileno(), contents, 50 * MIB, 4 * KIB)  # Loads the tree.
        cluster.set_faults(**{fault: 1})
        with pytest.raises(OSError) as raised:
            os.pread(file.fileno(), MIB, 100 * MIB)
        assert raised.value.errno == errno.EIO
        cluster.set_faults()
        check_range(file.fileno(), contents, 100 * MIB, MIB)


def test_read_that_fails_in_the_middle_returns_a_correct_prefix_and_then_eio(cluster, contents):
    with cluster.open_cold_mount({"mount.io_timeout": "5s"}) as mount, open(mount / "model", "rb", 0) as file:
        check_range(file.fileno(), contents, 0, 2 * MIB)
        cluster.set_faults(error_rate=1)
        prefix = file.read(FILE_SIZE)
        assert MIB <= len(prefix) < FILE_SIZE
        assert compute_digest(prefix) == compute_digest(contents[: len(prefix)])
        with pytest.raises(OSError) as raised:
            while file.read(FILE_SIZE):  # Request boundaries can leave a few more cached bytes.
                pass
        assert raised.value.errno == errno.EIO
        assert file.tell() < FILE_SIZE


@pytest.mark.parametrize("damage", ["overwritten", "truncated"])
def test_damaged_cache_files_are_refetched(cluster, contents, damage):
    with cluster.open_cold_mount({"cache.memory_size": "16MiB"}) as mount, open(mount / "model", "rb") as file:
        counters = CounterDelta(cluster, mount)
        check_range(file.fileno(), contents, 0, 64 * MIB)
        for path in list_cache_files(cluster, mount):
            with open(path, "r+b", buffering=0) as cache_file:
                for offset in range(100 * KIB, path.stat().st_size, 500 * KIB):
                    os.pwrite(cache_file.fileno(), b"damaged", offset)
                if damage == "truncated":
                    cache_file.truncate(0)
        check_range(file.fileno(), contents, 0, 64 * MIB)
        assert counters["cache_disk_errors"] > 0


@pytest.mark.parametrize("flags", [os.O_RDWR, os.O_RDONLY], ids=["direct", "cached"])
def test_large_read_fetches_all_its_range_at_once(unhedged_file, flags):
    cluster, contents = unhedged_file
    offset, length = 50 * MIB + 123, 12 * MIB
    with cluster.open_cold_mount() as mount, open(os.open(mount / "model", flags), "rb") as file:
        counters = CounterDelta(cluster, mount)
        check_range(file.fileno(), contents, offset, length, length)
        assert counters["cache_read_ahead_bytes"] >= length / 2
        assert counters["store_received_bytes"] <= 1.3 * length


def test_second_read_of_a_file_that_fits_the_disk_tier_downloads_nothing(cluster, contents):
    with cluster.open_cold_mount({"cache.memory_size": "64MiB"}) as mount, open(mount / "model", "rb") as file:
        check_range(file.fileno(), contents, 0, FILE_SIZE)
        counters = CounterDelta(cluster, mount)
        check_range(file.fileno(), contents, 0, FILE_SIZE)
        assert counters["store_received_bytes"] <= FILE_SIZE / 100


def test_hung_store_blocks_only_cold_reads(cluster, contents):
    store_names = [node["name"] for node in cluster.list_nodes("store")]
    offsets = list(range(MIB, FILE_SIZE, 640 * KIB))  # More readers than fetch threads.
    random.Random(1).shuffle(offsets)  # In their order, read-ahead would take the place of demand fetches.
    with (
        cluster.open_cold_mount() as mount,
        open(mount / "model", "rb") as file,
        ThreadPoolExecutor(len(offsets)) as executor,
    ):
        check_range(file.fileno(), contents, 8 * KIB, 4 * KIB)
        counters = CounterDelta(cluster, mount)
        try:
            for name in store_names:
                cluster.pause(name)
            reads = [executor.submit(check_range, file.fileno(), contents, offset, 4 * KIB) for offset in offsets]
            wait_until(lambda: counters["cache_miss_bytes"] >= 300 * 4 * KIB, "the cold reads to reach the cache")
            check_range(file.fileno(), contents, 8 * KIB, 4 * KIB)
            assert (mount / "model").stat().st_size == FILE_SIZE
            assert not any(read.done() for read in reads)
        finally:
            for name in store_names:
                cluster.resume(name)
        for read in reads:
            read.result()


@pytest.mark.parametrize("header_length", [0, 4 * KIB])
def test_each_thread_faulting_through_a_mapping_gets_read_ahead(cluster, contents, header_length):
    length = 24 * MIB
    with cluster.open_cold_mount() as mount, open(mount / "model", "rb") as file:
        check_range(file.fileno(), contents, 0, header_length)
        drop_cached_pages(file.fileno())
        cluster.set_faults(latency_ms=50)
        counters = CounterDelta(cluster, mount)
        with mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY) as mapping:
            run_in_threads(lambda index: check_mapping(mapping, contents, index * length, length), range(8))
        assert counters["cache_read_bytes"] >= 8 * length
        assert counters["cache_miss_bytes"] <= 8 * length / 4
        assert counters["store_received_bytes"] <= 1.2 * FILE_SIZE


def test_hundreds_of_cold_readers_stay_within_the_memory_limit(cluster, contents):
    def read_with_own_handle(index):
        generator = random.Random(index)
        with open(mount / "model", "rb") as file:
            if index % 2 == 0:
                check_range(file.fileno(), contents, index * 640 * KIB, generator.randint(1, 4 * MIB), 128 * KIB)
            else:
                for _ in range(10):
                    check_range(file.fileno(), contents, generator.randrange(FILE_SIZE), 4 * KIB)

    with cluster.open_cold_mount({"cache.memory_size": "16MiB"}) as mount, ThreadPoolExecutor(300) as executor:
        cluster.set_faults(latency_ms=20)
        counters = CounterDelta(cluster, mount)
        reads = [executor.submit(read_with_own_handle, index) for index in range(300)]
        while not all(read.done() for read in reads):
            assert cluster.get_stats(mount)["cache_memory_bytes"] <= 16 * MIB
        for read in reads:
            read.result()
        assert counters["store_received_bytes"] <= 2 * FILE_SIZE


def test_file_aged_by_tiny_writes_fetches_each_block_once(unhedged_file):
    cluster, _ = unhedged_file
    path = cluster.mounts[0] / "aged"
    contents = bytearray(publish_file(path, 16 * MIB))
    generator = random.Random(4)
    for _ in range(3):
        with open(path, "r+b") as file:
            for _ in range(2000):
                offset = generator.randrange(len(contents) - 512)
                contents[offset : offset + 512] = data = generator.randbytes(512)
                os.pwrite(file.fileno(), data, offset)
    with cluster.open_cold_mount() as mount, open(mount / "aged", "rb") as file:
        counters = CounterDelta(cluster, mount)
        check_range(file.fileno(), contents, 0, len(contents))
        assert counters["store_received_bytes"] <= 1.2 * (len(contents) + 6000 * 512)
