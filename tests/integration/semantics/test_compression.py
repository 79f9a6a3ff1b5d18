"""Weights are stored compressed, and every way to read them returns the bytes that were written."""

import json
import mmap
import os
import random

from harness.cluster import wait_until
from harness.sample_data import generate_mixed_bytes, generate_weights
from support.cold_files import KIB, MIB, CounterDelta, check_range, check_slices, compute_digest, run_in_threads
from support.maintenance_support import (
    assert_committed,
    collect_garbage,
    commit_deltas,
    get_maintenance_metric,
    measure_stored_bytes,
    run_fsck,
)

FILE_SIZE = 24 * MIB + 1
MAX_STORED_SIZE = 0.7 * FILE_SIZE


def publish_weights(path):
    contents = generate_weights(random.Random(str(path)), FILE_SIZE)
    path.write_bytes(contents)
    return contents


def test_weights_move_compressed_and_an_unchanged_rewrite_sends_none(start_cluster):
    cluster = start_cluster(meta=1, maintenance=0, mounts=1)
    path = cluster.mounts[0] / "model"
    contents = publish_weights(path)
    stats = cluster.get_stats()
    assert stats["uploaded_bytes"] - stats["compression_saved_bytes"] < MAX_STORED_SIZE
    assert measure_stored_bytes(cluster) < MAX_STORED_SIZE + MIB
    assert assert_committed(cluster, "model", contents)["store_received_bytes"] < FILE_SIZE
    with path.open("r+b", buffering=0) as file:
        file.write(contents)
    assert cluster.get_stats()["unchanged_bytes"] >= FILE_SIZE // 2


def test_mount_without_compression_edits_a_compressed_file(start_cluster):
    cluster = start_cluster(meta=1, maintenance=0, mounts=1)
    contents = bytearray(publish_weights(cluster.mounts[0] / "model"))
    mount = cluster.add_mount({"mount.compression": False})
    contents[MIB + 1 : 6 * MIB + 1] = delta = generate_weights(random.Random(1), 5 * MIB)
    with (mount / "model").open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), delta, MIB + 1)
        check_range(file.fileno(), contents, 0, FILE_SIZE)
    assert cluster.get_stats(mount)["compression_saved_bytes"] == 0
    assert_committed(cluster, "model", contents)


def test_every_encoding_survives_edits_clones_and_reads_of_any_shape(shared_cluster, shared_directories):
    writer, reader = shared_directories
    generator = random.Random(2)
    contents = bytearray(generate_mixed_bytes(generator, FILE_SIZE))
    (writer / "model").write_bytes(contents)
    with (writer / "model").open("r+b", buffering=0) as file:
        for index in range(60):
            delta = generate_mixed_bytes(generator, generator.randint(1, 1 << index % 23))
            offset = generator.randrange(FILE_SIZE - len(delta))
            contents[offset : offset + len(delta)] = delta
            os.pwrite(file.fileno(), delta, offset)
            if index % 7 == 0:
                os.fsync(file.fileno())
    shared_cluster.run("clone", writer / "model", writer / "clone")
    with (reader / "clone").open("r+b", buffering=0) as file:
        for index in range(300):
            check_range(file.fileno(), contents, generator.randrange(FILE_SIZE), generator.randint(1, 1 << index % 21))
    with (reader / "model").open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        assert compute_digest(mapping) == compute_digest(contents)


def test_peers_share_compressed_chunks(start_cluster):
    cluster = start_cluster(meta=1, maintenance=0, mounts=3)
    with cluster.open_cold_mount() as writer:
        contents = publish_weights(writer / "model")
    counters = CounterDelta(cluster, *cluster.mounts)
    descriptors = [os.open(mount / "model", os.O_RDONLY) for mount in cluster.mounts]
    try:
        check_range(descriptors[0], contents, 0, FILE_SIZE)
        run_in_threads(lambda descriptor: check_slices(descriptor, contents, 2), descriptors[1:])
    finally:
        for descriptor in descriptors:
            os.close(descriptor)
    assert MAX_STORED_SIZE < counters["peer_received_bytes"] < 2 * MAX_STORED_SIZE


def test_compaction_keeps_weights_compressed(start_cluster):
    cluster = start_cluster(meta=1, maintenance=0, mounts=1, config={"maintenance.interval": "100ms"})
    contents = bytearray(publish_weights(cluster.mounts[0] / "model"))
    commit_deltas(cluster.mounts[0] / "model", contents, random.Random(3), 5000, 1, 8)
    assert_committed(cluster, "model", contents)
    cluster.add_node("maintenance")
    wait_until(lambda: get_maintenance_metric(cluster, "compaction_replaced_heads_total") > 0, "compaction")
    collect_garbage(cluster, "--keep", 1)
    wait_until(lambda: measure_stored_bytes(cluster) < MAX_STORED_SIZE + MIB, "the old chunks to be collected")
    assert_committed(cluster, "model", contents)
    assert run_fsck(cluster) == []


def test_cold_page_reads_ask_only_the_right_nodes_in_a_file_of_two_erasure_schemes(start_cluster):
    cluster = start_cluster(stores=6, meta=1, maintenance=0, mounts=1, config={"cache.use_peers": False})
    cluster.skip_test_if_store_nodes_are_absent()
    other_mount = cluster.add_mount({"store.data_fragments": 2, "store.parity_fragments": 1})
    generator = random.Random(4)
    contents = bytearray(publish_weights(cluster.mounts[0] / "model"))
    with (other_mount / "model").open("r+b", buffering=0) as file:
        for offset in range(MIB, FILE_SIZE - MIB, 2 * MIB):
            contents[offset : offset + MIB] = delta = generate_weights(generator, MIB)
            os.pwrite(file.fileno(), delta, offset)
    # The schemes alternate. Descending offsets start no read-ahead.
    first_offset, *offsets = range(FILE_SIZE - 1 - MIB + 64 * KIB, 0, -MIB)
    with cluster.open_cold_mount() as mount, (mount / "model").open("r+b", buffering=0) as file:
        check_range(file.fileno(), contents, first_offset, 4 * KIB)
        counters = CounterDelta(cluster, mount)
        for offset in offsets:
            check_range(file.fileno(), contents, offset, 4 * KIB)
        # A read asks both candidates of a fragment at once. A search for the scheme would ask all six nodes.
        assert counters["store_requests"] - counters["store_hedges"] <= 2 * len(offsets)


def test_bench_writes_bf16_that_compresses_like_pretrained_weights(shared_cluster, shared_directories):
    arguments = ["--data=bf16", "--size=33MiB", "--max-delta=2MiB", "--count=4", "--cycles=1", "--json"]
    report = json.loads(shared_cluster.run("bench", *shared_directories, *arguments).stdout)
    assert (report["data"], report["verify"]["data"]) == ("bf16", "bf16")
    assert 0.68 < report["publish"]["stored_bytes"] / (32 * MIB) < 0.69
