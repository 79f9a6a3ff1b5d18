"""Neither an incomplete or former S3 prefix, nor a former etcd cluster, replaces the present state."""

import signal

import pytest

from harness.etcd_recovery import run_second_etcd
from support.backups import lose_etcd_disks, restore_metadata, take_backup
from support.cold_files import MIB, publish_file
from support.maintenance_support import assert_committed
from support.s3_fixtures import copy_prefix


@pytest.mark.parametrize("is_last_commit", [True, False])
def test_copy_that_lacks_a_data_chunk_is_refused(start_s3_cluster, minio, prefix, is_last_commit):
    cluster = start_s3_cluster(mounts=1)
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    if not is_last_commit:
        publish_file(cluster.mounts[0] / "config", 100)
    cluster.kill("mount-0", signal.SIGTERM)
    copy_prefix(minio, prefix, f"{prefix}-moved")
    sizes = minio.list_objects(f"{prefix}-moved/chunks/")
    minio.send_request("DELETE", max(sizes, key=sizes.get))
    setting = f"--set=s3.prefix={prefix}-moved"
    assert "copy the prefix again" in cluster.run_cluster_command("restart", "mount-0", setting, check=False).stderr
    copy_prefix(minio, prefix, f"{prefix}-moved")
    cluster.run_cluster_command("restart", "mount-0", setting)
    assert (cluster.mounts[0] / "model").read_bytes() == contents


def test_known_endpoint_is_not_listed_again(start_s3_cluster, minio, prefix, proxy):
    cluster = start_s3_cluster(mounts=1)
    alias = {"s3.endpoint": minio.create_config(prefix)["s3.endpoint"]}
    cluster.restart("mount-0", config=alias, is_cold=True)
    proxy.requests.clear()
    cluster.restart("mount-0", config={"s3.endpoint": proxy.endpoint}, is_cold=True)
    assert any(request.method == "PUT" and "/locations/" in request.target for request in proxy.requests)
    assert not any("list-type" in request.target for request in proxy.requests)


@pytest.mark.parametrize("changes_endpoint", [False, True])
def test_recovery_refuses_the_prefix_from_before_a_move(start_s3_cluster, minio, prefix, changes_endpoint):
    cluster = start_s3_cluster(mounts=1)
    publish_file(cluster.mounts[0] / "model", MIB)
    cluster.kill("mount-0", signal.SIGTERM)
    copy_prefix(minio, prefix, f"{prefix}-moved")
    config = minio.create_config(f"{prefix}-moved") if changes_endpoint else {"s3.prefix": f"{prefix}-moved"}
    cluster.restart("mount-0", config=config)
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    lose_etcd_disks(cluster)
    result = restore_metadata(cluster, "--from-store", check=False)
    assert (result.returncode, "the cluster has moved" in result.stderr) == (1, True), result.stderr
    restore_metadata(cluster, "--from-store", f"--set=s3.prefix={prefix}-moved")
    assert (cluster.mounts[0] / "model").read_bytes() == contents


def test_recovery_accepts_the_prefix_after_a_move_back(start_s3_cluster, minio, prefix):
    cluster = start_s3_cluster(mounts=1)
    for source, target in [(prefix, f"{prefix}-moved"), (f"{prefix}-moved", prefix)]:
        cluster.kill("mount-0", signal.SIGTERM)
        copy_prefix(minio, source, target)
        cluster.restart("mount-0", config={"s3.prefix": target})
        contents = publish_file(cluster.mounts[0] / "model", MIB)
    lose_etcd_disks(cluster)
    restore_metadata(cluster, "--from-store")
    assert_committed(cluster, "model", contents)


def test_backup_file_in_a_former_etcd_leaves_the_cluster_alone(start_s3_cluster, tmp_path):
    cluster = start_s3_cluster(mounts=1)
    with run_second_etcd(cluster, tmp_path / "etcd") as arguments:
        restore_metadata(cluster, "--from-store", *arguments)
        restore_metadata(cluster, "--from-store", "--overwrite")
        cluster.restart("mount-0", is_cold=True)
        take_backup(cluster, tmp_path / "backup")
        contents = publish_file(cluster.mounts[0] / "model", MIB)
        result = restore_metadata(cluster, tmp_path / "backup", "--overwrite", *arguments, check=False)
        assert (result.returncode, "a later restore" in result.stderr) == (1, True), result.stdout + result.stderr
    assert_committed(cluster, "later", publish_file(cluster.mounts[0] / "later", MIB))
    assert_committed(cluster, "model", contents)
