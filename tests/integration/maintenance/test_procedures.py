"""Recovery procedures of the manual, step by step. Those for etcd and its backups have their own files."""

import json
import os
import re
import shutil
import socket
import subprocess

from harness.cluster import REPOSITORY, wait_until
from support.cold_files import MIB, publish_file
from support.maintenance_support import assert_committed, run_fsck

CONFIG = {"maintenance.interval": "1s", "cache.use_peers": False}


def wait_for_success(cluster, *command):
    wait_until(lambda: cluster.run_with_config(*command, check=False).returncode == 0, f"{command}", interval=0.5)


def run_documented_command(cluster, page, first_words, **placeholders):
    """Runs the line of docs/`page` that starts with `first_words` in a shell."""
    [line] = [line for line in (REPOSITORY / "docs" / page).read_text().splitlines() if line.startswith(first_words)]
    script = re.sub("|".join(placeholders), r'"${\g<0>}"', line)
    variables = {name: str(value) for name, value in placeholders.items()}
    variables["PATH"] = f"{cluster.binary.parent}:{os.environ['PATH']}"
    subprocess.run(["sh", "-ec", script], env=os.environ | variables, check=True)


def list_backups(cluster):
    return json.loads(cluster.run_with_config("metadata", "backups", "--json").stdout)


def commit_and_lose_revision(cluster, path, copy_directory, action_before_loss=lambda: None):
    """Every store node returns with a disk from before the commit."""
    stores = {store["name"]: store["data_dir"] for store in cluster.list_nodes("store")}
    for name, directory in stores.items():
        cluster.pause(name)
        shutil.copytree(directory, copy_directory / name)
        cluster.resume(name)
    path.write_bytes(b"lost")
    action_before_loss()
    for name, directory in stores.items():
        cluster.kill(name)
        shutil.rmtree(directory)
        shutil.copytree(copy_directory / name, directory)
    cluster.restart(*stores, "mount-0", is_cold=True)


def test_file_with_a_lost_tree_is_replaced_while_backups_reference_it(start_cluster, tmp_path):
    cluster = start_cluster(meta=1, mounts=1, config=CONFIG | {"maintenance.backup_interval": "1s"})
    path = cluster.mounts[0] / "model"
    contents = publish_file(path, MIB)
    sequence = cluster.get_log(path)[0]["sequence"]

    def take_backups():
        lost_sequence = cluster.get_log(path)[0]["sequence"]
        wait_until(lambda: any(backup["id"] > lost_sequence for backup in list_backups(cluster)), "an automatic backup")
        cluster.restart("maintenance-0", config={"maintenance.backup_interval": "1h"})
        cluster.run_with_config("metadata", "backup")

    commit_and_lose_revision(cluster, path, tmp_path, take_backups)
    assert cluster.run_with_config("gc", check=False).returncode == 1
    assert sequence not in [revision["sequence"] for revision in run_fsck(cluster)]
    run_documented_command(
        cluster, "maintenance.md", "sparsefs clone", DIRECTORY=path.parent, NAME=path.name, SEQUENCE=sequence
    )
    assert "delete-backup" in cluster.run_with_config("gc", check=False).stderr
    [manual_backup] = [backup for backup in list_backups(cluster) if backup["kind"] == "manual"]
    cluster.run_with_config("metadata", "delete-backup", manual_backup["id"])
    wait_for_success(cluster, "gc")
    wait_for_success(cluster, "fsck")
    assert_committed(cluster, "model", contents)


def test_revision_is_restored_over_an_unreadable_head(start_cluster, tmp_path):
    cluster = start_cluster(meta=1, mounts=1, maintenance=0, config=CONFIG)
    path = cluster.mounts[0] / "model"
    contents = publish_file(path, MIB)
    commit_and_lose_revision(cluster, path, tmp_path)
    assert [revision["state"] for revision in run_fsck(cluster)] == ["unreadable"]
    cluster.run("restore", path, "head~1")
    assert_committed(cluster, "model", contents)


def test_lower_retention_releases_a_writer_that_waits_for_a_full_store(start_cluster, tmp_path):
    cluster = start_cluster(meta=1, mounts=1, config=CONFIG | {"store_node.capacity": "32MiB"})
    cluster.skip_test_if_store_nodes_are_absent()
    for _ in range(3):
        (cluster.mounts[0] / "model").write_bytes(os.urandom(10 * MIB))
    contents = os.urandom(10 * MIB)
    (tmp_path / "next").write_bytes(contents)
    writer = subprocess.Popen(["cp", tmp_path / "next", cluster.mounts[0]])
    wait_until(lambda: "has reached its capacity" in cluster.read_node_log("mount-0"), "a refused upload")
    cluster.run_with_config("gc", "--keep", 1)
    assert writer.wait(timeout=120) == 0
    assert_committed(cluster, "next", contents)


def test_store_node_is_reactivated_changes_its_address_and_is_replaced_in_another_rack(start_cluster):
    cluster = start_cluster(stores=4, meta=1, mounts=1, config=CONFIG)
    contents = publish_file(cluster.mounts[0] / "model", 16 * MIB)
    cluster.skip_test_if_store_nodes_are_absent()
    cluster.run_with_config("nodes", "drain", "store-0")
    cluster.run_with_config("nodes", "activate", "store-0")

    host = cluster.get_node("store-0")["address"].partition(":")[0]
    with socket.create_server((host, 0)) as server:
        address = f"{host}:{server.getsockname()[1]}"
    cluster.restart("store-0", config={"store_node.listen_address": address, "store_node.advertise_address": address})
    wait_for_success(cluster, "status")

    cluster.run_with_config("nodes", "drain", "store-1")
    wait_for_success(cluster, "nodes", "remove", "store-1")
    cluster.kill("store-1")
    cluster.add_node("store", {"store_node.rack": "new"})
    wait_for_success(cluster, "status")
    nodes = json.loads(cluster.run_with_config("status", "--json", check=False).stdout)["store"]
    assert ("store-0", address, "active") in [(node["name"], node["address"], node["state"]) for node in nodes]
    cluster.kill("store-2")
    cluster.kill("store-3")
    assert_committed(cluster, "model", contents)
