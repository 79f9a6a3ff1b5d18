"""The peer cache: many hosts that read one cold revision."""

import contextlib
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from subprocess import PIPE

import pytest

from harness.cluster import Cluster, wait_until
from support.cold_files import MIB, CounterDelta, check_range, check_slices, publish_file, run_in_threads

HOST_COUNT = 6
FILE_SIZE = 64 * MIB
HOLDER_SCRIPT = 'exec 3< "$1" && cat <&3 > /dev/null && echo ready && read -r line'


@pytest.fixture(scope="module")
def fleet():
    with Cluster(mounts=HOST_COUNT, meta=1, maintenance=0, config={"cache.memory_size": "64MiB"}) as cluster:
        yield cluster


@pytest.fixture
def contents(fleet, request):
    return publish_file(fleet.mounts[0] / request.node.name, FILE_SIZE)


@pytest.fixture
def descriptors(fleet, contents, request):
    """The test's file, open on every host. Host 0 opens it first, which makes it the tracker."""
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


def test_hosts_that_read_different_ranges_exchange_no_blocks(fleet, contents, descriptors):
    counters = CounterDelta(fleet, *fleet.mounts)
    run_in_threads(lambda index: check_range(descriptors[index], contents, (10 * index + 1) * MIB, 8 * MIB), range(6))
    assert counters["peer_lookups"] > 0
    assert counters["peer_received_bytes"] == 0
    assert counters["store_received_bytes"] <= 1.2 * HOST_COUNT * 8 * MIB


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL], ids=["paused", "killed"])
def test_failed_tracker_and_source_is_skipped(fleet, contents, request, signal_number):
    node = fleet.add_node("mount")
    paths = [mount / request.node.name for mount in [Path(node["mountpoint"]), *fleet.mounts]]
    with contextlib.ExitStack() as stack:
        stack.callback(fleet.run_cluster_command, "remove", node["name"])
        # Another process holds the file, because children of this one would block closing it on the paused mount.
        holder = stack.enter_context(
            subprocess.Popen(["sh", "-c", HOLDER_SCRIPT, "sh", paths[0]], stdin=PIPE, stdout=PIPE)
        )
        assert holder.stdout.readline() == b"ready\n"
        descriptors = [stack.enter_context(open(path, "rb")).fileno() for path in paths[1:]]
        counters = CounterDelta(fleet, *fleet.mounts)
        fleet.send_signal(node["name"], signal_number)
        if signal_number == signal.SIGSTOP:
            stack.callback(fleet.resume, node["name"])
        run_in_threads(lambda descriptor: check_range(descriptor, contents, 0, FILE_SIZE), descriptors)
        assert counters["peer_exclusions"] >= HOST_COUNT
        assert counters["store_received_bytes"] <= 1.5 * FILE_SIZE


def test_silent_peer_leaves_time_to_read_from_the_store(fleet, contents, request):
    node = fleet.add_node("mount")
    with contextlib.ExitStack() as stack:
        stack.callback(fleet.run_cluster_command, "remove", node["name"])
        mount = stack.enter_context(fleet.open_cold_mount({"mount.io_timeout": "8s"}))
        command = ["sh", "-c", HOLDER_SCRIPT, "sh", Path(node["mountpoint"]) / request.node.name]
        descriptor = stack.enter_context(open(mount / request.node.name, "rb")).fileno()
        # The reader is the tracker, so the paused host fails as a source, which has the longer timeout.
        holder = stack.enter_context(subprocess.Popen(command, stdin=PIPE, stdout=PIPE))
        assert holder.stdout.readline() == b"ready\n"
        counters = CounterDelta(fleet, mount)
        fleet.send_signal(node["name"], signal.SIGSTOP)
        stack.callback(fleet.resume, node["name"])
        check_range(descriptor, contents, 0, FILE_SIZE)
        assert counters["peer_exclusions"] >= 1
