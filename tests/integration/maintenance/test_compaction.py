"""Compaction shrinks fragmented files without changing them, also while hosts keep committing."""

import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import wait_until
from support.cold_files import KIB, MIB, check_range, publish_file
from support.maintenance_support import (
    assert_committed,
    collect_garbage,
    commit_deltas,
    get_maintenance_metric,
    measure_stored_bytes,
    run_fsck,
    write_deltas,
)

FILE_SIZE = 32 * MIB
TINY_WRITES = (20000, 1, 64)
# The tree takes about 300 KiB after TINY_WRITES.
MAX_COMPACT_TREE_BYTES = 32 * KIB


@pytest.fixture
def idle_cluster(start_cluster):
    """Has no maintenance process until the test adds one."""
    return start_cluster(meta=1, maintenance=0, config={"maintenance.interval": "100ms", "cache.use_peers": False})


def publish_fragmented_file(path):
    contents = bytearray(publish_file(path, FILE_SIZE))
    commit_deltas(path, contents, random.Random(1), *TINY_WRITES)
    return contents


def test_compaction_keeps_bytes_holes_attributes_history_and_open_handles(idle_cluster):
    path, reader_path = (mount / "file" for mount in idle_cluster.mounts)
    contents = publish_fragmented_file(path)
    contents += bytes(MIB)
    os.truncate(path, len(contents))
    assert assert_committed(idle_cluster, "file", contents)["tree_loaded_bytes"] > 4 * MAX_COMPACT_TREE_BYTES

    def describe_file():
        with idle_cluster.open_cold_mount() as mount:
            status = (mount / "file").stat()
            history = [
                (entry["sequence"], entry["host"], entry["time"]) for entry in idle_cluster.get_log(mount / "file")
            ]
        return status.st_size, status.st_blocks, status.st_mtime_ns, status.st_ctime_ns, history

    original = describe_file()
    with reader_path.open("rb", buffering=0) as file:
        idle_cluster.add_node("maintenance")
        wait_until(lambda: get_maintenance_metric(idle_cluster, "compaction_replaced_heads_total") > 0, "compaction")
        assert describe_file() == original
        collect_garbage(idle_cluster, "--keep", 1)
        check_range(file.fileno(), contents, 0, len(contents))
    assert assert_committed(idle_cluster, "file", contents)["tree_loaded_bytes"] < MAX_COMPACT_TREE_BYTES
    wait_until(lambda: measure_stored_bytes(idle_cluster) < 1.05 * FILE_SIZE, "the old chunks to be collected")
    assert run_fsck(idle_cluster) == []


def test_compaction_during_an_outage_keeps_the_redundancy(idle_cluster):
    idle_cluster.skip_test_if_store_nodes_are_absent()
    contents = publish_fragmented_file(idle_cluster.mounts[0] / "file")
    idle_cluster.kill("store-0")
    idle_cluster.add_node("maintenance")

    def count_events(*names):
        return sum(get_maintenance_metric(idle_cluster, f"compaction_{name}_total") for name in names)

    wait_until(lambda: count_events("replaced_heads", "failures"), "an attempt of compaction")
    assert count_events("replaced_heads") == 0
    idle_cluster.restart("store-0")
    wait_until(lambda: count_events("replaced_heads"), "compaction")
    idle_cluster.kill("maintenance-0")
    idle_cluster.kill("store-1")
    idle_cluster.kill("store-2")
    assert (idle_cluster.mounts[1] / "file").read_bytes() == contents


def test_writer_that_opened_earlier_keeps_the_compaction_and_downloads_no_data(idle_cluster):
    contents = publish_fragmented_file(idle_cluster.mounts[1] / "file")
    generator = random.Random(5)
    with (idle_cluster.mounts[0] / "file").open("r+b", buffering=0) as file:
        idle_cluster.add_node("maintenance")

        def commit_and_check_for_finished_batch():
            write_deltas(file.fileno(), contents, generator, 2, 1, 64)
            os.fsync(file.fileno())
            return get_maintenance_metric(idle_cluster, "compaction_batches_total") > 0

        wait_until(commit_and_check_for_finished_batch, "a batch to finish", interval=1)
        idle_cluster.kill("maintenance-0")
        write_deltas(file.fileno(), contents, generator, 2, 1, 64)
        os.fsync(file.fileno())
        stats = idle_cluster.get_stats(0)
        assert stats["compaction_rebases"] >= 1
        assert stats["store_received_bytes"] < FILE_SIZE / 16
        collect_garbage(idle_cluster, "--keep", 1)
        check_range(file.fileno(), contents, 0, FILE_SIZE)
    assert assert_committed(idle_cluster, "file", contents)["tree_loaded_bytes"] < MAX_COMPACT_TREE_BYTES


@pytest.mark.parametrize("commits_per_open", [1, 100])
def test_file_that_is_committed_without_a_pause_is_compacted(idle_cluster, commits_per_open):
    path = idle_cluster.mounts[0] / "file"
    contents = publish_fragmented_file(path)
    generator = random.Random(6)
    stop_event = threading.Event()

    def commit_until_stopped():
        while not stop_event.is_set():
            with path.open("r+b", buffering=0) as file:
                for _ in range(commits_per_open):
                    write_deltas(file.fileno(), contents, generator, 1, 1, 64)
                    os.fsync(file.fileno())

    def has_compact_history():
        history = idle_cluster.get_log(idle_cluster.mounts[1] / "file")
        return len(history) >= 8 and all(entry["extent_count"] < TINY_WRITES[0] for entry in history[:8])

    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(commit_until_stopped)
        try:
            idle_cluster.add_node("maintenance")
            wait_until(has_compact_history, "successive commits to keep a compaction", interval=0.2)
        finally:
            stop_event.set()
    writer.result()
    collect_garbage(idle_cluster, "--keep", 1)
    assert_committed(idle_cluster, "file", contents)
    assert run_fsck(idle_cluster) == []


def test_hosts_that_commit_alternately_lose_no_write_to_compaction(idle_cluster):
    contents = publish_fragmented_file(idle_cluster.mounts[0] / "file")
    generator = random.Random(2)
    idle_cluster.set_faults(latency_ms=20)
    nodes = [idle_cluster.add_node("maintenance")["name"] for _ in range(2)]

    def commit_and_check_for_compaction():
        for mount in idle_cluster.mounts:
            commit_deltas(mount / "file", contents, generator, 2, 1, 64)
        return any(get_maintenance_metric(idle_cluster, "compaction_batches_total", node) for node in nodes)

    wait_until(commit_and_check_for_compaction, "a batch to finish", interval=1)
    idle_cluster.set_faults()
    wait_until(
        lambda: assert_committed(idle_cluster, "file", contents)["tree_loaded_bytes"] < MAX_COMPACT_TREE_BYTES,
        "a compact tree",
    )
    assert run_fsck(idle_cluster) == []


def test_large_deltas_are_not_rewritten(idle_cluster):
    path = idle_cluster.mounts[0] / "file"
    contents = bytearray(publish_file(path, 4 * FILE_SIZE))
    commit_deltas(path, contents, random.Random(3), 4, MIB, 16 * MIB)
    idle_cluster.add_node("maintenance")
    wait_until(lambda: get_maintenance_metric(idle_cluster, "compaction_compact_files") == 1, "the planner")
    assert get_maintenance_metric(idle_cluster, "compaction_rewritten_bytes_total") == 0


def test_new_file_of_small_chunks_is_not_rewritten(start_cluster):
    cluster = start_cluster(meta=1, mounts=1, maintenance=0, config={"mount.chunk_size": "64KiB"})
    publish_file(cluster.mounts[0] / "file", 8 * MIB)
    cluster.add_node("maintenance", {"maintenance.interval": "100ms"})
    wait_until(lambda: get_maintenance_metric(cluster, "compaction_compact_files") == 1, "the planner")
    assert get_maintenance_metric(cluster, "compaction_rewritten_bytes_total") == 0

    contents = bytearray(publish_file(cluster.mounts[0] / "fragmented", 2 * MIB))
    commit_deltas(cluster.mounts[0] / "fragmented", contents, random.Random(1), *TINY_WRITES)
    wait_until(lambda: get_maintenance_metric(cluster, "compaction_batches_total") > 0, "a batch")
    assert_committed(cluster, "fragmented", contents)


def test_mostly_overwritten_chunks_are_rewritten_until_storage_is_within_the_bound(idle_cluster):
    path = idle_cluster.mounts[0] / "file"
    contents = bytearray(publish_file(path, FILE_SIZE))
    generator = random.Random(4)
    with path.open("r+b", buffering=0) as file:
        for offset in range(0, FILE_SIZE, 4 * MIB):
            contents[offset : offset + 3 * MIB] = generator.randbytes(3 * MIB)
            os.pwrite(file.fileno(), contents[offset : offset + 3 * MIB], offset)
    collect_garbage(idle_cluster, "--keep", 1)
    assert measure_stored_bytes(idle_cluster) > 1.7 * FILE_SIZE
    idle_cluster.add_node("maintenance", {"maintenance.keep_revisions": 1})
    wait_until(lambda: measure_stored_bytes(idle_cluster) < 1.5 * FILE_SIZE, "compaction and collection")
    assert_committed(idle_cluster, "file", contents)


def test_restored_draft_stays_published_after_compaction(idle_cluster):
    directory = idle_cluster.mounts[0]
    contents = bytearray(publish_file(directory / "file", FILE_SIZE))
    idle_cluster.run("policy", "set", directory, "commit=fsync")
    commit_deltas(directory / "file", contents, random.Random(1), *TINY_WRITES)
    wait_until(lambda: len(idle_cluster.get_log(directory / "file")) == 2, "the draft")
    idle_cluster.run("restore", directory / "file", idle_cluster.get_log(directory / "file")[0]["sequence"])
    head = idle_cluster.get_log(directory / "file")[0]
    idle_cluster.add_node("maintenance")
    wait_until(lambda: idle_cluster.get_log(directory / "file")[0]["revision"] != head["revision"], "compaction")
    assert idle_cluster.get_log(directory / "file")[1]["published_sequence"] == head["sequence"]
    assert idle_cluster.run("drafts", directory, "--json").stdout == "[]\n"
