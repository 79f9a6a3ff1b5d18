"""Without a metadata log, a restore waits for the deletions that a sweep has sent to the bucket."""

import json
import signal
import subprocess
import threading

import pytest

from harness.cluster import wait_until
from harness.s3_proxy import format_error_document
from support.backups import list_backups, lose_etcd_disks, restore_metadata, take_backup
from support.cold_files import MIB, publish_file
from support.etcd_members import Etcd, encode
from support.file_model import BackgroundCall
from support.maintenance_support import assert_committed, collect_garbage, run_fsck
from support.s3_fixtures import copy_prefix

pytestmark = pytest.mark.format_4


def test_sweep_of_a_bucket_ends_at_a_restore(start_s3_cluster, proxy, tmp_path):
    cluster = start_s3_cluster(mounts=1)
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    cluster.run_with_config("metadata", "delete-backup", take_backup(cluster, tmp_path / "backup"))
    (cluster.mounts[0] / "model").unlink()
    cluster.restart("mount-0", is_cold=True)  # Releases the pins.
    has_sweep_begun = threading.Event()

    def throttle_listing(request):
        if "list-type" in request.target and "chunks%2F" in request.target:
            has_sweep_begun.set()
            return 503, format_error_document("SlowDown")

    proxy.intercept = throttle_listing
    collection = BackgroundCall(lambda: cluster.run_with_config("gc", check=False))
    wait_until(has_sweep_begun.is_set, "the sweep")
    restore_metadata(cluster, tmp_path / "backup", "--overwrite")
    proxy.intercept = lambda request: None
    return_code = collection.result().returncode
    assert_committed(cluster, "model", contents)
    assert return_code == 1


def test_sweep_fails_within_the_io_timeout_without_etcd(start_s3_cluster, proxy):
    cluster = start_s3_cluster(mounts=1)
    publish_file(cluster.mounts[0] / "model", MIB)
    (cluster.mounts[0] / "model").unlink()
    cluster.restart("mount-0", is_cold=True)  # Releases the pins.

    def kill_etcd_at_listing(request):
        if "list-type" in request.target and "chunks%2F" in request.target and "meta-0" in cluster.get_running_pids():
            cluster.kill("meta-0")

    proxy.intercept = kill_etcd_at_listing
    # The retries of a bucket request last 2 minutes.
    collection = cluster.run_with_config("gc", "--set=maintenance.io_timeout=10s", check=False, timeout=110)
    assert "meta-0" not in cluster.get_running_pids()
    assert collection.returncode == 1
    assert "no etcd member" in collection.stderr


def test_restore_records_the_new_prefix_before_it_waits(start_s3_cluster, minio, prefix, tmp_path):
    cluster = start_s3_cluster(mounts=1)
    cluster.run_with_config("metadata", "delete-backup", take_backup(cluster, tmp_path / "backup"))
    cluster.kill("mount-0", signal.SIGTERM)
    copy_prefix(minio, prefix, f"{prefix}-moved")
    lose_etcd_disks(cluster)
    arguments = ["restore", "--config", cluster.config_path, tmp_path / "backup", f"--set=s3.prefix={prefix}-moved"]
    with subprocess.Popen([cluster.binary, "metadata", *arguments], stderr=subprocess.PIPE, text=True) as restore:
        is_waiting = any("has not confirmed a deletion" in line for line in restore.stderr)
        restore.kill()
    assert is_waiting
    assert "is an outdated copy" in cluster.run_cluster_command("restart", "mount-0", check=False).stderr


@pytest.mark.parametrize("is_retained", [False, True])
def test_restore_waits_for_a_delayed_deletion_of_its_data(start_s3_cluster, proxy, tmp_path, is_retained):
    """A backup file that nothing retains may lose data to collection, but not after the restore has returned."""
    cluster = start_s3_cluster(mounts=1)
    publish_file(cluster.mounts[0] / "model", MIB)
    cluster.run_with_config("metadata", "delete-backup", take_backup(cluster, tmp_path / "backup"))
    (cluster.mounts[0] / "model").unlink()
    cluster.restart("mount-0", is_cold=True)  # Releases the pins.
    if is_retained:
        take_backup(cluster, tmp_path / "backup")
    held_requests = []

    def hold_deletion(request):
        if request.method == "POST" and b"/chunks/" in request.body:
            held_requests.append(request)
            return 403, format_error_document("AccessDenied")

    proxy.intercept = hold_deletion
    cluster.run_with_config("gc", check=False)
    arguments = ["metadata", "restore", "--config", cluster.config_path, tmp_path / "backup", "--overwrite"]
    with subprocess.Popen([cluster.binary, *arguments], stderr=subprocess.PIPE, text=True) as restore:
        try:
            assert any("has not confirmed a deletion" in line for line in restore.stderr) != is_retained
            proxy.forward_request(held_requests[0])
            assert [damage["state"] for damage in run_fsck(cluster)] == ([] if is_retained else ["unreadable"])
            assert is_retained or restore.poll() is None
            expire_deletion_records(cluster)
            assert restore.wait(60) == 0
        finally:
            restore.kill()


def expire_deletion_records(cluster):
    key_range = {"key": encode(b"sparsefs-s3-deletion/"), "range_end": encode(b"sparsefs-s3-deletion0")}
    Etcd(cluster).call_until_success("meta-0", "kv/deleterange", **key_range)


def test_restore_does_not_wait_for_a_confirmed_deletion(start_s3_cluster, tmp_path):
    cluster = start_s3_cluster(mounts=1)
    cluster.run_with_config("metadata", "delete-backup", take_backup(cluster, tmp_path / "backup"))
    assert collect_garbage(cluster)["deleted_bytes"] > 0
    assert "has not confirmed" not in restore_metadata(cluster, tmp_path / "backup", "--overwrite").stderr


def delay_deletion_past_the_loss_of_etcd(cluster, proxy, tmp_path):
    """Writes a backup file that nothing retains. Returns the refused request that deletes its data."""
    publish_file(cluster.mounts[0] / "model", MIB)
    cluster.run_with_config("metadata", "delete-backup", take_backup(cluster, tmp_path / "backup"))
    (cluster.mounts[0] / "model").unlink()
    cluster.restart("mount-0", is_cold=True)  # Releases the pins.

    def is_deletion(request):
        return request.method == "POST" and b"/chunks/" in request.body

    proxy.intercept = lambda request: (403, format_error_document("AccessDenied")) if is_deletion(request) else None
    cluster.run_with_config("gc", check=False)
    lose_etcd_disks(cluster)
    return next(filter(is_deletion, proxy.requests))


def test_restore_waits_for_a_deletion_that_is_delayed_past_the_loss_of_etcd(start_s3_cluster, proxy, tmp_path):
    cluster = start_s3_cluster(mounts=1)
    deletion = delay_deletion_past_the_loss_of_etcd(cluster, proxy, tmp_path)
    arguments = ["metadata", "restore", "--config", cluster.config_path, tmp_path / "backup"]
    with subprocess.Popen([cluster.binary, *arguments], stderr=subprocess.PIPE, text=True) as restore:
        try:
            assert any("has not confirmed a deletion" in line for line in restore.stderr)
            proxy.forward_request(deletion)
            assert restore.poll() is None
            expire_deletion_records(cluster)
            assert restore.wait(60) == 0
        finally:
            restore.kill()
    assert [damage["state"] for damage in run_fsck(cluster)] == ["unreadable"]


def test_fsck_waits_for_a_delayed_deletion_after_a_restore_without_the_bucket(
    start_s3_cluster, proxy, tmp_path, prefix
):
    cluster = start_s3_cluster(mounts=1)
    deletion = delay_deletion_past_the_loss_of_etcd(cluster, proxy, tmp_path)
    restore_metadata(cluster, tmp_path / "backup", f"--set=s3.prefix={prefix}-mistyped")
    command = [cluster.binary, "fsck", "--json", "--config", cluster.config_path]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as fsck:
        try:
            assert any("has not confirmed a deletion" in line for line in fsck.stderr)
            proxy.forward_request(deletion)
            assert fsck.poll() is None
            expire_deletion_records(cluster)
            report = json.loads(fsck.communicate(timeout=60)[0])
        finally:
            fsck.kill()
    assert [damage["state"] for damage in report["damaged"]] == ["unreadable"]


def test_retained_backup_that_was_restored_without_the_bucket_delays_nothing(start_s3_cluster, tmp_path, prefix):
    cluster = start_s3_cluster(mounts=1)
    publish_file(cluster.mounts[0] / "model", MIB)
    take_backup(cluster, tmp_path / "backup")
    lose_etcd_disks(cluster)
    restore_metadata(cluster, tmp_path / "backup", f"--set=s3.prefix={prefix}-mistyped")
    assert "has not confirmed" not in cluster.run_with_config("fsck").stderr
    assert "has not confirmed" not in restore_metadata(cluster, tmp_path / "backup", "--overwrite").stderr


def has_deletion_wait(cluster, *arguments):
    """Runs a command, and kills it if it starts to wait for a deletion. Otherwise it must succeed."""
    command = [cluster.binary, *arguments, "--config", cluster.config_path]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            is_waiting = any("has not confirmed a deletion" in line for line in process.stderr)
            assert is_waiting or process.wait(60) == 0
            return is_waiting
        finally:
            process.kill()


def test_fsck_does_not_wait_after_the_replacement_of_a_retained_backup(start_s3_cluster, tmp_path, prefix):
    cluster = start_s3_cluster(mounts=1)
    publish_file(cluster.mounts[0] / "model", MIB)
    backup_id = take_backup(cluster, tmp_path / "backup")
    lose_etcd_disks(cluster)
    restore_metadata(cluster, tmp_path / "backup", f"--set=s3.prefix={prefix}-mistyped")
    cluster.run_with_config("metadata", "claim-bucket")
    take_backup(cluster, tmp_path / "backup")
    assert backup_id not in [backup["id"] for backup in list_backups(cluster, "--from-store")]
    assert not has_deletion_wait(cluster, "fsck")


@pytest.mark.parametrize("is_taken_after_the_loss", [False, True])
def test_fsck_waits_only_for_the_data_of_the_last_restore(start_s3_cluster, tmp_path, is_taken_after_the_loss):
    cluster = start_s3_cluster(mounts=1)
    publish_file(cluster.mounts[0] / "model", MIB)
    cluster.run_with_config("metadata", "delete-backup", take_backup(cluster, tmp_path / "backup"))
    take_backup(cluster)
    lose_etcd_disks(cluster)
    assert has_deletion_wait(cluster, "metadata", "restore", tmp_path / "backup")
    assert cluster.run_with_config("metadata", "restore", "--from-store", check=False).returncode == 1
    assert has_deletion_wait(cluster, "fsck")
    if is_taken_after_the_loss:
        cluster.run_with_config("metadata", "claim-bucket")
        take_backup(cluster)
    restore_metadata(cluster, "--from-store", "--overwrite")
    assert has_deletion_wait(cluster, "fsck") == is_taken_after_the_loss


def test_second_restore_waits_for_a_deletion_of_the_lost_etcd(start_s3_cluster, proxy, tmp_path):
    cluster = start_s3_cluster(mounts=1)
    take_backup(cluster)
    delay_deletion_past_the_loss_of_etcd(cluster, proxy, tmp_path)
    assert not has_deletion_wait(cluster, "metadata", "restore", "--from-store")
    assert not has_deletion_wait(cluster, "fsck")
    assert has_deletion_wait(cluster, "metadata", "restore", tmp_path / "backup", "--overwrite")
    assert has_deletion_wait(cluster, "fsck")
