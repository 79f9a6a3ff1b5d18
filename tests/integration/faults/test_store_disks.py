"""Store disks that are missing at a start, that a rebuild fills, or that have damage which nothing has read."""

import errno
import os
import re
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


def test_status_fails_while_the_scrub_is_overdue(rotten_cluster):
    """The node returns after three weeks. `status` must not succeed before the scrub has found the flipped bit."""
    cluster = rotten_cluster
    assert run_status(cluster)["scrub_age_seconds"] < 600
    cluster.kill("store-0")
    old_time = int(time.time()) - 21 * 86400
    (get_data_directory(cluster, "store-0") / "scrub").write_text("0" + f" {old_time}" * 17)
    cluster.restart("store-0")
    status = run_status(cluster)
    assert status["scrub_age_seconds"] >= 21 * 86400 and "store-0 has not read" in str(status["problems"])
    cluster.restart("store-0", config={"store_node.scrub_interval": "2s"})
    wait_until(lambda: run_status(cluster)["scrub_age_seconds"] < 600, "the scrub")
    assert "store-0 has 1 damaged fragments" in str(run_status(cluster)["problems"])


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


def test_nodes_of_one_machine_share_a_rack_by_default(start_cluster):
    cluster = start_cluster(
        stores=2, mounts=1, meta=1, maintenance=0, backend="nodes", config={"mount.io_timeout": "5s"}
    )
    cluster.config_path.write_text(re.sub(r"^rack = .*$", "", cluster.config_path.read_text(), flags=re.MULTILINE))
    names = [cluster.add_node("store")["name"] for _ in range(3)]
    cluster.restart("mount-0", is_cold=True)
    contents = [publish_file(cluster.mounts[0] / f"shard-{index}", MIB) for index in range(32)]
    for name in names:
        cluster.kill(name)
    with cluster.open_cold_mount() as mount:
        assert [(mount / f"shard-{index}").read_bytes() for index in range(32)] == contents


def fill_nodes_evenly(cluster, last_rack=("store-3",)):
    """Stores 52 MiB as 39 MiB in each of four racks. With a choice, a put prefers the faster node, and may fill it."""
    for index, names in enumerate([["store-0"], ["store-1"], ["store-2"], last_rack]):
        for name in names:
            cluster.kill(name)
        (cluster.mounts[0] / f"shard-{index}").write_bytes(os.urandom(13 * MIB))
        cluster.restart(*names, "mount-0", is_cold=True)


def list_free_bytes(cluster, names):
    return [node["available_bytes"] for node in run_status(cluster)["store"] if node["name"] in names]


def stop_node(cluster, name, fault):
    if fault == "failed disk":
        (get_data_directory(cluster, name) / "data.0").unlink()
        wait_until(lambda: f"{name} refuses writes" in str(run_status(cluster)["problems"]), "the failure of the disk")
    else:
        cluster.kill(name)


@pytest.mark.parametrize("fault", ["dead node", "failed disk"])
def test_rebuild_of_more_nodes_than_are_reserved_leaves_space_for_a_small_save(start_cluster, fault):
    """Each node has 50 MiB beside the space of the metadata log."""
    config = {"store_node.capacity": "52852KiB", "mount.io_timeout": "15s", "mount.chunk_size": "512KiB"}
    config |= {"maintenance.interval": "1s", "maintenance.dead_node_timeout": "2s", "maintenance.repair_rate": 0}
    cluster = start_cluster(mounts=1, meta=1, maintenance=0, backend="nodes", config=config)
    rack_names = [cluster.add_node("store", {"store_node.rack": "a"})["name"] for _ in range(3)]
    remaining_names = ["store-0", "store-1", "store-2"]
    cluster.restart("mount-0", is_cold=True)
    fill_nodes_evenly(cluster, rack_names)
    cluster.restart(*remaining_names, *rack_names)  # Repair skips fragments that were just written.
    for name in rack_names:
        stop_node(cluster, name, fault)
    cluster.add_node("maintenance")
    wait_until(lambda: "repair rebuilt" in cluster.read_node_log("maintenance-0"), "the rebuild")
    # The rebuild cannot complete, so each later pass could take more.
    metric = 'maintenance_passes_total{task="repair"}'
    pass_count = cluster.get_metric("maintenance-0", metric)

    def has_finished_passes():
        assert min(list_free_bytes(cluster, remaining_names)) >= 5 * MIB
        return cluster.get_metric("maintenance-0", metric) >= pass_count + 10

    wait_until(has_finished_passes, "ten more passes")
    publish_file(cluster.mounts[0] / "small", 4 * MIB)


@pytest.mark.parametrize(("parity_count", "fault"), [(1, "dead node"), (2, "dead node"), (2, "failed disk")])
def test_save_that_fits_before_the_loss_of_m_nodes_fits_after_their_rebuild(start_cluster, parity_count, fault):
    config = {"store_node.capacity": "64MiB", "mount.chunk_size": "512KiB", "store.parity_fragments": parity_count}
    config |= {"maintenance.interval": "1s", "maintenance.dead_node_timeout": "2s", "maintenance.repair_rate": 0}
    config |= {"mount.io_timeout": "5s"}
    cluster = start_cluster(stores=2 * parity_count + 1, mounts=1, meta=1, backend="nodes", config=config)
    wait_until(lambda: all(node["rebuild_reserve_bytes"] for node in run_status(cluster)["store"]), "the reserve")
    contents = {}
    with expect_errno(errno.ENOSPC):
        for index in range(100):
            contents[f"shard-{index}"] = publish_file(cluster.mounts[0] / f"shard-{index}", 2 * MIB)
    assert len(contents) >= 24, "the hosts got under three quarters of the space that is not reserved"
    for path in [cluster.mounts[0] / f"shard-{index}" for index in range(len(contents) - 4, len(contents) + 1)]:
        path.unlink(missing_ok=True)
        contents.pop(path.name, None)
    cluster.restart("mount-0", is_cold=True)  # Releases the pins.
    collect_garbage(cluster)
    for index in range(parity_count):
        stop_node(cluster, f"store-{index}", fault)
    wait_until(lambda: not run_fsck(cluster), "full redundancy")
    contents["next"] = publish_file(cluster.mounts[0] / "next", 6 * MIB)
    with cluster.open_cold_mount() as mount:
        assert {name: (mount / name).read_bytes() for name in contents} == contents


def test_store_that_was_filled_without_a_reserve_gets_one_only_once_it_fits(start_cluster):
    """As after an upgrade. Five nodes with three copies reserve two, so the hosts would have 60%."""
    config = {"store_node.capacity": "64MiB", "mount.chunk_size": "512KiB", "mount.io_timeout": "5s"}
    cluster = start_cluster(stores=5, mounts=1, meta=1, maintenance=0, backend="nodes", config=config)
    publish_file(cluster.mounts[0] / "old", 70 * MIB)
    cluster.add_node("maintenance")
    wait_until(lambda: "the rebuild reserve is postponed" in cluster.read_node_log("maintenance-0"), "the decision")
    publish_file(cluster.mounts[0] / "new", 8 * MIB)
    assert not any(node["rebuild_reserve_bytes"] for node in run_status(cluster)["store"])
    cluster.add_node("store", {"store_node.capacity": "64MiB"})
    cluster.add_node("store", {"store_node.capacity": "64MiB"})
    wait_until(lambda: all(node["rebuild_reserve_bytes"] for node in run_status(cluster)["store"]), "the reserve")


@pytest.mark.parametrize("change", ["drain", "parity"])
def test_planned_change_leaves_the_reserve(start_cluster, change):
    """Each node has 50 MiB beside the space of the metadata log."""
    config = {"store_node.capacity": "52852KiB", "mount.chunk_size": "512KiB", "maintenance.repair_rate": 0}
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
    cluster = start_cluster(stores=4, mounts=1, meta=1, maintenance=0, config=config | {"mount.chunk_size": "256KiB"})
    names = [cluster.add_node("store", {"store_node.rack": "b"})["name"] for _ in range(2)]
    cluster.restart("mount-0", is_cold=True)
    publish_file(cluster.mounts[0] / "checkpoint", 30 * MIB)
    assert "add a node" in cluster.run_with_config("nodes", "drain", names[0], check=False).stderr
    cluster.run_with_config("nodes", "drain", "store-0")


def publish_file_with_draft(cluster, path, size=4):
    publish_file(path, 4096)
    sync_path(path)
    writer = f"import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY), os.urandom({size})); os.kill(os.getpid(), 9)"
    subprocess.run([sys.executable, "-c", writer, path], check=False)
    wait_until(lambda: [entry["was_head"] for entry in cluster.get_log(path)] == [False, True], "the draft")


@pytest.mark.parametrize(("parity_count", "size"), [(2, 52 * MIB), (1, 54 * MIB)])
def test_forced_removal_that_does_not_fit_keeps_the_drafts(start_cluster, parity_count, size):
    config = {"store_node.capacity": "50MiB", "mount.chunk_size": "512KiB", "store.parity_fragments": parity_count}
    config |= {"maintenance.interval": "1s", "maintenance.repair_rate": 0, "mount.io_timeout": "10s"}
    cluster = start_cluster(stores=parity_count + 2, mounts=1, meta=1, maintenance=0, backend="nodes", config=config)
    path = cluster.mounts[0] / "model"
    publish_file_with_draft(cluster, path)
    publish_file(cluster.mounts[0] / "checkpoint", size)
    cluster.kill("store-0")
    output = cluster.run_with_config("nodes", "remove", "store-0", "--force").stdout
    assert f"the hosts can fill {50 * (parity_count + 1) * 31 / 32:.1f} MiB" in output  # The rest is for the log.
    cluster.restart(*(f"store-{index + 1}" for index in range(parity_count + 1)))  # Repair skips new fragments.
    cluster.add_node("maintenance")
    wait_until(lambda: "repair rebuilt" in cluster.read_node_log("maintenance-0"), "the rebuild")
    with expect_errno(errno.ENOSPC):
        publish_file(cluster.mounts[0] / "next", 16 * MIB)
    assert [entry["was_head"] for entry in cluster.get_log(path)] == [False, True]


def test_removal_of_a_draft_frees_a_full_store(start_cluster):
    config = {"store_node.capacity": "50MiB", "mount.chunk_size": "512KiB", "mount.io_timeout": "5s"}
    cluster = start_cluster(mounts=1, meta=1, backend="nodes", config=config | {"maintenance.interval": "1s"})
    path = cluster.mounts[0] / "model"
    publish_file_with_draft(cluster, path, 36 * MIB)
    with expect_errno(errno.ENOSPC):
        publish_file(cluster.mounts[0] / "next", 16 * MIB)
    assert [entry["was_head"] for entry in cluster.get_log(path)] == [False, True]
    path.unlink()
    cluster.restart("mount-0", is_cold=True)
    publish_file(cluster.mounts[0] / "next", 16 * MIB)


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


def test_save_fits_after_the_rebuild_of_a_node_has_filled_its_rack(start_cluster):
    config = {"store_node.capacity": "32MiB", "store_node.rack": "a", "mount.chunk_size": "256KiB"}
    config |= {"maintenance.interval": "1s", "maintenance.dead_node_timeout": "2s", "maintenance.repair_rate": 0}
    config |= {"store.parity_fragments": 1, "mount.io_timeout": "10s"}
    cluster = start_cluster(stores=2, mounts=1, meta=1, backend="nodes", config=config)
    for _ in range(2):
        cluster.add_node("store", {"store_node.rack": "b"})
    cluster.restart("mount-0", is_cold=True)
    publish_file(cluster.mounts[0] / "checkpoint", 34 * MIB)  # More than one node can hold.
    cluster.kill("store-0")
    wait_until(lambda: list_free_bytes(cluster, ["store-1"])[0] < 4 * MIB, "the rebuild")
    wait_until(lambda: "loss of a rack" in cluster.run_with_config("fsck", check=False).stdout, "copies in rack b")
    contents = publish_file(cluster.mounts[0] / "next", 4 * MIB)
    with cluster.open_cold_mount() as mount:
        assert (mount / "next").read_bytes() == contents


def test_first_node_of_a_second_rack_stops_no_save(start_cluster):
    config = {"store_node.capacity": "32MiB", "store_node.rack": "a", "mount.chunk_size": "256KiB"}
    config |= {"maintenance.interval": "1h", "mount.io_timeout": "10s"}  # No data moves.
    cluster = start_cluster(mounts=1, meta=1, backend="nodes", config=config)
    publish_file(cluster.mounts[0] / "checkpoint", 24 * MIB)
    cluster.add_node("store", {"store_node.rack": "b"})
    wait_until(lambda: all(node["rebuild_reserve_bytes"] for node in run_status(cluster)["store"]), "the reserve")
    publish_file(cluster.mounts[0] / "next", 2 * MIB)
