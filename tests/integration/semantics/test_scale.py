"""The delta cycle's cost and fault tolerance, and the failures that appear only at scale."""

import os
import random

import pytest

from harness.cluster import REMOTE_PROFILE, wait_until
from harness.processes import get_cpu_seconds, get_memory_bytes, get_peak_memory_bytes
from support.file_model import (
    GIB,
    KIB,
    MIB,
    BackgroundCall,
    ModelFile,
    assert_same_bytes,
    copy_range,
    generate_bytes,
    run_concurrently,
)
from support.sanitizers import assert_memory_below
from support.slot_writers import open_slot_file

THREAD_COUNT = 32
STRIPE_SIZE = 20 * MIB


def count_descriptors(host):
    return len(os.listdir(f"/proc/{host.get_pid()}/fd"))


def wait_for_descriptor_count_below(host, limit):
    """Counts pooled descriptors too, of which the surplus expires within 40 s."""
    wait_until(lambda: count_descriptors(host) < limit, f"fewer than {limit} descriptors", timeout=120)


def count_unpooled_descriptors(host):
    """Leaves out idle connections and event loops. They expire, and their count follows the recent peak concurrency."""
    stats = host.get_stats()
    descriptors_per_event_loop = 3
    pooled_count = stats["http_idle_connections"] + descriptors_per_event_loop * stats["http_idle_event_loops"]
    assert pooled_count < 320  # A connection or loop that is never reused would add one for each file or commit.
    return count_descriptors(host) - pooled_count


def publish_striped_file(testbed, stripe_count):
    """Publishes a large file with no holes that shares the chunks of one stripe, and returns that stripe."""
    stripe = testbed.publish_file("stripe", STRIPE_SIZE)
    with open(testbed.remote / "stripe", "rb") as source, open(testbed.remote / "model", "wb") as target:
        for index in range(stripe_count):
            copy_range(source.fileno(), target.fileno(), STRIPE_SIZE, 0, index * STRIPE_SIZE)
    return stripe


def run_delta_cycle(testbed, stripe, inject_fault=lambda: None):
    """Writes one delta into each of 32 stripes from 32 threads, checks every byte, and returns the bytes written."""
    generator = random.Random(1)
    deltas = [
        (generator.randrange(4 * MIB), generate_bytes(generator.randint(MIB, 16 * MIB))) for _ in range(THREAD_COUNT)
    ]
    file = testbed.open_file(testbed.local / "model")

    def write_delta(index):
        offset, data = deltas[index]
        assert os.pwrite(file.descriptor, data, index * STRIPE_SIZE + offset) == len(data)

    writes = BackgroundCall(run_concurrently, write_delta, range(THREAD_COUNT))
    inject_fault()
    writes.result()
    file.fsync()
    file.close()
    reader = testbed.open_file(testbed.cold / "model", os.O_RDONLY)
    assert reader.get_size() == THREAD_COUNT * STRIPE_SIZE
    for index, (offset, data) in enumerate(deltas):
        expected = stripe[:offset] + data + stripe[offset + len(data) :]
        assert_same_bytes(reader.read(index * STRIPE_SIZE, STRIPE_SIZE), expected, f"stripe {index}")
    assert len(testbed.get_log()) == 2
    return sum(len(data) for _, data in deltas)


def test_delta_cycle_downloads_no_data_and_uploads_only_the_deltas(testbed):
    written_bytes = run_delta_cycle(testbed, publish_striped_file(testbed, THREAD_COUNT))
    assert testbed.local.get_fetched_bytes() < written_bytes / 100
    assert testbed.local.get_counter("cache_read_bytes") < MIB
    assert (
        written_bytes
        <= testbed.local.get_counter("store_sent_bytes") / testbed.cluster.default_copy_count
        <= 1.02 * written_bytes
    )


def test_delta_cycle_is_exact_under_the_remote_profile(testbed):
    stripe = publish_striped_file(testbed, THREAD_COUNT)
    with testbed.inject_faults(**REMOTE_PROFILE):
        run_delta_cycle(testbed, stripe)


def test_delta_cycle_survives_a_killed_store_node(testbed):
    run_delta_cycle(testbed, publish_striped_file(testbed, THREAD_COUNT), lambda: testbed.kill_nodes("store-1"))


def test_commits_survive_the_death_of_each_etcd_member(testbed):
    """Killing each in turn includes the leader and the member that the mount is connected to."""
    revisions = [testbed.publish_file()]
    for name in ("meta-0", "meta-1", "meta-2"):
        file = testbed.open_file(testbed.local / "model", expected=revisions[-1])
        revisions.append(file.write_random(1000, 9 * MIB))
        testbed.kill_nodes(name)
        file.fsync()
        file.close()
        testbed.assert_history(*revisions)
        testbed.cluster.restart(name)


@pytest.mark.parametrize("is_cached", [False, True])
def test_small_write_to_a_40_gib_file_costs_only_its_size(testbed, is_cached):
    stripe_count = 40 * GIB // STRIPE_SIZE
    stripe = publish_striped_file(testbed, stripe_count)
    file = testbed.open_file(testbed.local / "model")
    offset = 1234 * STRIPE_SIZE
    if is_cached:
        assert_same_bytes(file.read(offset, STRIPE_SIZE), stripe)  # These are all the chunks of the file.
    fetched_bytes = testbed.local.get_fetched_bytes()
    data = generate_bytes(MIB)
    os.pwrite(file.descriptor, data, offset + 777)
    file.fsync()
    assert testbed.local.get_fetched_bytes() - fetched_bytes < 256 * KIB
    assert 0 < testbed.local.get_counter("tree_written_bytes") < 256 * KIB
    assert testbed.local.get_counter("store_sent_bytes") < testbed.cluster.default_copy_count * (MIB + 256 * KIB)
    reader = testbed.open_file(testbed.cold / "model", os.O_RDONLY)
    assert_same_bytes(reader.read(offset, STRIPE_SIZE), stripe[:777] + data + stripe[777 + MIB :])
    for index in (0, 1233, 1235, stripe_count - 1):
        assert_same_bytes(reader.read(index * STRIPE_SIZE, STRIPE_SIZE), stripe)
    assert [entry["size"] for entry in testbed.get_log()] == [40 * GIB] * 2


def test_memory_is_capped_while_dirty_data_far_exceeds_staging(testbed):
    testbed.use_private_mount({"mount.staging_size": "16MiB"})
    file = testbed.open_file(testbed.local / "model", os.O_RDWR | os.O_CREAT)
    pid = testbed.local.get_pid()
    initial_bytes = get_peak_memory_bytes(pid)
    for offset in range(0, 384 * MIB, 16 * MIB):
        file.write(offset, generate_bytes(16 * MIB))
    file.fsync()
    assert_memory_below(get_peak_memory_bytes(pid) - initial_bytes, 192 * MIB)
    testbed.assert_history(file.expected)


def run_tiny_writes(testbed, name, write_count, order):
    """Writes disjoint ranges of 2 B to 4 KiB with unfetched gaps between them. Returns the mount's CPU seconds."""
    generator = random.Random(write_count)
    ranges, size = [], 0
    for _ in range(write_count):
        ranges.append((size + generator.randint(1, 64), round(2 ** generator.uniform(1, 12))))
        size = sum(ranges[-1])
    if order == "scattered":
        generator.shuffle(ranges)
    elif order == "descending":
        ranges.reverse()
    file, base = testbed.open_base_file(name=name, size=size + 1)
    source = memoryview(generate_bytes(size))
    for offset, length in ranges:
        file.expected[offset : offset + length] = source[offset : offset + length]

    def write_ranges(thread_index):
        for offset, length in ranges[thread_index::THREAD_COUNT]:
            assert os.pwrite(file.descriptor, source[offset : offset + length], offset) == length

    pid = testbed.local.get_pid()
    initial_seconds = get_cpu_seconds(pid)
    run_concurrently(write_ranges, range(THREAD_COUNT))
    file.fsync()
    cpu_seconds = get_cpu_seconds(pid) - initial_seconds
    testbed.assert_history(base, file.expected, name=name)
    return cpu_seconds


@pytest.mark.parametrize("order", ["scattered", "ascending", "descending"])
def test_200000_tiny_writes_are_exact_in_linear_time_and_bounded_memory(testbed, order):
    """Compares CPU time, which load does not change much. A quadratic cost would be 100 times, not 10."""
    testbed.use_private_mount()
    small_seconds = run_tiny_writes(testbed, "small", 20_000, order)
    large_seconds = run_tiny_writes(testbed, "large", 200_000, order)
    assert large_seconds < 30 * small_seconds
    assert_memory_below(get_peak_memory_bytes(testbed.local.get_pid()), GIB)
    assert testbed.local.get_fetched_bytes() < MIB


@pytest.mark.parametrize("flush", [ModelFile.fsync, ModelFile.close_duplicate], ids=["fsync", "close"])
def test_flush_throttled_to_30_seconds_is_one_cut_under_16_mib_writes(testbed, flush):
    testbed.use_private_mount({"mount.staging_size": "256MiB"})
    writers, file = open_slot_file(testbed, 4, 16 * MIB)
    testbed.set_faults(bandwidth_mibps=1)
    with writers.write_in_background(file.descriptor):
        writers.wait_for_writes(4)
        minimum_counts = writers.get_acknowledged_counts()
        call = BackgroundCall(flush, file)
        with pytest.raises(TimeoutError):
            call.result(timeout=30)
        assert not call.done()
        testbed.set_faults()
        call.result()
        writers.wait_for_writes(5)
    file.close()
    _, flushed, final = testbed.read_history()
    assert sum(writers.check_revision(flushed, minimum_counts)) < sum(writers.get_acknowledged_counts())
    assert writers.check_revision(final) == writers.get_acknowledged_counts()


def test_file_churn_leaks_no_memory_and_no_descriptors(testbed):
    testbed.use_private_mount()
    pid = testbed.local.get_pid()
    data = generate_bytes(64 * KIB)

    def churn_files(thread_index):
        directory = testbed.local / str(thread_index)
        directory.mkdir(exist_ok=True)
        for index in range(40):
            (directory / "tmp").write_bytes(data)
            (directory / "tmp").rename(directory / str(index))
            assert (directory / str(index)).read_bytes() == data
            (directory / str(index)).unlink()

    def churn_and_measure():
        run_concurrently(churn_files, range(8))
        wait_until(lambda: testbed.local.get_stats()["open_files"] == 0, "every file to be released")
        cache_bytes = testbed.local.get_stats().get("cache_memory_bytes", 0)
        return get_memory_bytes(pid) - cache_bytes, count_unpooled_descriptors(testbed.local)

    initial_memory_bytes, initial_descriptor_count = churn_and_measure()
    initial_total_count = count_descriptors(testbed.local)
    churn_and_measure()
    memory_bytes, descriptor_count = churn_and_measure()
    assert_memory_below(memory_bytes - initial_memory_bytes, 16 * MIB)
    assert descriptor_count - initial_descriptor_count < 32
    wait_for_descriptor_count_below(testbed.local, initial_total_count + 32)


def test_tree_memory_and_descriptors_level_off_over_1000_commits(testbed):
    testbed.use_private_mount({"cache.tree_memory_size": "4MiB"})
    pid = testbed.local.get_pid()
    expected = bytearray(testbed.publish_file(size=MIB))
    generator = random.Random(5)

    def commit_and_measure():
        for _ in range(50):
            file = testbed.open_file(testbed.local / "model", expected=expected)
            for _ in range(10):
                file.write(generator.randrange(MIB - 16 * KIB), generate_bytes(generator.randint(1, 16 * KIB)))
                file.fsync()
            file.close()
        wait_until(lambda: testbed.local.get_stats()["open_files"] == 0, "the file to be released")
        assert testbed.get_log()[-1]["extent_count"] < 400  # Without replacement, each write would add two.
        return get_memory_bytes(pid), count_unpooled_descriptors(testbed.local)

    initial_memory_bytes, initial_descriptor_count = commit_and_measure()
    initial_total_count = count_descriptors(testbed.local)
    memory_bytes, descriptor_count = commit_and_measure()
    assert_memory_below(memory_bytes - initial_memory_bytes, 16 * MIB)
    assert descriptor_count - initial_descriptor_count < 32
    wait_for_descriptor_count_below(testbed.local, initial_total_count + 32)
    testbed.assert_head(expected)
