"""Several maintenance processes divide compaction, and take over from one that has died or is paused."""

import json
import os
import random
import signal

import pytest

from harness.cluster import wait_until
from support.cold_files import KIB, MIB, publish_file
from support.maintenance_support import assert_committed, collect_garbage, get_maintenance_metric, run_fsck

FILE_SIZE = 16 * MIB
WINDOW_SIZE = 4 * MIB
LIVE_SIZE = 256 * KIB
# Three of the four chunks must be freed to bring the garbage from 94% to under 45%.
COPIED_SIZE = 3 * LIVE_SIZE


@pytest.fixture
def idle_cluster(start_cluster):
    """Has no maintenance process until the test adds one."""
    return start_cluster(meta=1, maintenance=0, config={"maintenance.interval": "100ms", "cache.use_peers": False})


def publish_aged_files(cluster, count):
    """Returns the contents by name. Of each first chunk, only the end is live."""
    generator = random.Random(1)
    files = {}
    for name in (f"file-{index}" for index in range(count)):
        path = cluster.mounts[0] / name
        files[name] = contents = bytearray(publish_file(path, FILE_SIZE))
        with path.open("r+b", buffering=0) as file:
            for offset in range(0, FILE_SIZE, WINDOW_SIZE):
                data = generator.randbytes(WINDOW_SIZE - LIVE_SIZE)
                contents[offset : offset + len(data)] = data
                os.pwrite(file.fileno(), data, offset)
    return files


def get_backlog(cluster):
    return json.loads(cluster.run_with_config("status", "--json", check=False).stdout)["compaction_backlog"]


def sum_metric(cluster, name, nodes):
    return sum(get_maintenance_metric(cluster, f"compaction_{name}_total", node) for node in nodes)


def check_files(cluster, files):
    collect_garbage(cluster, "--keep", 1)
    for name, contents in files.items():
        assert_committed(cluster, name, contents)
    assert run_fsck(cluster) == []


def test_each_file_is_compacted_by_one_process_and_keeps_its_diff(idle_cluster):
    nodes = [idle_cluster.add_node("maintenance")["name"] for _ in range(3)]
    files = publish_aged_files(idle_cluster, 6)
    wait_until(lambda: sum_metric(idle_cluster, "batches", nodes) >= len(files), "all batches")
    wait_until(lambda: get_backlog(idle_cluster)["file_count"] == 0, "an empty queue")
    assert sum_metric(idle_cluster, "replaced_heads", nodes) == len(files)
    assert sum_metric(idle_cluster, "rewritten_bytes", nodes) == len(files) * COPIED_SIZE
    differences = json.loads(idle_cluster.run("diff", idle_cluster.mounts[1] / "file-0", "--json").stdout)
    expected = [{"offset": offset, "length": WINDOW_SIZE - LIVE_SIZE} for offset in range(0, FILE_SIZE, WINDOW_SIZE)]
    assert differences == expected
    check_files(idle_cluster, files)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_running_batches_are_taken_over(idle_cluster, signal_number):
    files = publish_aged_files(idle_cluster, 4)

    def get_head(name):
        return idle_cluster.get_log(idle_cluster.mounts[1] / name)[0]["revision"]

    heads = {name: get_head(name) for name in files}
    idle_cluster.set_faults(latency_ms=500)
    first = idle_cluster.add_node("maintenance")["name"]
    wait_until(lambda: get_maintenance_metric(idle_cluster, "compaction_backlog_bytes", first) > 0, "a backlog")
    idle_cluster.send_signal(first, signal_number)
    idle_cluster.set_faults()
    backlog = get_backlog(idle_cluster)
    assert backlog["bytes"] == backlog["file_count"] * COPIED_SIZE > 0

    idle_cluster.add_node("maintenance")
    wait_until(lambda: all(get_head(name) != heads[name] for name in files), "the takeover")
    wait_until(lambda: get_backlog(idle_cluster)["file_count"] == 0, "an empty queue")
    if signal_number == signal.SIGSTOP:
        # The paused batches have copied bytes that are now overwritten.
        for name, contents in files.items():
            contents[-100:] = bytes(100)
            with (idle_cluster.mounts[0] / name).open("r+b") as file:
                os.pwrite(file.fileno(), bytes(100), FILE_SIZE - 100)
        collect_garbage(idle_cluster, "--keep", 1)
        idle_cluster.send_signal(first, signal.SIGCONT)
    # The pins of a killed process keep the old heads of its two batches until it is fenced.
    max_ratio = 1.5 if signal_number == signal.SIGSTOP else 1.7
    wait_until(
        lambda: collect_garbage(idle_cluster, "--keep", 1)["live_bytes"] < max_ratio * FILE_SIZE * len(files),
        "the old chunks to be collected",
        interval=1,
    )
    check_files(idle_cluster, files)
