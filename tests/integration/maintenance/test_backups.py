"""Backups retain their file data, and bring a cluster back after the loss of every etcd disk."""

import errno
import os
import random
import shutil
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.cluster import wait_until
from support.backups import (
    has_contents,
    list_backups,
    lose_etcd_disks,
    read_recovery_record,
    take_backup,
    wait_for_recovery_records,
)
from support.cold_files import MIB, publish_file
from support.etcd_members import remove_filesystem_record
from support.file_model import get_errno
from support.maintenance_support import (
    assert_committed,
    collect_garbage,
    commit_deltas,
    count_collections,
    get_maintenance_metric,
    measure_stored_bytes,
    run_fsck,
)

CONFIG = {"maintenance.interval": "100ms", "maintenance.collection_interval": "100ms", "mount.io_timeout": "2s"}
STORE_NODES = ["store-0", "store-1", "store-2"]


def test_recovery_after_a_power_loss_finds_data_on_a_node_that_joined_after_the_backup(start_cluster):
    cluster = start_cluster(meta=1, stores=1, config=CONFIG | {"store.parity_fragments": 0})
    contents = publish_file(cluster.mounts[0] / "model", 16 * MIB)
    take_backup(cluster)
    cluster.add_node("store")
    cluster.run_with_config("nodes", "drain", "store-0")
    wait_until(lambda: cluster.run_with_config("nodes", "remove", "store-0", check=False).returncode == 0, "the drain")
    for name in cluster.get_running_pids():
        cluster.kill(name)
    lose_etcd_disks(cluster)
    cluster.restart("store-1")
    cluster.run_with_config("metadata", "restore", "--from-store")
    cluster.restart("mount-0", "mount-1", "maintenance-0")
    assert_committed(cluster, "model", contents)
    assert run_fsck(cluster) == []


@pytest.mark.parametrize("is_empty_node_first", [True, False])
def test_store_node_with_an_empty_disk_does_not_obstruct_recovery(start_cluster, is_empty_node_first):
    cluster = start_cluster(meta=1, config=CONFIG)
    contents = publish_file(cluster.mounts[0] / "model", 4 * MIB)
    take_backup(cluster)
    wait_for_recovery_records(cluster)
    for name in cluster.get_running_pids():
        cluster.kill(name)
    empty_directory = cluster.list_nodes("store")[0]["data_dir"]
    shutil.rmtree(empty_directory)
    lose_etcd_disks(cluster)
    if is_empty_node_first:
        cluster.restart("store-0")  # It cannot tell this from a new cluster.
        cluster.restart("store-1", "store-2")
        cluster.kill("store-0")
        shutil.rmtree(empty_directory)
    else:
        cluster.restart("store-1")
        with pytest.raises(RuntimeError, match="restore"):
            cluster.restart("store-0")
        cluster.restart("store-2")
    cluster.run_with_config("metadata", "restore", "--from-store")
    cluster.restart("store-0", "mount-0", "mount-1", "maintenance-0")
    assert_committed(cluster, "model", contents)


def test_mount_that_starts_before_the_store_nodes_creates_no_filesystem(start_cluster, tmp_path):
    cluster = start_cluster(meta=1, mounts=1, maintenance=0, config=CONFIG)
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    take_backup(cluster)
    wait_for_recovery_records(cluster)
    for name in cluster.get_running_pids():
        cluster.kill(name)
    etcd_directory = cluster.get_node("meta-0")["data_dir"]
    shutil.move(etcd_directory, tmp_path / "etcd")
    cluster.restart("meta-0")
    result = cluster.run_with_config("mount", "--set=meta.connect_timeout=2s", tmp_path, check=False)
    assert (result.returncode, "restore" in result.stderr) == (1, True), result.stderr

    # `format` beside one node, with an empty disk, cannot tell this from a new cluster, but the next node can.
    store_directory = cluster.list_nodes("store")[0]["data_dir"]
    shutil.move(store_directory, tmp_path / "store")
    remove_filesystem_record(cluster, "mount-0")
    cluster.restart("store-0")
    cluster.run_with_config("format", "--stores=1", "--set=store.parity_fragments=0")
    cluster.restart("mount-0", is_cold=True)
    for name in ("store-1", "mount-0"):
        with pytest.raises(RuntimeError, match="another filesystem"):
            cluster.restart(name, is_cold=True)
    assert "another filesystem" in cluster.run_with_config("fsck", check=False).stderr
    assert "another filesystem" in cluster.run_with_config("status", check=False).stdout

    for name, directory, saved_name in (("store-0", store_directory, "store"), ("meta-0", etcd_directory, "etcd")):
        cluster.kill(name)
        shutil.rmtree(directory)
        shutil.move(tmp_path / saved_name, directory)
    remove_filesystem_record(cluster, "mount-0")
    cluster.up()
    collect_garbage(cluster)
    assert_committed(cluster, "model", contents)


def get_lookup_error(path):
    with pytest.raises(OSError) as error:
        os.stat(path)
    return error.value.errno


def test_emptied_store_node_no_longer_blocks_the_mounts_of_a_new_filesystem(start_cluster):
    cluster = start_cluster(meta=1, stores=2, mounts=1, maintenance=0, config=CONFIG)
    directories = [node["data_dir"] for node in cluster.list_nodes("store")]
    take_backup(cluster)
    wait_until(lambda: "store-0" in read_recovery_record(cluster, "store-1"), "store-1 to record the other member")
    cluster.down()
    lose_etcd_disks(cluster)
    shutil.rmtree(directories[0])
    remove_filesystem_record(cluster, "mount-0")
    cluster.restart("store-0")
    cluster.run_with_config("format", "--stores=1", "--set=store.parity_fragments=0")
    cluster.restart("mount-0")
    with pytest.raises(RuntimeError, match="empty data directory"):
        cluster.restart("store-1")
    wait_until(lambda: get_lookup_error(cluster.mounts[0] / "absent") == errno.EIO, "the suspension of the mount")
    shutil.rmtree(directories[1])
    cluster.restart("store-1")
    fsck = ["fsck", "--set=store.parity_fragments=0"]  # `format` has stored the log's checkpoint with that code.
    wait_until(lambda: cluster.run_with_config(*fsck, check=False).returncode == 0, "the deletion of the offer")
    assert_committed(cluster, "model", publish_file(cluster.mounts[0] / "model", MIB))


def test_restore_of_a_file_waits_for_the_list_of_backups(start_cluster, tmp_path):
    cluster = start_cluster(meta=1, maintenance=0, config=CONFIG)
    backup_ids = [take_backup(cluster, tmp_path / "backup"), take_backup(cluster)]
    wait_for_recovery_records(cluster)
    for name in STORE_NODES:
        cluster.kill(name)
    lose_etcd_disks(cluster)
    with ThreadPoolExecutor() as executor:
        restore = executor.submit(cluster.run_with_config, "metadata", "restore", tmp_path / "backup")
        wait([restore], timeout=1)  # The restore must find no offer at first.
        cluster.restart(*STORE_NODES)
        restore.result()
    preserved, *manual_backups = list_backups(cluster)
    assert (preserved["kind"], [backup["id"] for backup in reversed(manual_backups)]) == ("preserved", backup_ids)


def test_backup_outlives_commits_compaction_and_removal_until_it_is_deleted(start_cluster, tmp_path):
    cluster = start_cluster(meta=1, config=CONFIG)
    path = cluster.mounts[0] / "model"
    contents = bytearray(publish_file(path, 8 * MIB))
    cluster.kill("maintenance-0")
    commit_deltas(path, contents, random.Random(1), 2000, 1, 64)
    replaced_id = take_backup(cluster, tmp_path / "backup")
    backup_id = take_backup(cluster, tmp_path / "backup")
    assert [backup["id"] for backup in list_backups(cluster) if backup["kind"] == "manual"] == [backup_id]
    assert str(replaced_id) in cluster.run_with_config("metadata", "delete-backup", replaced_id, check=False).stderr
    cluster.restart("maintenance-0")
    wait_until(lambda: get_maintenance_metric(cluster, "compaction_replaced_heads_total") > 0, "compaction")
    for _ in range(9):
        publish_file(path, MIB)
    path.unlink()
    assert collect_garbage(cluster, "--keep", 1)["backup_bytes"] > 8 * MIB

    cluster.run_with_config("metadata", "restore", "--overwrite", tmp_path / "backup")
    assert_committed(cluster, "model", contents)
    wait_until(lambda: has_contents(path, contents), "the restored file on the running mount")
    assert run_fsck(cluster) == []

    path.unlink()
    cluster.run_with_config("metadata", "delete-backup", backup_id)
    wait_until(lambda: measure_stored_bytes(cluster) < MIB, "the backup's data to be collected")


def test_automatic_backup_is_replaced_early_once_it_alone_retains_much_data(start_cluster):
    cluster = start_cluster(meta=1, maintenance=0, config=CONFIG)
    publish_file(cluster.mounts[0] / "kept", 4 * MIB)
    publish_file(cluster.mounts[0] / "removed", 8 * MIB)
    cluster.add_node("maintenance")
    (first,) = wait_until(lambda: list_backups(cluster), "the first automatic backup")
    (cluster.mounts[0] / "removed").unlink()
    wait_until(lambda: measure_stored_bytes(cluster) < 5 * MIB, "the removed file to be collected")
    (second,) = list_backups(cluster)
    assert second["id"] > first["id"]
    pass_count = count_collections(cluster, "passes")
    wait_until(lambda: count_collections(cluster, "passes") > pass_count + 3, "more collections")
    assert list_backups(cluster) == [second]


def test_writer_gets_the_space_of_garbage_and_of_the_automatic_backup(start_cluster):
    config = {"store.parity_fragments": 0, "store_node.capacity": "64MiB", "maintenance.collection_interval": "1h"}
    cluster = start_cluster(meta=1, stores=1, maintenance=0, config=config, backend="nodes")
    publish_file(cluster.mounts[0] / "removed", 40 * MIB)
    cluster.add_node("maintenance")
    wait_until(lambda: list_backups(cluster) and count_collections(cluster, "passes"), "a backup and a collection")
    (cluster.mounts[0] / "removed").unlink()
    assert_committed(cluster, "model", publish_file(cluster.mounts[0] / "model", 40 * MIB))
    assert cluster.get_stats(0)["space_requests"] > 0
    assert list_backups(cluster)


def test_backup_file_is_written_while_the_store_is_down(start_cluster, tmp_path):
    cluster = start_cluster(meta=1, maintenance=0, config={"maintenance.io_timeout": "1s"})
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    for name in STORE_NODES:
        cluster.kill(name)
    result = cluster.run_with_config("metadata", "backup", tmp_path / "backup", check=False)
    assert result.returncode == 1
    assert "collection may delete" in result.stderr
    assert list_backups(cluster) == []
    cluster.restart(*STORE_NODES)
    cluster.run_with_config("metadata", "restore", "--overwrite", tmp_path / "backup")
    assert_committed(cluster, "model", contents)


@pytest.mark.parametrize("is_synced", [False, True])
def test_fsync_fails_after_a_restore_has_undone_its_commit(start_cluster, is_synced):
    cluster = start_cluster(meta=1, stores=1, mounts=1)
    with (cluster.mounts[0] / "model").open("wb", buffering=0) as file:
        backup_id = take_backup(cluster)
        file.write(b"weights")
        os.fsync(file) if is_synced else os.close(os.dup(file.fileno()))
        lose_etcd_disks(cluster)
        cluster.run_with_config("metadata", "restore", "--from-store", "--id", backup_id)

        def is_sync_refused():
            try:
                os.fsync(file)
            except OSError as error:
                return error.errno == errno.EIO
            return False

        if is_synced:  # Such an fsync sends no request, and the mount learns of the restore by a heartbeat.
            wait_until(is_sync_refused, "EIO from fsync")
        assert [is_sync_refused(), is_sync_refused()] == [True, True]


def test_repeated_fsync_fails_directly_after_a_restore_has_undone_its_commit(start_cluster):
    cluster = start_cluster(meta=1, stores=1, mounts=1)
    with (cluster.mounts[0] / "model").open("wb", buffering=0) as file:
        backup_id = take_backup(cluster)
        file.write(b"weights")
        os.fsync(file)
        cluster.run_with_config("metadata", "restore", "--from-store", "--id", backup_id, "--overwrite")
        assert get_errno(os.fsync, file) == errno.EIO


def test_fsync_fails_after_a_restore_has_undone_its_truncation(start_cluster):
    cluster = start_cluster(meta=1, stores=1, mounts=2)
    (cluster.mounts[0] / "model").write_bytes(b"weights")
    backup_id = take_backup(cluster)
    with (cluster.mounts[0] / "model").open("wb", buffering=0) as file:
        os.fsync(file)
        cluster.run_with_config("metadata", "restore", "--from-store", "--id", backup_id, "--overwrite")
        assert get_errno(os.fsync, file) == errno.EIO
        file.write(b"new")
        assert get_errno(file.close) == errno.EIO
    assert (cluster.mounts[1] / "model").read_bytes() == b"weights"
