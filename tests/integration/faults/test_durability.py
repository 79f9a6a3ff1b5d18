"""What a commit survives, and when `sparsefs status` lets the operator take the next store node down."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from harness.cluster import wait_until
from support.cold_files import MIB, publish_file
from support.maintenance_support import replace_disks

CONFIG = {"maintenance.interval": "1s", "cache.use_peers": False}


def get_data_directory(cluster, name):
    return Path(cluster.get_node(name)["data_dir"])


def get_problems(cluster):
    result = cluster.run_with_config("status", "--json", check=False)
    problems = json.loads(result.stdout)["problems"]
    assert (result.returncode == 0) == (not problems)
    return " ".join(problems)


def wait_until_healthy(cluster):
    wait_until(lambda: not get_problems(cluster), "a healthy status", interval=0.2)


def assert_file_equal(cluster, name, expected):
    with cluster.open_cold_mount() as mount:
        is_equal = (mount / name).read_bytes() == expected
    assert is_equal


@pytest.mark.parametrize("fault", ["slow", "dead", "paused"])
def test_commit_survives_two_more_lost_disks(start_cluster, fault):
    cluster = start_cluster(stores=6, mounts=1, meta=1, maintenance=0, config=CONFIG)
    if fault == "slow":
        cluster.set_faults("store-0", latency_ms=1000)
    else:
        (cluster.kill if fault == "dead" else cluster.pause)("store-0")
    # The first puts wait for a slow node in any case, because the client has yet to find it slow.
    contents = publish_file(cluster.mounts[0] / "model", (256 if fault == "slow" else 32) * MIB)
    replace_disks(cluster, "store-1", "store-2")
    assert_file_equal(cluster, "model", contents)


def test_commit_has_two_copies_while_one_of_three_nodes_is_paused(start_cluster):
    cluster = start_cluster(mounts=1, meta=1, maintenance=0, config=CONFIG)
    cluster.pause("store-0")
    contents = publish_file(cluster.mounts[0] / "model", 32 * MIB)
    cluster.kill("store-0")
    cluster.restart("store-0")
    assert "lack full redundancy" in get_problems(cluster)
    cluster.kill("store-1")
    assert_file_equal(cluster, "model", contents)


def test_every_disk_may_be_replaced_in_turn_once_status_succeeds(start_cluster):
    cluster = start_cluster(mounts=1, meta=1, config=CONFIG)
    contents = publish_file(cluster.mounts[0] / "model", 16 * MIB)
    for name in ["store-0", "store-1", "store-2"]:
        replace_disks(cluster, name)
        wait_until_healthy(cluster)
    assert_file_equal(cluster, "model", contents)


def test_old_disk_is_unhealthy_until_it_is_refilled(start_cluster, tmp_path):
    cluster = start_cluster(mounts=1, meta=1, maintenance=0, config=CONFIG)
    directory = get_data_directory(cluster, "store-0")
    shutil.copytree(directory, tmp_path / "old")
    publish_file(cluster.mounts[0] / "model", 8 * MIB)
    assert "redundancy" not in get_problems(cluster)
    cluster.kill("store-0")
    shutil.rmtree(directory)
    shutil.copytree(tmp_path / "old", directory)
    cluster.restart("store-0")
    assert "lack full redundancy" in get_problems(cluster)
    cluster.add_node("maintenance")
    wait_until_healthy(cluster)
    cluster.run_with_config("fsck")


@pytest.mark.parametrize("store_count", [3, 6])
def test_status_fails_after_a_loss_until_no_revision_needs_the_chunks(start_cluster, store_count):
    cluster = start_cluster(stores=store_count, mounts=1, meta=1, config=CONFIG)
    publish_file(cluster.mounts[0] / "model", 8 * MIB)
    replace_disks(cluster, "store-0", "store-1", "store-2")
    wait_until(lambda: "Data is lost" in get_problems(cluster), "the report of the loss", interval=0.2)
    (cluster.mounts[0] / "model").unlink()
    wait_until_healthy(cluster)


def test_nodes_whose_directories_were_deleted_acknowledge_no_put(start_cluster):
    cluster = start_cluster(stores=6, mounts=1, meta=1, maintenance=0, config=CONFIG)
    # Commits need the other three members of the anchor.
    anchor_names = json.loads(cluster.run_with_config("status", "--json", check=False).stdout)["anchor"]["members"]
    names = [node["name"] for node in cluster.list_nodes("store") if node["name"] not in anchor_names[:3]]
    for name in names:
        shutil.rmtree(get_data_directory(cluster, name))
    contents = publish_file(cluster.mounts[0] / "model", 16 * MIB)
    assert get_problems(cluster).count("refuses writes: files in store_node.data_directory were deleted") == 3
    cluster.restart(*names)
    assert_file_equal(cluster, "model", contents)


def test_node_does_not_start_on_the_filesystem_under_its_missing_disk(start_cluster):
    cluster = start_cluster(stores=4, mounts=1, meta=1, config=CONFIG)
    directory = get_data_directory(cluster, "store-0")

    def mount_disk():
        return subprocess.run(["mount", "-t", "tmpfs", "tmpfs", directory], check=False).returncode == 0

    def unmount_disk():
        cluster.kill("store-0")
        subprocess.run(["umount", "--lazy", directory], check=False)

    cluster.kill("store-0")
    shutil.rmtree(directory)
    directory.mkdir()
    if not mount_disk():
        pytest.skip("mounting a tmpfs needs root")
    try:
        cluster.restart("store-0")
        unmount_disk()
        assert cluster.run_cluster_command("restart", "store-0", check=False).returncode != 0
        assert "is not mounted" in cluster.read_node_log("store-0")
        assert mount_disk()
        cluster.restart("store-0")
    finally:
        unmount_disk()
    cluster.run_with_config("nodes", "remove", "store-0", "--force")
    cluster.restart("store-0")
    cluster.run_with_config("nodes", "activate", "store-0")
    wait_until_healthy(cluster)
