"""Disks that fail, hang or rot under a running store node, and chunks that vanish."""

import json
import os
import subprocess
from pathlib import Path

import pytest

from harness.cluster import wait_until
from harness.disk import Disk
from support.cold_files import MIB, publish_file

CONFIG = {"maintenance.interval": "1s", "cache.use_peers": False}


def get_data_directory(cluster, name):
    return Path(cluster.get_node(name)["data_dir"])


def get_problems(cluster):
    return " ".join(json.loads(cluster.run_with_config("status", "--json", check=False).stdout)["problems"])


@pytest.fixture
def attach_disk(tmp_path):
    """Returns a function that moves store-0 of a cluster to an ext4 filesystem of its own."""
    if os.geteuid() != 0 or not Path("/dev/loop-control").exists():
        pytest.skip("a loop device needs root")
    disks = []

    def attach_to_cluster(cluster, config=None):
        cluster.kill("store-0")
        disks.append(Disk(get_data_directory(cluster, "store-0"), tmp_path / "disk"))
        cluster.restart("store-0", config=config)
        return disks[0]

    yield attach_to_cluster
    for disk in disks:
        disk.unmount()


def test_idle_failed_disk_is_reported_and_rebuilt(attach_disk, start_cluster):
    cluster = start_cluster(stores=4, mounts=1, meta=1, config=CONFIG)
    disk = attach_disk(cluster)
    contents = publish_file(cluster.mounts[0] / "model", 32 * MIB)
    disk.cut_power()
    wait_until(lambda: "the disk has failed" in cluster.read_node_log("store-0"), "the node's own probe", interval=0.2)
    wait_until(lambda: "repair rebuilt" in cluster.read_node_log("maintenance-0"), "a rebuild", interval=0.2)
    wait_until(lambda: cluster.run_with_config("fsck", check=False).returncode == 0, "a clean fsck", interval=0.5)
    assert "store-0 refuses writes: the disk has failed" in get_problems(cluster)
    cluster.kill("store-1")
    cluster.kill("store-2")
    with cluster.open_cold_mount() as mount:
        is_equal = (mount / "model").read_bytes() == contents
    assert is_equal


def test_frozen_filesystem_is_reported_until_it_is_thawed(attach_disk, start_cluster):
    cluster = start_cluster(stores=4, mounts=1, meta=1, config=CONFIG)
    attach_disk(cluster, {"store_node.disk_timeout": "2s"})
    mountpoint = get_data_directory(cluster, "store-0").resolve().parent
    subprocess.run(["fsfreeze", "--freeze", mountpoint], check=True)
    try:
        wait_until(lambda: "the disk is hung" in cluster.read_node_log("store-0"), "the node's report", interval=0.2)
        assert "store-0 refuses writes: the disk is hung" in get_problems(cluster)
        publish_file(cluster.mounts[0] / "model", 16 * MIB)
        cluster.run_with_config("gc")
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", mountpoint], check=True)
    wait_until(lambda: not get_problems(cluster), "a healthy status", interval=0.2)


def test_known_damage_is_still_reported_after_a_restart(start_cluster):
    cluster = start_cluster(mounts=1, meta=1, maintenance=0, config=CONFIG)
    publish_file(cluster.mounts[0] / "model", 4 * MIB)
    cluster.restart("store-0")
    path = max(get_data_directory(cluster, "store-0").glob("data.*"), key=lambda path: path.stat().st_size)
    with path.open("r+b") as file:
        file.seek(MIB)
        file.write(b"damage")
    assert cluster.run_with_config("fsck", check=False).returncode == 1
    cluster.kill("store-0")
    cluster.restart("store-0")
    assert "store-0 has 1 damaged fragments" in get_problems(cluster)
    cluster.add_node("maintenance")
    wait_until(lambda: not get_problems(cluster), "a healthy status", interval=0.2)
    cluster.restart("store-0")
    assert "damaged" not in get_problems(cluster)


def test_status_reports_data_chunks_without_any_fragment(start_cluster):
    cluster = start_cluster(mounts=1, meta=1, config=CONFIG)
    cluster.run_cluster_command("fault", "--discard")
    publish_file(cluster.mounts[0] / "model", 4 * MIB)
    assert "Data is lost" in get_problems(cluster)
