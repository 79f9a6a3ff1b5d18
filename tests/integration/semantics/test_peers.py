"""The peer cache: many hosts that read the same cold chunks."""

import contextlib
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.cluster import Cluster, wait_until
from support.cold_files import MIB, CounterDelta, check_range, check_slices, publish_file, run_in_threads

HOST_COUNT = 6
FILE_SIZE = 64 * MIB
DELTA_SIZE = MIB // 4


@contextlib.contextmanager
def start_fleet(host_count):
    """Host 0 is mounted first, which makes it the tracker."""
    with Cluster(mounts=1, meta=1, maintenance=0, config={"cache.memory_size": "64MiB"}) as cluster:
        for _ in range(1, host_count):
            cluster.add_mount()
        yield cluster


@pytest.fixture(scope="module")
def fleet():
    with start_fleet(HOST_COUNT) as cluster:
        yield cluster


@pytest.fixture
def contents(fleet, request):
    with fleet.open_cold_mount() as writer:  # A writer keeps its uploads, so it would not fetch them.
        return publish_file(writer / request.node.name, FILE_SIZE)


@pytest.fixture
def descriptors(fleet, contents, request):
    """The test's file, open on every host."""
    with contextlib.ExitStack() as stack:
        stack.callback(fleet.set_faults)
        yield [stack.enter_context(open(mount / request.node.name, "rb")).fileno() for mount in fleet.mounts]


@pytest.mark.parametrize("thread_count", [1, 32])
def test_throttled_store_sends_one_copy_and_accepts_commits(fleet, contents, descriptors, thread_count):
    fleet.set_faults(bandwidth_mibps=6, error_rate=0.01)
    counters = CounterDelta(fleet, *fleet.mounts)
    with ThreadPoolExecutor(HOST_COUNT) as executor:
        reads = [executor.submit(check_slices, descriptor, contents, thread_count) for descriptor in descriptors]
        wait_until(lambda: counters["store_received_bytes"] > 0, "the reads to start")
        committed = publish_file(fleet.mounts[1] / f"committed-{thread_count}", MIB // 8)
        for read in reads:
            read.result()
    assert counters["store_received_bytes"] <= 1.5 * FILE_SIZE
    assert (HOST_COUNT - 1.5) * FILE_SIZE <= counters["peer_received_bytes"] <= HOST_COUNT * FILE_SIZE
    assert (fleet.mounts[2] / f"committed-{thread_count}").read_bytes() == committed


def test_no_host_serves_more_than_two_copies(fleet, contents, descriptors):
    counters = [CounterDelta(fleet, mount) for mount in fleet.mounts]
    for descriptor in descriptors:
        check_range(descriptor, contents, 0, FILE_SIZE)
    sent_bytes = [counter["peer_sent_bytes"] for counter in counters]
    assert sum(sent_bytes) >= (HOST_COUNT - 1.5) * FILE_SIZE
    assert max(sent_bytes) <= 2 * FILE_SIZE


def test_store_sends_one_copy_of_a_base_to_diverged_clones(fleet, contents, request):
    clones = []
    for index, mount in enumerate(fleet.mounts):
        path = mount / f"clone-{index}"
        fleet.run("clone", mount / request.node.name, path)
        expected = bytearray(contents)
        with open(path, "r+b", buffering=0) as file:
            # Each host needs other parts of each of the base's chunks.
            for offset in range((index + 1) * MIB // 2, FILE_SIZE, 4 * MIB):
                expected[offset : offset + DELTA_SIZE] = delta = os.urandom(DELTA_SIZE)
                os.pwrite(file.fileno(), delta, offset)
        clones.append((path, expected))

    def check_clone(clone):
        with open(clone[0], "rb") as file:
            check_range(file.fileno(), clone[1], 0, FILE_SIZE)

    counters = CounterDelta(fleet, *fleet.mounts)
    run_in_threads(check_clone, clones)
    delta_bytes = HOST_COUNT * DELTA_SIZE * FILE_SIZE // (4 * MIB)
    assert counters["store_received_bytes"] <= 1.5 * FILE_SIZE + delta_bytes


def test_hosts_that_read_different_ranges_exchange_no_blocks(fleet, contents, descriptors):
    counters = CounterDelta(fleet, *fleet.mounts)
    run_in_threads(lambda index: check_range(descriptors[index], contents, (10 * index + 1) * MIB, 8 * MIB), range(6))
    assert counters["peer_lookups"] > 0
    assert counters["peer_received_bytes"] == 0
    assert counters["store_received_bytes"] <= 1.2 * HOST_COUNT * 8 * MIB


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL], ids=["paused", "killed"])
def test_failed_tracker_and_source_is_skipped(signal_number):
    with start_fleet(HOST_COUNT + 1) as cluster, contextlib.ExitStack() as stack:
        tracker, *readers = cluster.mounts
        with cluster.open_cold_mount() as writer:
            contents = publish_file(writer / "file", FILE_SIZE)
        (tracker / "file").read_bytes()
        descriptors = [stack.enter_context(open(mount / "file", "rb")).fileno() for mount in readers]
        counters = CounterDelta(cluster, *readers)
        cluster.send_signal("mount-0", signal_number)
        run_in_threads(lambda descriptor: check_range(descriptor, contents, 0, FILE_SIZE), descriptors)
        wait_until(lambda: counters["peer_exclusions"] >= HOST_COUNT, "every host to exclude the tracker")
        assert counters["store_received_bytes"] <= 1.5 * FILE_SIZE


def test_silent_peer_leaves_time_to_read_from_the_store(fleet, contents, request):
    node = fleet.add_node("mount")
    with contextlib.ExitStack() as stack:
        stack.callback(fleet.run_cluster_command, "remove", node["name"])
        mount = stack.enter_context(fleet.open_cold_mount({"mount.io_timeout": "8s", "cache.use_peers": True}))
        descriptor = stack.enter_context(open(mount / request.node.name, "rb")).fileno()
        # The paused host is not the tracker, so it fails as a source, which has the longer timeout.
        (Path(node["mountpoint"]) / request.node.name).read_bytes()
        counters = CounterDelta(fleet, mount)
        fleet.send_signal(node["name"], signal.SIGSTOP)
        stack.callback(fleet.resume, node["name"])
        check_range(descriptor, contents, 0, FILE_SIZE)
        assert counters["peer_exclusions"] >= 1
