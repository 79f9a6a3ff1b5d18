"""Collection beside a lost tree or from a copy of etcd, and `status` beside an unfinished sweep."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.s3_proxy import format_error_document
from support.backups import list_backups, take_backup
from support.cold_files import MIB, publish_file
from support.etcd_members import copy_disk, replace_disk, request_recovery, run_status
from support.maintenance_support import assert_committed, collect_garbage, replace_disks


@pytest.mark.parametrize("retainer", ["head", "history", "snapshot", "backup"])
def test_newer_garbage_is_collected_beside_a_lost_tree(start_s3_cluster, minio, prefix, retainer):
    cluster = start_s3_cluster(mounts=1)
    directory = cluster.mounts[0]
    contents = publish_file(directory / "model", MIB)
    sequence = cluster.get_log(directory / "model")[0]["sequence"]
    sizes = minio.list_objects(f"{prefix}/chunks/")
    node_key = min(sizes, key=sizes.get)
    node = minio.send_request("GET", node_key)
    if retainer == "snapshot":
        cluster.run("snapshot", "create", directory, "best")
    if retainer == "backup":
        take_backup(cluster)
    if retainer in ("snapshot", "backup"):
        (directory / "model").unlink()
    cluster.restart("mount-0", is_cold=True)  # A mount obtains upload IDs in advance.
    publish_file(directory / "garbage", 8 * MIB)
    (directory / "garbage").unlink()
    newer_name = "model" if retainer == "history" else "newer"
    newer_contents = b"newer"
    (directory / newer_name).write_bytes(newer_contents)
    cluster.restart("mount-0", is_cold=True)  # Releases the pins.
    minio.send_request("DELETE", node_key)

    result = cluster.run_with_config("gc", check=False)
    assert (result.returncode, "is unreadable" in result.stderr) == (1, True), result.stderr
    minio.send_request("PUT", node_key, node)
    remaining_sizes = minio.list_objects(f"{prefix}/chunks/")
    assert sizes.keys() <= remaining_sizes.keys()
    assert sum(remaining_sizes.values()) < 3 * MIB
    assert_committed(cluster, newer_name, newer_contents)
    if retainer in ("head", "history"):
        assert_committed(cluster, f".sparsefs/revisions/model/{sequence}", contents)


def test_status_ignores_garbage_that_a_restarted_node_has_swept(start_cluster):
    cluster = start_cluster(meta=1, mounts=1, maintenance=0, backend="nodes")
    publish_file(cluster.mounts[0] / "model", MIB)
    publish_file(cluster.mounts[0] / "garbage", MIB)
    (cluster.mounts[0] / "garbage").unlink()
    take_backup(cluster)
    (cluster.mounts[0] / "model").unlink()
    cluster.restart("mount-0", is_cold=True)  # Releases the pins.
    cluster.kill("store-2")
    assert collect_garbage(cluster)["deleted_bytes"] > 0
    cluster.restart("store-0", "store-1", "store-2")
    assert run_status(cluster)["is_fully_redundant"]
    replace_disks(cluster, "store-0")  # Degrades the chunks that only the backup retains.
    assert not run_status(cluster)["is_fully_redundant"]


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
        pytest.param(
            None,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a commit leaves the owner counter unchanged"
            ),
        ),
    ],
)
def test_copied_disk_of_a_single_member_collects_no_later_commit(
    start_s3_cluster, minio, prefix, tmp_path, last_command
):
    cluster = start_s3_cluster(mounts=1)
    old_disk = copy_disk(cluster, "meta-0", tmp_path / "etcd")
    publish_file(cluster.mounts[0] / "model", MIB)
    if last_command:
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a sweep tolerates a failed put of the owner counter")
def test_copied_disk_collects_no_later_commit_after_a_refused_counter_put(
    start_s3_cluster, minio, prefix, proxy, tmp_path
):
    cluster = start_s3_cluster(mounts=1)
    old_disk = copy_disk(cluster, "meta-0", tmp_path / "etcd")
    publish_file(cluster.mounts[0] / "model", MIB)
    proxy.intercept = lambda request: (403, format_error_document("AccessDenied")) if is_counter_put(request) else None
    cluster.run_with_config("gc")
    proxy.intercept = lambda request: None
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="store nodes keep no owner counter")
def test_copied_disk_of_a_single_member_collects_no_later_backup_on_store_nodes(start_cluster, tmp_path):
    cluster = start_cluster(meta=1, mounts=1, maintenance=0, backend="nodes")
    old_disk = copy_disk(cluster, "meta-0", tmp_path / "etcd")
    publish_file(cluster.mounts[0] / "model", MIB)
    take_backup(cluster)
    start_from_disk(cluster, old_disk)
    result = cluster.run_with_config("gc", check=False)
    assert result.returncode != 0 or "Deleted 0 stored objects" in result.stdout
