"""The updates that free a store which is too full for the metadata log."""

import errno
import os

import pytest

from harness.s3_proxy import format_error_document
from support.backups import lose_etcd_disks, restore_metadata
from support.file_model import get_errno


def refuse_puts_as_full(request):
    return (507, format_error_document("XMinioStorageFull")) if request.method == "PUT" else None


def test_removal_of_keep_for_frees_a_full_store(start_s3_cluster, minio, prefix, proxy):
    cluster = start_s3_cluster(mounts=1)
    directory = cluster.mounts[0] / "run"
    (directory / "shards").mkdir(parents=True)
    cluster.run("policy", "set", directory, "keep_for=1h")
    (directory / "shards/model").write_bytes(os.urandom(4096))
    first_keys = set(minio.list_objects(f"{prefix}/chunks/"))
    (directory / "shards/model").write_bytes(os.urandom(4096))
    proxy.intercept = refuse_puts_as_full
    try:
        cluster.run("policy", "set", directory, "keep_for=inherit")
        cluster.run_with_config("retention", "--keep", 1)
        cluster.run_with_config("gc", "--keep", 1)
    finally:
        proxy.intercept = lambda request: None
    assert first_keys - set(minio.list_objects(f"{prefix}/chunks/"))


@pytest.mark.xfail(strict=False, reason="journal/bugs/handover-forgets-unconfirmed-removal.md")
def test_undone_removal_fails_the_next_update_after_a_handover(start_s3_cluster, proxy):
    cluster = start_s3_cluster(mounts=1)
    directory = cluster.mounts[0]
    (directory / "model").write_bytes(b"step 1")
    proxy.intercept = refuse_puts_as_full
    (directory / "model").unlink()
    cluster.restart("mount-0")
    lose_etcd_disks(cluster)
    proxy.intercept = lambda request: None
    restore_metadata(cluster, "--from-store")
    assert os.listdir(directory) == ["model"]
    assert get_errno((directory / "next").mkdir) == errno.EIO
