"""Without a metadata log, the owner of a bucket and its counter decide which etcd cluster may delete."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.etcd_recovery import run_second_etcd
from harness.s3_proxy import format_error_document
from support.backups import list_backups, lose_etcd_disks, restore_metadata, take_backup
from support.cold_files import MIB, publish_file
from support.etcd_members import copy_disk, replace_disk, request_recovery
from support.maintenance_support import assert_committed, collect_garbage

pytestmark = pytest.mark.format_4


def test_new_cluster_from_a_copied_disk_does_not_own_the_bucket(start_s3_cluster, minio, prefix, tmp_path):
    cluster = start_s3_cluster(mounts=1)
    old_disk = copy_disk(cluster, "meta-0", tmp_path / "etcd")
    publish_file(cluster.mounts[0] / "model", MIB)
    objects = minio.list_objects(f"{prefix}/chunks/")
    cluster.kill("mount-0")
    cluster.kill("meta-0")
    replace_disk(cluster, "meta-0", old_disk)
    request_recovery(cluster, "meta-0", "--new-cluster")
    cluster.restart("meta-0")
    result = cluster.run_with_config("gc", check=False)
    assert minio.list_objects(f"{prefix}/chunks/") == objects
    assert "claim-bucket" in result.stderr
    cluster.run_with_config("metadata", "claim-bucket")
    assert collect_garbage(cluster)["deleted_bytes"] > 0


def start_from_disk(cluster, disk):
    cluster.kill("mount-0")
    cluster.kill("meta-0")
    replace_disk(cluster, "meta-0", disk)
    cluster.restart("meta-0")
    cluster.restart("mount-0", is_cold=True)  # Releases the pins.
    for index in range(20):  # The sweep's cutoff passes the upload IDs that the original has issued.
        (cluster.mounts[0] / f"directory-{index}").mkdir()


@pytest.mark.parametrize(
    "last_command",
    [
        "gc",
        "metadata backup",
    ],
)
def test_copied_disk_of_a_single_member_collects_no_later_commit(
    start_s3_cluster, minio, prefix, tmp_path, last_command
):
    cluster = start_s3_cluster(mounts=1)
    old_disk = copy_disk(cluster, "meta-0", tmp_path / "etcd")
    publish_file(cluster.mounts[0] / "model", MIB)
    cluster.run_with_config(*last_command.split())
    objects = minio.list_objects(f"{prefix}/chunks/")
    start_from_disk(cluster, old_disk)
    for _ in range(5):  # A refused attempt must not raise the counter.
        cluster.run_with_config("gc", check=False)
    assert minio.list_objects(f"{prefix}/chunks/") == objects


def test_copied_disk_keeps_a_later_backup_for_a_restore(start_s3_cluster, tmp_path):
    cluster = start_s3_cluster(mounts=1)
    old_disk = copy_disk(cluster, "meta-0", tmp_path / "etcd")
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    backup_id = take_backup(cluster)
    start_from_disk(cluster, old_disk)
    for command in (["gc"], ["metadata", "backup"]):
        assert "outdated copy of its disk" in cluster.run_with_config(*command, check=False).stderr
    assert [backup["id"] for backup in list_backups(cluster, "--from-store")] == [backup_id]
    cluster.run_with_config("metadata", "restore", "--from-store", "--overwrite")
    cluster.run_with_config("metadata", "claim-bucket")
    collect_garbage(cluster)
    assert_committed(cluster, "model", contents)


def test_copied_disk_that_claims_the_bucket_ends_the_ownership_of_the_original(start_s3_cluster, tmp_path):
    cluster = start_s3_cluster(mounts=1)
    old_disk = copy_disk(cluster, "meta-0", tmp_path / "old")
    collect_garbage(cluster)
    current_disk = copy_disk(cluster, "meta-0", tmp_path / "current")
    start_from_disk(cluster, old_disk)
    cluster.run_with_config("metadata", "claim-bucket")
    start_from_disk(cluster, current_disk)
    assert "another etcd cluster owns" in cluster.run_with_config("gc", check=False).stderr


def test_owner_counter_never_refuses_the_current_disk(start_s3_cluster, proxy):
    cluster = start_s3_cluster(mounts=1)
    publish_file(cluster.mounts[0] / "model", MIB)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(collect_garbage, [cluster] * 20))
    backup_id = take_backup(cluster)
    collect_garbage(cluster)
    cluster.run_with_config("metadata", "restore", "--from-store", "--id", backup_id, "--overwrite")
    cluster.kill("meta-0")
    cluster.restart("meta-0")
    collect_garbage(cluster)
    proxy.intercept = lambda request: (403, format_error_document("AccessDenied")) if request.method == "PUT" else None
    assert "cannot increment" in cluster.run_with_config("gc").stderr
    proxy.intercept = lambda request: None
    assert "cannot increment" not in cluster.run_with_config("gc").stderr


def is_counter_put(request):
    return request.method == "PUT" and "/owners/" in request.target


def test_backup_fails_unless_the_bucket_stores_the_owner_counter(start_s3_cluster, proxy):
    cluster = start_s3_cluster(mounts=1)
    publish_file(cluster.mounts[0] / "model", MIB)
    proxy.intercept = lambda request: (403, format_error_document("AccessDenied")) if is_counter_put(request) else None
    assert cluster.run_with_config("metadata", "backup", check=False).returncode == 1
    assert list_backups(cluster, "--from-store") == []
    proxy.intercept = lambda request: None
    backup_id = take_backup(cluster)
    proxy.intercept = lambda request: (
        (507, format_error_document("XMinioStorageFull")) if request.method == "PUT" else None
    )
    cluster.run_with_config("metadata", "delete-backup", backup_id)
    collect_garbage(cluster)


def test_copied_disk_collects_no_later_backup_after_a_delayed_counter_put(
    start_s3_cluster, minio, prefix, proxy, tmp_path
):
    cluster = start_s3_cluster(mounts=1)
    collect_garbage(cluster)
    old_put = next(filter(is_counter_put, proxy.requests))
    old_disk = copy_disk(cluster, "meta-0", tmp_path / "etcd")
    publish_file(cluster.mounts[0] / "model", MIB)
    take_backup(cluster)
    proxy.forward_request(old_put)
    objects = minio.list_objects(f"{prefix}/chunks/")
    start_from_disk(cluster, old_disk)
    cluster.run_with_config("gc", check=False)
    assert minio.list_objects(f"{prefix}/chunks/") == objects


def list_counter_values(minio, prefix):
    return sorted(int(key.rpartition("/")[2]) for key in minio.list_objects(f"{prefix}/owners/"))


def test_owner_counter_deletes_only_old_values(start_s3_cluster, minio, prefix, proxy):
    cluster = start_s3_cluster(mounts=1)

    def is_counter_deletion(request):
        return request.method == "POST" and b"/owners/" in request.body

    refusal = (403, format_error_document("AccessDenied"))
    proxy.intercept = lambda request: refusal if is_counter_deletion(request) else None
    for _ in range(4):
        take_backup(cluster)
    last_value = list_counter_values(minio, prefix)[-1]
    assert last_value >= 10, "the values must differ in length"
    proxy.intercept = lambda request: None
    collect_garbage(cluster)
    assert list_counter_values(minio, prefix) == [last_value, last_value + 1]
    for request in list(filter(is_counter_deletion, proxy.requests)):
        proxy.forward_request(request)
    assert list_counter_values(minio, prefix) == [last_value, last_value + 1]


def test_empty_owner_counter_object_blocks_no_command(start_s3_cluster, minio, prefix):
    cluster = start_s3_cluster(mounts=1)
    collect_garbage(cluster)
    [key] = minio.list_objects(f"{prefix}/owners/")
    minio.send_request("PUT", key, b"")
    collect_garbage(cluster)
    cluster.run_with_config("metadata", "claim-bucket")
    collect_garbage(cluster)


def test_second_etcd_does_not_claim_a_bucket_without_an_owner(start_s3_cluster, minio, prefix, tmp_path):
    cluster = start_s3_cluster(mounts=1)
    take_backup(cluster, tmp_path / "backup")
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    with run_second_etcd(cluster, tmp_path / "etcd") as arguments:
        restore_metadata(cluster, tmp_path / "backup", *arguments)
        minio.send_request("DELETE", f"{prefix}/owner.json")
        result = cluster.run_with_config("gc", *arguments, check=False)
    assert_committed(cluster, "model", contents)
    assert (result.returncode, "claim-bucket" in result.stderr) == (1, True)


def test_refused_deletion_keeps_the_backup(start_s3_cluster):
    cluster = start_s3_cluster(mounts=1)
    backup_id = take_backup(cluster)
    take_backup(cluster)
    lose_etcd_disks(cluster)
    restore_metadata(cluster, "--from-store")
    assert cluster.run_with_config("metadata", "delete-backup", backup_id, check=False).returncode == 1
    cluster.run_with_config("metadata", "claim-bucket")
    take_backup(cluster)
    assert backup_id in [backup["id"] for backup in list_backups(cluster)]
