"""A copy of an S3 prefix harms neither the original's recovery nor, if the cluster moves to it, any data."""

import signal

import pytest

from harness.etcd_recovery import run_second_etcd
from support.backups import lose_etcd_disks, restore_metadata
from support.cold_files import MIB, publish_file
from support.maintenance_support import assert_committed
from support.s3_fixtures import copy_prefix


def test_recovery_of_a_copy_leaves_the_original_recoverable(start_s3_cluster, minio, prefix, tmp_path):
    cluster = start_s3_cluster(mounts=1)
    publish_file(cluster.mounts[0] / "model", MIB)
    copy_prefix(minio, prefix, f"{prefix}-copy")
    with run_second_etcd(cluster, tmp_path / "etcd") as arguments:
        restore_metadata(cluster, "--from-store", f"--set=s3.prefix={prefix}-copy", *arguments)
    contents = publish_file(cluster.mounts[0] / "later", MIB)
    lose_etcd_disks(cluster)
    restore_metadata(cluster, "--from-store")
    assert_committed(cluster, "later", contents)


@pytest.mark.xfail(strict=False, reason="journal/bugs/move-ignores-chunks-of-snapshots-and-the-log.md")
@pytest.mark.parametrize("owner", ["snapshot", "log"])
def test_copy_that_lacks_a_chunk_of_no_head_is_refused(start_s3_cluster, minio, prefix, owner):
    cluster = start_s3_cluster(mounts=1)
    directory = cluster.mounts[0] / "run"
    directory.mkdir()
    log_keys = list(minio.list_objects(f"{prefix}/chunks/"))
    publish_file(directory / "model", MIB)
    cluster.run("snapshot", "create", directory, "first")
    (directory / "model").unlink()
    publish_file(directory / "config", 100)
    cluster.kill("mount-0", signal.SIGTERM)
    copy_prefix(minio, prefix, f"{prefix}-moved")
    sizes = minio.list_objects(f"{prefix}/chunks/")
    missing_key = max(sizes, key=sizes.get) if owner == "snapshot" else log_keys[0]
    minio.send_request("DELETE", f"{prefix}-moved{missing_key.removeprefix(prefix)}")
    result = cluster.run_cluster_command("restart", "mount-0", f"--set=s3.prefix={prefix}-moved", check=False)
    assert "copy the prefix again" in result.stderr
