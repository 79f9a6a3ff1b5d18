"""Store disks that are missing at a start, that a rebuild fills, or that have damage which nothing has read."""

import contextlib
import errno
import os
import shutil
import subprocess
import sys
import time

import pytest

from harness.processes import wait_until
from support.cold_files import MIB, publish_file
from support.etcd_members import get_data_directory, run_status
from support.file_model import expect_errno
from support.jobs import sync_path
from support.maintenance_support import collect_garbage, flip_stored_bit, replace_disks, run_fsck


@pytest.mark.skipif(os.geteuid() != 0, reason="a bind mount needs root")
@pytest.mark.parametrize("mount_count", [1, 0])
def test_node_does_not_start_without_its_bind_mounted_disk(start_cluster, tmp_path, mount_count):
    cluster = start_cluster(stores=1, mounts=mount_count, meta=1, maintenance=0)
    directory = get_data_directory(cluster, "store-0")
    cluster.kill("store-0")
    source = shutil.move(directory, tmp_path / "subdirectory")
    directory.mkdir()

    def start_on_disk():
        subprocess.run(["mount", "--bind", source, directory], check=True)
        try:
            cluster.restart("store-0")
            cluster.kill("store-0")
        finally:
            subprocess.run(["umount", "--lazy", directory], check=True)

    start_on_disk()
    result = cluster.run_cluster_command("restart", "store-0", check=False)
    assert result.returncode != 0 and "is not mounted" in result.stderr
    shutil.rmtree(source)
    source.mkdir()
    start_on_disk()


@pytest.fixture
def rotten_cluster(start_cluster):
    """A cluster in which one copy of a file has a flipped bit. No repair runs."""
    cluster = start_cluster(mounts=1, meta=1, maintenance=0)
    contents = publish_file(cluster.mounts[0] / "file", MIB)
    wait_until(lambda: run_status(cluster)["is_fully_redundant"], "full redundancy")
    flip_stored_bit(cluster, "store-0", contents[1000:1064])
    return cluster


def test_status_leaves_the_erasure_of_a_disk_to_fsck_which_finds_bit_rot(rotten_cluster):
    assert "Before you erase a disk" in rotten_cluster.run_with_config("status", check=False).stdout
    assert run_fsck(rotten_cluster)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="status reads no file data")
def test_status_finds_bit_rot(rotten_cluster):
    assert not run_status(rotten_cluster)["is_fully_redundant"]


def test_file_with_bit_rot_survives_the_documented_replacement_of_two_disks(rotten_cluster):
    cluster = rotten_cluster
    maintenance_name = cluster.add_node("maintenance")["name"]
    wait_until(lambda: not run_fsck(cluster), "the success of fsck")
    cluster.kill(maintenance_name)
    replace_disks(cluster, "store-1", "store-2")
    with cluster.open_cold_mount() as mount:
        assert (mount / "file").read_bytes() == (cluster.mounts[0] / "file").read_bytes()


def test_node_does_not_take_the_name_of_a_running_node(start_cluster):
    cluster = start_cluster(stores=1, mounts=0, meta=1, maintenance=0)
    address = cluster.get_node("store-0")["address"]
    result = cluster.run_cluster_command("add", "store", "--set=store_node.name=store-0", check=False)
    assert result.returncode != 0 and f"store-0 runs at {address}" in result.stderr
    cluster.kill("store-0")
    cluster.restart("store-1")


def fill_nodes_evenly(cluster):
    """Stores 52 MiB as 39 MiB on each of four nodes. With a choice, a put prefers the faster node, and may fill it."""
    for index in range(4):
        cluster.kill(f"store-{index}")
        (cluster.mounts[0] / f"shard-{index}").write_bytes(os.urandom(13 * MIB))
        cluster.restart(f"store-{index}", "mount-0", is_cold=True)


def test_rebuild_leaves_space_for_a_small_save(start_cluster):
    config = {"store_node.capacity": "50MiB", "mount.io_timeout": "15s", "mount.chunk_size": "512KiB"}
    config |= {"maintenance.interval": "1s", "maintenance.dead_node_timeout": "2s"}
    cluster = start_cluster(stores=4, mounts=1, meta=1, maintenance=0, config=config)
    cluster.skip_test_if_store_nodes_are_absent()
    fill_nodes_evenly(cluster)
    cluster.kill("store-3")
    cluster.add_node("maintenance")

    def list_free_bytes():
        return [node["available_bytes"] for node in run_status(cluster)["store"] if node["up"]]

    wait_until(lambda: "repair rebuilt" in cluster.read_node_log("maintenance-0"), "the rebuild")
    # The rebuild takes several passes, and cannot complete.
    deadline = time.monotonic() + 120
    while time.monotonic() < deadline:
        assert min(list_free_bytes()) >= 2 * MIB
        time.sleep(0.5)
    publish_file(cluster.mounts[0] / "small", 4 * MIB)


def test_rebuild_of_a_failed_disk_leaves_the_reserve(start_cluster):
    config = {"store_node.capacity": "50MiB", "mount.chunk_size": "512KiB", "maintenance.repair_rate": 0}
    cluster = start_cluster(
        stores=4, mounts=1, meta=1, maintenance=0, backend="nodes", config=config | {"maintenance.interval": "1s"}
    )
    fill_nodes_evenly(cluster)
    cluster.restart("store-0", "store-1", "store-2", "store-3")  # Repair skips fragments that were just written.
    (get_data_directory(cluster, "store-3") / "data.0").unlink()
    wait_until(lambda: "refuses writes" in str(run_status(cluster)["problems"]), "the failure of the disk")
    cluster.add_node("maintenance")
    wait_until(lambda: "repair rebuilt" in cluster.read_node_log("maintenance-0"), "the rebuild")
    assert all(node["available_bytes"] >= 5 * MIB for node in run_status(cluster)["store"] if node["name"] != "store-3")


@pytest.mark.parametrize("change", ["drain", "parity"])
def test_planned_change_leaves_the_reserve(start_cluster, change):
    config = {"store_node.capacity": "50MiB", "mount.chunk_size": "512KiB", "maintenance.repair_rate": 0}
    cluster = start_cluster(
        stores=4, mounts=1, meta=1, maintenance=0, backend="nodes", config=config | {"maintenance.interval": "1s"}
    )
    fill_nodes_evenly(cluster)
    if change == "drain":
        assert "add a node" in cluster.run_with_config("nodes", "drain", "store-3", check=False).stderr
        cluster.kill("store-0")  # Its free space is then unknown.
        cluster.run_with_config("nodes", "drain", "store-3")
    cluster.restart("store-0", "store-1", "store-2", "store-3")  # Repair skips fragments that were just written.
    cluster.add_node("maintenance", {"store.parity_fragments": 3} if change == "parity" else {})
    wait_until(lambda: "repair rebuilt" in cluster.read_node_log("maintenance-0"), "a repair pass")
    assert all(node["available_bytes"] >= 5 * MIB for node in run_status(cluster)["store"] if node["name"] != "store-3")


def test_rise_of_parity_that_takes_no_more_space_may_use_the_reserve(start_cluster):
    config = {"store.parity_fragments": 1, "mount.chunk_size": "256KiB"}
    config |= {"maintenance.interval": "1s", "maintenance.repair_rate": 0}
    cluster = start_cluster(stores=2, mounts=1, meta=1, maintenance=0, backend="nodes", config=config)
    publish_file(cluster.mounts[0] / "checkpoint", 57 * MIB)
    cluster.restart("store-0", config={"store_node.capacity": "64MiB"})
    cluster.add_node("store")
    cluster.add_node("store")
    cluster.add_node("maintenance", {"store.data_fragments": 2, "store.parity_fragments": 2})
    wait_until(lambda: cluster.run_with_config("fsck", "--set=store.parity_fragments=2", check=False).returncode == 0)


def test_drain_needs_space_in_its_own_rack(start_cluster):
    config = {"store_node.capacity": "32MiB", "store_node.rack": "a", "store.parity_fragments": 1}
    cluster = start_cluster(mounts=1, meta=1, maintenance=0, config=config | {"mount.chunk_size": "256KiB"})
    names = [cluster.add_node("store", {"store_node.rack": "b"})["name"] for _ in range(2)]
    cluster.restart("mount-0", is_cold=True)
    publish_file(cluster.mounts[0] / "checkpoint", 30 * MIB)
    assert "add a node" in cluster.run_with_config("nodes", "drain", names[0], check=False).stderr
    cluster.run_with_config("nodes", "drain", "store-0")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rebuild of a removed node may use the reserve")
def test_forced_removal_leaves_the_reserve(start_cluster):
    config = {"store_node.capacity": "50MiB", "mount.chunk_size": "512KiB", "maintenance.repair_rate": 0}
    cluster = start_cluster(
        stores=4, mounts=1, meta=1, maintenance=0, backend="nodes", config=config | {"maintenance.interval": "1s"}
    )
    fill_nodes_evenly(cluster)
    cluster.kill("store-3")
    cluster.run_with_config("nodes", "remove", "store-3", "--force")
    cluster.restart("store-0", "store-1", "store-2")  # Repair skips fragments that were just written.
    cluster.add_node("maintenance")
    wait_until(lambda: "repair rebuilt" in cluster.read_node_log("maintenance-0"), "the rebuild")
    assert all(node["available_bytes"] >= 5 * MIB for node in run_status(cluster)["store"] if node["up"])


def publish_file_with_draft(cluster, path, size=4):
    publish_file(path, 4096)
    sync_path(path)
    writer = f"import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY), os.urandom({size})); os.kill(os.getpid(), 9)"
    subprocess.run([sys.executable, "-c", writer, path], check=False)
    wait_until(lambda: [entry["was_head"] for entry in cluster.get_log(path)] == [False, True], "the draft")


def test_full_store_drops_drafts_after_an_earlier_removal_was_rebuilt(start_cluster):
    config = {"store_node.capacity": "50MiB", "mount.chunk_size": "512KiB", "maintenance.repair_rate": 0}
    config |= {"maintenance.interval": "1s", "mount.io_timeout": "10s"}
    cluster = start_cluster(stores=4, mounts=1, meta=1, backend="nodes", config=config)
    cluster.kill("store-3")
    cluster.run_with_config("nodes", "remove", "store-3", "--force")

    def count_repair_passes():
        return cluster.get_metric("maintenance-0", 'maintenance_passes_total{task="repair"}')

    wait_until(lambda: not run_fsck(cluster), "the rebuild")
    pass_count = count_repair_passes()
    wait_until(lambda: count_repair_passes() >= pass_count + 3, "the passes that confirm the rebuild")
    path = cluster.mounts[0] / "model"
    publish_file_with_draft(cluster, path)
    cluster.kill("store-2")
    publish_file(cluster.mounts[0] / "checkpoint", 40 * MIB)
    # The copies that these nodes then lack have nothing to do with the removal.
    cluster.restart("store-2", config={"store_node.capacity": "8MiB"})
    cluster.restart("store-0", "store-1", config={"store_node.capacity": "42MiB"})

    def has_dropped_draft():
        with contextlib.suppress(OSError):
            publish_file(cluster.mounts[0] / "next", 8 * MIB)
        return len(cluster.get_log(path)) == 1

    wait_until(has_dropped_draft, "the deletion of the draft")


def test_forced_removal_drops_drafts_that_free_more_than_the_rebuild_needs(start_cluster):
    config = {"store_node.capacity": "50MiB", "mount.chunk_size": "512KiB", "maintenance.repair_rate": 0}
    config |= {"maintenance.interval": "1s", "mount.io_timeout": "60s"}
    cluster = start_cluster(stores=4, mounts=1, meta=1, maintenance=0, backend="nodes", config=config)
    for index in range(4):
        publish_file_with_draft(cluster, cluster.mounts[0] / f"model-{index}", 13 * MIB)
    cluster.kill("store-0")
    cluster.run_with_config("nodes", "remove", "store-0", "--force")
    cluster.restart("store-1", "store-2", "store-3")  # Repair skips fragments that were just written.
    cluster.add_node("maintenance")
    wait_until(lambda: "repair rebuilt" in cluster.read_node_log("maintenance-0"), "the rebuild")
    publish_file(cluster.mounts[0] / "next", 16 * MIB)
    wait_until(lambda: not run_fsck(cluster), "full redundancy")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a full store drops drafts even if no save then fits")
@pytest.mark.parametrize(("parity_count", "size"), [(2, 52 * MIB), (1, 54 * MIB)])
def test_forced_removal_that_does_not_fit_keeps_the_drafts(start_cluster, parity_count, size):
    config = {"store_node.capacity": "50MiB", "mount.chunk_size": "512KiB", "store.parity_fragments": parity_count}
    config |= {"maintenance.interval": "1s", "maintenance.repair_rate": 0, "mount.io_timeout": "10s"}
    cluster = start_cluster(stores=parity_count + 2, mounts=1, meta=1, maintenance=0, backend="nodes", config=config)
    path = cluster.mounts[0] / "model"
    publish_file_with_draft(cluster, path)
    publish_file(cluster.mounts[0] / "checkpoint", size)
    cluster.kill("store-0")
    cluster.run_with_config("nodes", "remove", "store-0", "--force")
    cluster.restart(*(f"store-{index + 1}" for index in range(parity_count + 1)))  # Repair skips new fragments.
    cluster.add_node("maintenance")
    wait_until(lambda: "repair rebuilt" in cluster.read_node_log("maintenance-0"), "the rebuild")
    with expect_errno(errno.ENOSPC):
        publish_file(cluster.mounts[0] / "next", 16 * MIB)
    assert [entry["was_head"] for entry in cluster.get_log(path)] == [False, True]


@pytest.mark.xfail(strict=True, raises=OSError, reason="a chunk with no spare fragment may use the hosts' reserve")
def test_rebuild_of_last_copies_leaves_space_for_a_save(start_cluster):
    config = {"store_node.capacity": "64MiB", "mount.chunk_size": "512KiB", "store.parity_fragments": 1}
    config |= {"maintenance.interval": "1s", "maintenance.repair_rate": 0, "mount.io_timeout": "5s"}
    cluster = start_cluster(mounts=1, meta=1, backend="nodes", config=config)
    publish_file(cluster.mounts[0] / "checkpoint", 58 * MIB)
    cluster.kill("store-0")
    wait_until(lambda: not run_fsck(cluster), "full redundancy")
    publish_file(cluster.mounts[0] / "small", 7 * MIB)


@pytest.mark.parametrize("reason", ["last copy", "removed node"])
def test_rebuild_uses_the_reserve_of_the_hosts(start_cluster, reason):
    """Each of the remaining nodes needs 58 of its 64 MiB."""
    copy_count = 2 if reason == "last copy" else 3
    config = {"store_node.capacity": "64MiB", "mount.chunk_size": "512KiB", "store.parity_fragments": copy_count - 1}
    config |= {"maintenance.interval": "1s", "maintenance.dead_node_timeout": "2s", "maintenance.repair_rate": 0}
    cluster = start_cluster(stores=copy_count + 1, mounts=1, meta=1, backend="nodes", config=config)
    publish_file(cluster.mounts[0] / "checkpoint", 57 * MIB)
    cluster.kill("store-0")
    if reason == "removed node":
        cluster.run_with_config("nodes", "remove", "store-0", "--force")
    wait_until(lambda: not run_fsck(cluster), "full redundancy")


@pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("mkfs.btrfs"), reason="needs root and mkfs.btrfs")
@pytest.mark.parametrize("has_old_index", [False, True])
def test_full_node_on_btrfs_is_swept(start_cluster, tmp_path, has_old_index):
    cluster = start_cluster(
        stores=1, mounts=1, meta=1, maintenance=0, backend="nodes", config={"mount.chunk_size": "512KiB"}
    )
    directory = get_data_directory(cluster, "store-0")
    cluster.kill("store-0")
    subprocess.run(["truncate", "--size=300M", tmp_path / "image"], check=True)
    subprocess.run(["mkfs.btrfs", "--quiet", tmp_path / "image"], check=True)
    subprocess.run(["mount", "-o", "loop", tmp_path / "image", directory], check=True)
    try:
        cluster.restart("store-0")
        publish_file(cluster.mounts[0] / "garbage", 64 * MIB)
        (cluster.mounts[0] / "garbage").unlink()
        cluster.restart("mount-0", is_cold=True)  # Releases the pins.
        if has_old_index:
            cluster.kill("store-0")
            shutil.copyfile(directory / "index", directory / "copy").replace(directory / "index")
            cluster.restart("store-0")
        for index, block_size in enumerate(["1M", "4k", "4k"]):
            subprocess.run(["dd", "if=/dev/zero", f"of={directory}/filler-{index}", f"bs={block_size}"], check=False)
            subprocess.run(["sync", "--file-system", directory], check=True)
        assert collect_garbage(cluster)["deleted_bytes"] > 64 * MIB
        publish_file(cluster.mounts[0] / "model", 32 * MIB)
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)
