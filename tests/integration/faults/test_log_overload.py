"""Waiting for the metadata log makes no work, and ends in no false error."""

import errno
import os
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.minio_server import MinioServer
from harness.processes import wait_until
from harness.s3_proxy import format_error_document
from support.backups import lose_etcd_disks, restore_metadata
from support.cold_files import publish_file
from support.etcd_members import Etcd, encode, run_status
from support.file_model import get_errno
from support.maintenance_support import assert_committed, replace_disks
from support.s3_fixtures import is_anchor_put

QUOTA = 4 * 2**20


def refuse_anchor_put(request):
    return (503, b"") if is_anchor_put(request) else None


def test_hosts_without_a_log_service_take_turns_at_a_slow_anchor(start_s3_cluster, proxy):
    cluster = start_s3_cluster(mounts=10)
    for index, mount in enumerate(cluster.mounts):
        (mount / f"{index}.tmp").write_bytes(b"shard")
    cluster.send_signal("meta-0", signal.SIGSTOP)
    proposals, has_repetition = set(), threading.Event()

    def delay_until_a_writer_repeats_its_put(request):
        if is_anchor_put(request) and not has_repetition.is_set():
            if request.body in proposals:
                has_repetition.set()
            proposals.add(request.body)
            has_repetition.wait(60)

    proxy.intercept = delay_until_a_writer_repeats_its_put
    with ThreadPoolExecutor(len(cluster.mounts)) as pool:
        paths = [mount / f"{index}.tmp" for index, mount in enumerate(cluster.mounts)]
        list(pool.map(lambda path: path.rename(path.with_suffix("")), paths))
    assert len(proposals) <= 5
    lose_etcd_disks(cluster)
    restore_metadata(cluster, "--from-store")
    with cluster.open_cold_mount() as cold_mount:
        assert sorted(os.listdir(cold_mount)) == [str(index) for index in range(10)]


def test_paused_host_succeeds_after_a_checkpoint_has_replaced_its_record(start_s3_cluster, proxy):
    cluster = start_s3_cluster()
    paused_mount, other_mount = cluster.mounts
    (paused_mount / "model.tmp").write_bytes(b"weights")
    old_upload_ids = set(run_status(cluster)["log"]["upload_ids"])
    proxy.intercept = refuse_anchor_put
    with subprocess.Popen(["mv", paused_mount / "model.tmp", paused_mount / "model"]) as rename:
        try:
            wait_until((other_mount / "model").exists, "the rename in etcd")
            cluster.pause("mount-0")
            cluster.kill("meta-0")
            proxy.intercept = lambda request: None
            cluster.restart("meta-0")
            for _ in range(300):
                os.setxattr(other_mount, "user.filler", os.urandom(4000))
            wait_until(lambda: not old_upload_ids & set(run_status(cluster)["log"]["upload_ids"]), "a checkpoint", 60)
            cluster.restart("meta-0")  # The service remembers what it has appended.
        finally:
            proxy.intercept = lambda request: None
            cluster.resume("mount-0")
    assert rename.returncode == 0


def test_waiting_hosts_replace_an_erased_anchor_once_and_keep_its_checkpoint(start_cluster):
    cluster = start_cluster(meta=1, mounts=3, backend="nodes")
    contents = publish_file(cluster.mounts[0] / "before", 4096)
    upload_ids = wait_until(lambda: (status := run_status(cluster))["healthy"] and status)["log"]["upload_ids"]
    replace_disks(cluster, "store-0", "store-1")
    with ThreadPoolExecutor() as pool:
        list(pool.map(os.mkdir, [mount / f"after-{index}" for index, mount in enumerate(cluster.mounts)]))
    assert wait_until(lambda: run_status(cluster).get("log", {}).get("upload_ids")) == upload_ids
    lose_etcd_disks(cluster)
    restore_metadata(cluster, "--from-store")
    assert_committed(cluster, "before", contents)
    with cluster.open_cold_mount() as cold_mount:
        assert sorted(os.listdir(cold_mount)) == ["after-0", "after-1", "after-2", "before"]


def test_etcd_that_is_full_of_records_recovers_when_the_store_does(start_s3_cluster, proxy):
    cluster = start_s3_cluster({"meta_node.quota": QUOTA}, mounts=1)
    etcd, directory = Etcd(cluster), cluster.mounts[0]
    cluster.restart("mount-0", config={"mount.io_timeout": "3s"})
    full_reply = 507, format_error_document("XMinioStorageFull")
    proxy.intercept = lambda request: full_reply if request.method == "PUT" else None

    def is_full_of_records():
        """Each call leaves a record, although it fails."""
        error_number = get_errno(os.setxattr, directory, "user.filler", os.urandom(4000))
        return error_number == errno.ENOSPC and int(etcd.get_status("meta-0")["dbSizeInUse"]) > 0.9 * QUOTA

    wait_until(is_full_of_records, "a full database", timeout=300, interval=0)
    proxy.intercept = lambda request: None
    wait_until(lambda: get_errno((directory / "model").write_bytes, b"weights") == 0, "a save", timeout=60)


def test_full_etcd_gives_enospc_for_a_creation_and_allows_a_removal(start_members):
    cluster, etcd = start_members(meta=1, mounts=1, quota=QUOTA)
    (cluster.mounts[0] / "model").write_bytes(b"weights")
    for index in range(24):
        etcd.call_until_success("meta-0", "kv/put", key=encode(b"filler/%d" % index), value=encode(os.urandom(2**18)))
    cluster.send_signal("meta-0", signal.SIGSTOP)  # The supervisor would restart etcd to defragment it.
    etcd.call_until_success("meta-0", "kv/put", key=encode(b"sparsefs-epoch-full"))
    assert get_errno((cluster.mounts[0] / "directory").mkdir) == errno.ENOSPC
    (cluster.mounts[0] / "model").unlink()
    assert os.listdir(cluster.mounts[0]) == []


def test_status_suggests_no_new_anchor_for_nodes_that_are_slow(start_cluster):
    cluster = start_cluster(meta=1, mounts=1, maintenance=0, backend="nodes")
    for name in ("store-0", "store-1"):
        cluster.pause(name)
    problems = run_status(cluster)["problems"]
    assert any("the anchor needs" in problem for problem in problems)
    assert not any("--new-anchor" in problem for problem in problems)


def test_old_versions_of_the_anchor_are_deleted_from_a_bucket_with_versioning(start_cluster):
    with MinioServer() as minio:
        body = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
        minio.send_request("PUT", "", body, {"versioning": ""})
        cluster = start_cluster(stores=0, meta=1, mounts=1, maintenance=0, config=minio.create_config())
        for index in range(100):
            (cluster.mounts[0] / "model").write_bytes(b"%d" % index)

        def count_versions():
            listing = minio.send_request("GET", "", query={"versions": "", "prefix": "sparsefs/anchor"})
            return listing.count(b"<Key>sparsefs/anchor</Key>")

        wait_until(lambda: count_versions() < 50, "the deletion of old versions")
        lose_etcd_disks(cluster)
        restore_metadata(cluster, "--from-store")
        assert_committed(cluster, "model", b"99")


@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired, reason="the kernel holds the directory's lock")
def test_directory_can_be_listed_while_a_rename_in_it_waits_for_the_log(start_s3_cluster, proxy):
    cluster = start_s3_cluster()
    directory = cluster.mounts[0]
    (directory / "old").write_bytes(b"weights")
    proxy.intercept = refuse_anchor_put
    processes = [subprocess.Popen(["mv", directory / "old", directory / "new"])]
    try:
        wait_until((cluster.mounts[1] / "new").exists, "the rename in etcd")
        processes.append(subprocess.Popen(["ls", directory], stdout=subprocess.DEVNULL))
        assert processes[-1].wait(timeout=5) == 0
    finally:
        proxy.intercept = lambda request: None
        for process in processes:
            process.wait()
