"""Collection goes on after a missed sweep, on full disks, and under etcd's compaction."""

import json
import os
import subprocess
from pathlib import Path

import pytest

from harness.cluster import wait_until
from support.cold_files import MIB, publish_file
from support.etcd_members import encode
from support.maintenance_support import get_maintenance_metric, measure_stored_bytes


def test_node_catches_up_on_a_missed_sweep_without_another_collection(start_cluster):
    cluster = start_cluster(meta=1, mounts=1, maintenance=0)
    publish_file(cluster.mounts[0] / "model", 12 * MIB)
    (cluster.mounts[0] / "model").unlink()
    cluster.restart("mount-0", is_cold=True)  # Releases its pins.
    cluster.kill("store-0")
    cluster.add_node("maintenance", {"maintenance.collection_interval": "1h", "maintenance.backup_interval": "0s"})
    wait_until(lambda: get_maintenance_metric(cluster, "collection_skipped_nodes") == 1, "the first collection")
    assert measure_stored_bytes(cluster) >= 4 * MIB
    cluster.restart("store-0")
    wait_until(lambda: measure_stored_bytes(cluster) < MIB, "the late sweep")


@pytest.mark.skipif(os.geteuid() != 0, reason="a tmpfs needs root")
@pytest.mark.format_4
def test_node_with_no_free_block_updates_its_list_of_backups(start_cluster, tmp_path):
    cluster = start_cluster(stores=1, meta=1, mounts=1, maintenance=0)
    directory = Path(cluster.get_node("store-0")["data_dir"])

    def count_recorded_backups():
        return len(json.loads((directory / "recovery.json").read_text())["backups"])

    cluster.kill("store-0")
    subprocess.run(["cp", "-a", directory, tmp_path / "data"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m,huge=never", "tmpfs", directory], check=True)
    try:
        subprocess.run(["cp", "-aT", tmp_path / "data", directory], check=True)
        cluster.restart("store-0")
        for _ in range(3):
            cluster.run_with_config("metadata", "backup")
        for backup in json.loads(cluster.run_with_config("metadata", "backups", "--json").stdout):
            usage = os.statvfs(directory)
            (directory / f"filler-{backup['id']}").write_bytes(bytes(usage.f_bavail * usage.f_frsize))
            expected_count = count_recorded_backups() - 1
            cluster.run_with_config("metadata", "delete-backup", backup["id"])
            wait_until(lambda count=expected_count: count_recorded_backups() == count, "the update of recovery.json")
        assert count_recorded_backups() == 0
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


def test_hold_keeps_old_revisions_of_etcd_until_it_expires(start_members):
    cluster, etcd = start_members(meta=1, compaction_retention="1s")

    def put_key(key):
        return etcd.call_until_success("meta-0", "kv/put", key=encode(key))["header"]["revision"]

    def is_readable(revision):
        put_key(b"other")
        return etcd.call("meta-0", "kv/range", key=encode(b"other"), revision=revision) is not None

    earlier_revision = put_key(b"other")
    held_revision = put_key(b"sparsefs-compaction-hold/killed")
    wait_until(lambda: not is_readable(earlier_revision), "a compaction up to the hold")
    wait_until(lambda: not is_readable(held_revision), "a compaction past the hold", interval=0.2)
    assert not etcd.list_keys("meta-0", b"sparsefs-compaction-hold")
    assert cluster.get_metric("meta-0", "etcd_compactions_total") > 0
