"""A cluster without a metadata log recovers from the list of backups in its chunk store."""

import errno
import os
import shutil

import pytest

from harness.cluster import wait_until
from support.backups import (
    has_contents,
    list_backups,
    list_stored_objects,
    lose_etcd_disks,
    read_recovery_record,
    restore_metadata,
    take_backup,
)
from support.cold_files import MIB, publish_file
from support.etcd_members import copy_disk, replace_disk, request_recovery, run_status
from support.maintenance_support import assert_committed, collect_garbage, count_collections, run_fsck
from support.s3_fixtures import copy_prefix

pytestmark = pytest.mark.format_4

CONFIG = {"maintenance.interval": "100ms", "maintenance.collection_interval": "100ms", "mount.io_timeout": "2s"}
STORE_NODES = ["store-0", "store-1", "store-2"]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(meta=1, mounts=1, maintenance=0, backend="nodes", config={"mount.io_timeout": "20s"})


def wait_for_new_automatic_backup(cluster):
    """Returns once the store lists an automatic backup that began after this call."""
    # The first one may have begun earlier, and a backup is deleted only after its successor is published.
    for _ in range(2):
        known_ids = {backup["id"] for backup in list_backups(cluster)}

        def has_only_new_backups(known_ids=known_ids):
            ids = {backup["id"] for backup in list_backups(cluster) if backup["kind"] == "automatic"}
            return ids and not ids & known_ids

        wait_until(has_only_new_backups, "an automatic backup")


def wait_for_failed_collection(cluster):
    failure_count = count_collections(cluster, "failures")
    wait_until(lambda: count_collections(cluster, "failures") > failure_count, "a collection to fail")


@pytest.mark.parametrize("backend", ["nodes", "s3"])
def test_running_mounts_recover_from_the_store_alone(start_cluster, backend):
    config = CONFIG | {"maintenance.backup_interval": "1s", "maintenance.io_timeout": "2s"}
    cluster = start_cluster(meta=1, backend=backend, config=config)
    directory, remote_directory = (mount / "run" for mount in cluster.mounts)
    directory.mkdir()
    first = publish_file(directory / "model", 6 * MIB)
    manual_id = take_backup(cluster)
    second = publish_file(directory / "model", 5 * MIB)
    history = cluster.get_log(directory / "model")
    wait_for_new_automatic_backup(cluster)
    cluster.restart("maintenance-0", config={"maintenance.backup_interval": "1h"})
    publish_file(directory / "model", MIB)
    (directory / "late").write_bytes(b"after the last backup")
    assert len((remote_directory / "model").read_bytes()) == MIB

    lose_etcd_disks(cluster)
    wait_for_failed_collection(cluster)
    stored_objects = list_stored_objects(cluster)
    for operation in (os.listdir, lambda path: open(path / "model", "rb"), lambda path: open(path / "new", "wb")):
        with pytest.raises(OSError) as failure:
            operation(directory)
        assert failure.value.errno == errno.EIO
    assert cluster.run_with_config("gc", check=False).returncode == 1
    assert manual_id in [backup["id"] for backup in list_backups(cluster, "--from-store")]
    with pytest.raises(RuntimeError, match="restore"):
        cluster.add_mount()
    wait_for_failed_collection(cluster)
    assert list_stored_objects(cluster) == stored_objects

    cluster.run_with_config("metadata", "restore", "--from-store")
    if cluster.minio:
        cluster.run_with_config("metadata", "claim-bucket")
    for path in (directory, remote_directory):
        wait_until(lambda path=path: has_contents(path / "model", second), "the restored revision")
        assert os.listdir(path) == ["model"]
    assert cluster.get_log(directory / "model") == history
    third = publish_file(directory / "model", 2 * MIB)
    collect_garbage(cluster, "--keep", 1)
    assert has_contents(remote_directory / "model", third)
    assert run_fsck(cluster) == []

    cluster.run_with_config("metadata", "restore", "--from-store", "--id", manual_id, "--overwrite")
    wait_until(lambda: has_contents(remote_directory / "model", first), "the revision of the manual backup")
    assert run_fsck(cluster) == []


@pytest.mark.parametrize("backend", ["nodes", "s3"])
def test_new_cluster_from_a_lagging_member_keeps_newer_backups(start_cluster, tmp_path, backend):
    cluster = start_cluster(meta=1, mounts=1, maintenance=0, backend=backend, config=CONFIG)
    publish_file(cluster.mounts[0] / "model", MIB)
    etcd_directory = cluster.get_node("meta-0")["data_dir"]
    cluster.down()
    shutil.copytree(etcd_directory, tmp_path / "etcd")
    cluster.up()
    manual_contents = publish_file(cluster.mounts[0] / "model", MIB)
    collect_garbage(cluster, "--keep", 1)
    manual_id = take_backup(cluster)
    automatic_contents = publish_file(cluster.mounts[0] / "model", MIB)
    cluster.add_node("maintenance")
    wait_until(lambda: "took automatic backup" in cluster.read_node_log("maintenance-0"), "an automatic backup")
    automatic_id = list_backups(cluster)[0]["id"]

    cluster.kill("meta-0")
    shutil.rmtree(etcd_directory)
    shutil.move(tmp_path / "etcd", etcd_directory)
    cluster.run_with_config("metadata", "recover", "--new-cluster", f"--set=meta_node.data_directory={etcd_directory}")
    cluster.restart("meta-0")
    if backend == "s3":
        cluster.run_with_config("metadata", "claim-bucket")
    expected_kinds = ["automatic", "preserved", "manual"]
    wait_until(lambda: [backup["kind"] for backup in list_backups(cluster)] == expected_kinds, "the import")
    assert f"backup {automatic_id} is newer" in cluster.read_node_log("maintenance-0")
    for backup_id, contents in ((manual_id, manual_contents), (automatic_id, automatic_contents)):
        cluster.run_with_config("metadata", "restore", "--from-store", "--id", backup_id, "--overwrite")
        collect_garbage(cluster)
        assert_committed(cluster, "model", contents)


@pytest.mark.parametrize("source", ["file", "store"])
def test_restore_beside_one_outdated_store_node_keeps_newer_backups(cluster, tmp_path, source):
    take_backup(cluster, tmp_path / "backup")
    cluster.kill("store-0")
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    newest_id = take_backup(cluster)
    for name in cluster.get_running_pids():
        cluster.kill(name)
    lose_etcd_disks(cluster)
    cluster.restart("store-0")
    result = restore_metadata(cluster, tmp_path / "backup" if source == "file" else "--from-store")
    cluster.restart("store-1", "store-2", "mount-0")
    take_backup(cluster)
    collect_garbage(cluster)
    assert newest_id in [backup["id"] for backup in list_backups(cluster)]
    restore_metadata(cluster, "--from-store", "--id", newest_id, "--overwrite")
    assert_committed(cluster, "model", contents)
    assert "may list newer backups" in result.stderr


def test_store_node_with_an_empty_disk_does_not_complete_an_import(cluster, tmp_path):
    take_backup(cluster, tmp_path / "backup")
    cluster.kill("store-0")
    newest_id = take_backup(cluster)
    for name in cluster.get_running_pids():
        cluster.kill(name)
    lose_etcd_disks(cluster)
    shutil.rmtree(cluster.get_node("store-1")["data_dir"])
    restore_metadata(cluster, tmp_path / "backup")
    cluster.restart("store-0", "store-1")
    assert cluster.run_with_config("metadata", "backup", check=False).returncode == 1
    cluster.restart("store-2")
    take_backup(cluster)
    assert newest_id in [backup["id"] for backup in list_backups(cluster)]


@pytest.fixture
def lagging_cluster(cluster, tmp_path):
    """A recovered cluster whose metadata lacks store-3. Only that node knows, and no store node runs."""
    wait_until(lambda: all("store-2" in read_recovery_record(cluster, name) for name in STORE_NODES))
    for name in STORE_NODES:
        cluster.kill(name)
    old_disk = copy_disk(cluster, "meta-0", tmp_path / "etcd")
    cluster.add_node("store")
    wait_until(lambda: "store-3" in read_recovery_record(cluster, "store-3"), "the node's copy of the placement map")
    for name in cluster.get_running_pids():
        cluster.kill(name)
    replace_disk(cluster, "meta-0", old_disk)
    request_recovery(cluster, "meta-0", "--new-cluster")
    cluster.restart("meta-0")
    return cluster


def test_node_that_moves_during_a_recovery_hides_no_dropped_node(lagging_cluster):
    cluster = lagging_cluster
    address = cluster.get_node("store-0")["address"].split(":")[0] + ":32000"
    cluster.restart("store-0", config={"store_node.listen_address": address, "store_node.advertise_address": address})
    cluster.restart("store-1", "store-2")
    cluster.restart("store-3")
    assert "restored version" in cluster.read_node_log("store-3")
    cluster.add_node("maintenance")
    wait_until(lambda: [node["up"] for node in run_status(cluster)["store"]] == [True] * 4, "the new address")


def test_new_node_joins_a_recovered_cluster_only_after_the_others_have_reported(lagging_cluster):
    cluster = lagging_cluster
    result = cluster.run_cluster_command("add", "store", check=False)
    assert result.returncode != 0 and "has not reported its placement map" in result.stderr
    cluster.restart(*STORE_NODES, "store-3")
    name = cluster.add_node("store")["name"]
    assert [node["name"] for node in run_status(cluster)["store"]][3:] == ["store-3", name]


def test_restore_with_a_wrong_prefix_keeps_the_backups(start_s3_cluster, minio, prefix, tmp_path):
    cluster = start_s3_cluster(mounts=1)
    backup_ids = {take_backup(cluster, tmp_path / "backup"), take_backup(cluster)}
    lose_etcd_disks(cluster)
    result = restore_metadata(cluster, tmp_path / "backup", f"--set=s3.prefix={prefix}-mistyped")
    assert "check s3.endpoint, s3.bucket and s3.prefix" in result.stderr
    cluster.run_with_config("metadata", "claim-bucket")
    backup_ids.add(take_backup(cluster))
    assert {backup["id"] for backup in list_backups(cluster, "--from-store")} == backup_ids


def test_restore_from_an_outdated_copy_of_the_prefix_keeps_the_backups(start_s3_cluster, minio, prefix, tmp_path):
    cluster = start_s3_cluster(mounts=1)
    backup_ids = {take_backup(cluster, tmp_path / "backup")}
    copy_prefix(minio, prefix, f"{prefix}-copy")
    backup_ids.add(take_backup(cluster))
    lose_etcd_disks(cluster)
    restore_metadata(cluster, tmp_path / "backup", f"--set=s3.prefix={prefix}-copy")
    cluster.run_with_config("metadata", "claim-bucket")
    backup_ids.add(take_backup(cluster))
    assert {backup["id"] for backup in list_backups(cluster, "--from-store")} == backup_ids


def test_removed_store_nodes_do_not_complete_the_list_of_backups(start_cluster, tmp_path):
    config = {"store.data_fragments": 1, "store.parity_fragments": 0, "maintenance.interval": "200ms"}
    cluster = start_cluster(meta=1, stores=1, mounts=1, backend="nodes", config=config)
    cluster.add_node("store")
    cluster.run_with_config("nodes", "drain", "store-0")
    wait_until(lambda: cluster.run_with_config("nodes", "remove", "store-0", check=False).returncode == 0, "the drain")
    wait_until(lambda: "removed" in read_recovery_record(cluster, "store-0"), "the node's copy of the placement map")
    cluster.kill("store-0")
    take_backup(cluster, tmp_path / "backup")
    newest_id = take_backup(cluster)
    for name in cluster.get_running_pids():
        cluster.kill(name)
    lose_etcd_disks(cluster)
    cluster.restart("store-0")
    restore_metadata(cluster, tmp_path / "backup")
    cluster.restart("store-1")
    take_backup(cluster)
    assert newest_id in [backup["id"] for backup in list_backups(cluster)]
