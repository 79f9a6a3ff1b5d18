"""What a recovery or a rollback does to readers, saves and store space beside it, and what it needs."""

import itertools
import os
import re
import shutil
import threading
import time

import pytest

from harness.processes import wait_until
from harness.s3_proxy import S3Proxy, format_error_document
from support.backups import lose_etcd_disks, restore_metadata, take_backup
from support.cold_files import MIB, publish_file
from support.etcd_members import Etcd, decode, encode, get_data_directory, run_status
from support.file_model import TIMEOUT_SECONDS, BackgroundCall, get_errno
from support.maintenance_support import assert_committed, collect_garbage

ACCESS_DENIED = 403, format_error_document("AccessDenied")


def is_chunk_put(request):
    return request.method == "PUT" and "/chunks/" in request.target


@pytest.mark.parametrize("collector", ["gc", "maintenance"])
def test_removed_file_stays_readable_after_a_recovery(start_cluster, collector):
    config = {"maintenance.backup_interval": "0s", "maintenance.interval": "1s"}
    cluster = start_cluster(meta=1, maintenance=0, config=config | {"maintenance.collection_interval": "1s"})
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    cluster.restart("mount-0", is_cold=True)  # It would serve the chunks as a peer.
    with (cluster.mounts[1] / "model").open("rb") as file:
        (cluster.mounts[0] / "model").unlink()
        etcd = Etcd(cluster)

        def has_base_pin():
            return any(decode(key).endswith(b"/base") for key in etcd.list_keys("meta-0", b"sparsefs/pin"))

        if collector == "gc":
            for _ in range(2):
                restore_metadata(cluster, "--from-store", "--overwrite")
                wait_until(has_base_pin, "the reader's new pin")
                collect_garbage(cluster)
        else:
            restore_metadata(cluster, "--from-store", "--overwrite")
            cluster.add_node("maintenance")
            wait_until(lambda: cluster.get_metric("maintenance-0", "collection_sweep_seconds_count"), "a collection")
        assert file.read() == contents


def test_collection_deletes_the_chunks_of_a_failed_rollback(start_s3_cluster, minio, prefix, proxy):
    cluster = start_s3_cluster(mounts=1)
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    backup_id = take_backup(cluster)
    publish_file(cluster.mounts[0] / "later", MIB)
    earlier_keys = set(minio.list_objects(f"{prefix}/chunks/"))
    put_indexes = itertools.count()
    proxy.intercept = lambda request: ACCESS_DENIED if is_chunk_put(request) and next(put_indexes) else None
    assert restore_metadata(cluster, "--from-store", "--id", backup_id, "--overwrite", check=False).returncode == 1
    proxy.intercept = lambda request: None
    new_keys = set(minio.list_objects(f"{prefix}/chunks/")) - earlier_keys
    assert new_keys
    collect_garbage(cluster)
    assert new_keys.isdisjoint(minio.list_objects(f"{prefix}/chunks/"))
    assert_committed(cluster, "model", contents)


@pytest.mark.parametrize("rollback_fails", [True, False])
def test_save_waits_for_the_outcome_of_a_rollback(start_s3_cluster, proxy, rollback_fails):
    cluster = start_s3_cluster(mounts=1)
    backup_id = take_backup(cluster)
    is_sealed, may_continue = threading.Event(), threading.Event()

    def hold_first_put(request):
        if not is_chunk_put(request) or is_sealed.is_set():
            return None
        is_sealed.set()
        may_continue.wait(TIMEOUT_SECONDS)
        return ACCESS_DENIED if rollback_fails else None

    descriptor = os.open(cluster.mounts[0] / "model", os.O_WRONLY | os.O_CREAT)
    proxy.intercept = hold_first_put
    try:
        arguments = "--from-store", "--id", backup_id, "--overwrite"
        rollback = BackgroundCall(lambda: restore_metadata(cluster, *arguments, check=False))
        wait_until(is_sealed.is_set, "the first put of the rollback")
        os.write(descriptor, b"weights")
        sync = BackgroundCall(get_errno, os.fsync, descriptor)
        etcd, key = Etcd(cluster), encode(b"sparsefs-log-refusal")
        wait_until(lambda: etcd.call_until_success("meta-0", "kv/range", key=key).get("kvs"), "a refused append")
        may_continue.set()
        assert rollback.result().returncode == int(rollback_fails)
        assert bool(sync.result()) != rollback_fails
    finally:
        may_continue.set()
        get_errno(os.close, descriptor)
    if rollback_fails:
        assert_committed(cluster, "model", b"weights")


def test_rollback_ends_beside_steady_commits(start_cluster):
    """The rollback has a slow link to the bucket, so it loses each race against a writer that does not pause."""
    cluster = start_cluster(meta=1, mounts=1, maintenance=0, backend="s3")
    backup_id = take_backup(cluster)
    is_done = threading.Event()

    def save_repeatedly():
        while not is_done.is_set():
            get_errno(publish_file, cluster.mounts[0] / "model", 100)

    def delay_anchor_put(request):
        """Until the next update of the anchor, if one comes."""
        if request.method == "PUT" and request.target.partition("?")[0].endswith("/anchor"):
            anchor = cluster.minio.send_request("GET", "sparsefs/anchor")
            deadline = time.monotonic() + 0.5
            while time.monotonic() < deadline and cluster.minio.send_request("GET", "sparsefs/anchor") == anchor:
                pass

    with S3Proxy(cluster.minio) as slow_proxy:
        slow_proxy.intercept = delay_anchor_put
        saver = BackgroundCall(save_repeatedly)
        try:
            settings = f"--set=s3.endpoint={slow_proxy.endpoint}", "--set=maintenance.io_timeout=40s"
            restore_metadata(cluster, "--from-store", "--id", backup_id, "--overwrite", *settings)
        finally:
            is_done.set()
            saver.result()


def test_new_anchor_keeps_an_intact_etcd_of_a_later_generation(start_cluster):
    config = {"store.data_fragments": 1, "store.parity_fragments": 1}
    cluster = start_cluster(meta=1, stores=6, mounts=1, backend="nodes", config=config)
    wait_until(lambda: run_status(cluster)["problems"] == [], "a healthy cluster")
    restore_metadata(cluster, "--from-store", "--overwrite")
    cluster.restart("mount-0", is_cold=True)
    publish_file(cluster.mounts[0] / "model", MIB)
    members = re.findall(
        r"store-\d+", re.search(r"Anchor: on (.*?)\.", cluster.run_with_config("status", check=False).stdout)[1]
    )
    for name in ("maintenance-0", *members):
        cluster.kill(name)
    assert "restore --from-store" not in cluster.run_with_config("metadata", "recover", "--new-anchor").stdout
    assert_committed(cluster, "later", publish_file(cluster.mounts[0] / "later", MIB))
    assert (cluster.mounts[0] / "model").exists()


def test_empty_store_node_that_waits_for_etcd_founds_no_cluster(start_cluster):
    cluster = start_cluster(meta=1, mounts=1, maintenance=0, backend="nodes")
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    for name in ("meta-0", "store-2"):
        cluster.kill(name)
        shutil.rmtree(get_data_directory(cluster, name))
    start = BackgroundCall(lambda: cluster.run_cluster_command("restart", "store-2", check=False))
    wait_until((get_data_directory(cluster, "store-2") / "index").exists, "the start of the node")
    time.sleep(3)  # The length of the outage.
    cluster.restart("meta-0")
    assert start.result().returncode == 1
    restore_metadata(cluster, "--from-store")
    cluster.restart("store-2")
    assert_committed(cluster, "model", contents)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/recovery-fails-on-full-bucket.md")
def test_recovery_runs_on_a_full_bucket(start_s3_cluster, proxy):
    cluster = start_s3_cluster(mounts=1)
    publish_file(cluster.mounts[0] / "model", MIB)

    def refuse_puts_until_a_deletion(request):
        if request.method in ("DELETE", "POST"):
            proxy.intercept = lambda request: None
        return (507, format_error_document("XMinioStorageFull")) if request.method == "PUT" else None

    proxy.intercept = refuse_puts_until_a_deletion
    lose_etcd_disks(cluster)
    result = restore_metadata(cluster, "--from-store", "--set=maintenance.io_timeout=5s", check=False)
    assert result.returncode == 0, result.stderr
