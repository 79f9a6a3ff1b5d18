"""Damage and outages that the scrub, `fsck` or the rebuild reserve do not cover."""

import errno
import os

import pytest

from harness.processes import wait_until
from support.cold_files import KIB, MIB, publish_file
from support.etcd_members import get_data_directory, run_status
from support.file_model import get_errno
from support.maintenance_support import flip_stored_bit, run_fsck

INDEX_ENTRY_SIZE = 64


def flip_index_bit(cluster, name, min_chunk_length):
    """Damages the index entry of the only fragment whose chunk has at least `min_chunk_length` bytes."""
    with (get_data_directory(cluster, name) / "index").open("r+b", buffering=0) as file:
        index = file.read()
        (offset,) = (
            offset
            for offset in range(0, len(index), INDEX_ENTRY_SIZE)
            if int.from_bytes(index[offset + 4 : offset + 8], "little") >= min_chunk_length
        )
        os.pwrite(file.fileno(), bytes([index[offset + 48] ^ 1]), offset + 48)


def test_fragments_that_fsck_accepts_survive_a_restart(start_cluster):
    cluster = start_cluster(mounts=1, meta=1, maintenance=0, backend="nodes")
    publish_file(cluster.mounts[0] / "file", MIB)
    flip_index_bit(cluster, "store-0", MIB)
    is_damage_reported = bool(run_fsck(cluster))
    cluster.restart("store-0")
    assert is_damage_reported or run_fsck(cluster) == []


def is_reserve_proportional(cluster):
    """To the present free space of the nodes, which maintenance has then received."""
    nodes = run_status(cluster)["store"]
    ratios = [node["available_bytes"] / node["rebuild_reserve_bytes"] for node in nodes]
    return max(ratios) - min(ratios) < 1e-5


def test_hosts_leave_the_space_for_a_pending_rebuild(start_cluster):
    config = {"store_node.capacity": "32MiB", "mount.chunk_size": "512KiB", "mount.io_timeout": "3s"}
    config |= {"maintenance.dead_node_timeout": "1h"}
    cluster = start_cluster(stores=4, mounts=1, meta=1, backend="nodes", config=config)
    wait_until(lambda: all(node["rebuild_reserve_bytes"] for node in run_status(cluster)["store"]), "the reserve")
    publish_file(cluster.mounts[0] / "old", 20 * MIB)
    wait_until(lambda: is_reserve_proportional(cluster), "a heartbeat after the save")
    fullest_node = max(run_status(cluster)["store"], key=lambda node: node["used_bytes"])
    cluster.kill(fullest_node["name"])
    wait_until(lambda: f"are down: {fullest_node['name']}" in cluster.read_node_log("maintenance-0"), "the down list")
    error_numbers = []
    while errno.ENOSPC not in error_numbers and len(error_numbers) < 100:
        error_numbers.append(get_errno(publish_file, cluster.mounts[0] / f"new-{len(error_numbers)}", MIB))
    # test_slow_collections.py has the EIO of a collection that outlasts the timeout.
    failures = [number for number in error_numbers if number]
    assert failures in ([errno.ENOSPC], [errno.EIO, errno.ENOSPC], [errno.EIO, errno.EIO, errno.ENOSPC])
    assert errno.EIO not in failures or "no upload progress" in cluster.read_node_log("mount-0")
    nodes = [node for node in run_status(cluster)["store"] if node["up"]]
    assert sum(node["available_bytes"] + node["rebuild_reserve_bytes"] for node in nodes) >= fullest_node["used_bytes"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/fsck-names-no-file-with-nodes-down.md")
def test_fsck_names_the_files_whose_trees_are_on_unreachable_nodes(start_cluster):
    cluster = start_cluster(mounts=1, meta=1, maintenance=0, backend="nodes", config={"store.parity_fragments": 1})
    cluster.kill("store-2")
    publish_file(cluster.mounts[0] / "file", MIB)
    cluster.restart("store-2")
    cluster.kill("store-0")
    cluster.kill("store-1")
    result = cluster.run_with_config("fsck", "--set=maintenance.io_timeout=2s", check=False)
    assert "/file" in result.stdout, result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/damaged-s3-version-stops-fsck-and-gc.md")
def test_fsck_names_the_file_whose_object_has_a_damaged_version(start_cluster):
    cluster = start_cluster(mounts=1, meta=1, maintenance=0, backend="s3")
    publish_file(cluster.mounts[0] / "file", MIB)
    sizes = cluster.minio.list_objects("sparsefs/chunks/")
    key = max(sizes, key=sizes.get)
    body = bytearray(cluster.minio.send_request("GET", key))
    body[body.index(b"SFSO\x01") + 4] ^= 2
    cluster.minio.send_request("PUT", key, bytes(body))
    result = cluster.run_with_config("fsck", check=False)
    assert "/file" in result.stdout, result.stderr


def wait_for_repair_passes(cluster, count):
    metric = 'maintenance_passes_total{task="repair"}'
    wait_until(lambda: cluster.get_metric("maintenance-0", metric) >= count, "the repair passes", interval=0.2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/full-store-repairs-nothing.md")
def test_damaged_fragment_is_replaced_in_a_store_that_the_hosts_have_filled(start_cluster):
    config = {"store_node.capacity": "32MiB", "mount.io_timeout": "2s", "maintenance.interval": "1s"}
    cluster = start_cluster(mounts=1, meta=1, maintenance=0, backend="nodes", config=config)
    contents = publish_file(cluster.mounts[0] / "file", 64 * KIB)
    publish_file(cluster.mounts[0] / "filler", 28 * MIB)
    flip_stored_bit(cluster, "store-0", contents[1000:1064])
    run_fsck(cluster)  # Marks the fragment.
    cluster.restart("store-0", "store-1", "store-2")  # Repair skips fragments that were just written.
    cluster.add_node("maintenance")
    wait_for_repair_passes(cluster, 3)
    assert run_fsck(cluster) == []


def test_dead_node_is_rebuilt_after_its_drain(start_cluster):
    config = {"store_node.capacity": "64MiB", "mount.chunk_size": "512KiB", "maintenance.repair_rate": 0}
    config |= {"maintenance.interval": "1s", "maintenance.dead_node_timeout": "1s"}
    cluster = start_cluster(stores=4, mounts=1, meta=1, maintenance=0, backend="nodes", config=config)
    publish_file(cluster.mounts[0] / "file", 55 * MIB)
    cluster.kill("store-3")
    if cluster.run_with_config("nodes", "drain", "store-3", check=False).returncode != 0:
        cluster.run_with_config("nodes", "remove", "store-3", "--force")
    cluster.restart("store-0", "store-1", "store-2")  # Repair skips fragments that were just written.
    cluster.add_node("maintenance")
    wait_for_repair_passes(cluster, 5)
    assert run_fsck(cluster) == []
