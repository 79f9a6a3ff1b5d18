"""An update that has returned is in the metadata log, and `status` fails while no log service works."""

import contextlib
import errno
import os
import signal
import sqlite3
import stat
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.processes import wait_until
from harness.s3_proxy import format_error_document
from support.backups import lose_etcd_disks, restore_metadata
from support.etcd_members import list_log_services, run_status
from support.file_model import get_errno
from support.live_mounts import call_in_process
from support.s3_fixtures import is_anchor_put

SYSTEMD_DIRECTORY = Path(__file__).parents[3] / "packaging/systemd"


def stop_background_appends(cluster):
    """The log service would append each record within a second, whether or not anybody waits."""
    cluster.send_signal("meta-0", signal.SIGSTOP)


def recover_from_lost_etcd(cluster):
    lose_etcd_disks(cluster)
    restore_metadata(cluster, "--from-store")


def describe_directory(directory):
    return {
        path.name: (path.lstat().st_mode, path.lstat().st_nlink, os.listxattr(path, follow_symlinks=False))
        for path in directory.iterdir()
    }


UPDATES = {
    "mkdir": lambda directory: (directory / "new").mkdir(),
    "create": lambda directory: os.close(os.open(directory / "_SUCCESS", os.O_WRONLY | os.O_CREAT)),
    "symlink": lambda directory: (directory / "latest").symlink_to("model"),
    "chmod": lambda directory: (directory / "model").chmod(0o600),
    "setxattr": lambda directory: os.setxattr(directory / "model", "user.step", b"2"),
    "unlink": lambda directory: (directory / "model").unlink(),
    "rmdir": lambda directory: (directory / "empty").rmdir(),
}


@pytest.mark.parametrize("update", UPDATES)
def test_last_update_survives_the_loss_of_etcd(start_cluster, update):
    cluster = start_cluster(meta=1, mounts=1, maintenance=0)
    directory = cluster.mounts[0]
    (directory / "empty").mkdir()
    (directory / "model").write_bytes(b"step 1")
    os.link(directory / "model", directory / "model.previous")
    stop_background_appends(cluster)
    UPDATES[update](directory)
    expected = describe_directory(directory)
    recover_from_lost_etcd(cluster)
    with cluster.open_cold_mount() as cold_mount:
        assert describe_directory(cold_mount) == expected


def run_statement(path, statement):
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
        return connection.execute(statement).fetchall()


def test_sqlite_transaction_survives_the_loss_of_etcd(start_cluster):
    """SQLite commits by the removal of its journal."""
    cluster = start_cluster(meta=1, mounts=1, maintenance=0)
    run_statement(cluster.mounts[0] / "ledger.db", "create table payments (id)")
    stop_background_appends(cluster)
    run_statement(cluster.mounts[0] / "ledger.db", "insert into payments values (1)")
    recover_from_lost_etcd(cluster)
    with cluster.open_cold_mount() as cold_mount:
        assert run_statement(cold_mount / "ledger.db", "select id from payments") == [(1,)]


def test_fsync_of_an_empty_file_confirms_a_creation_that_still_waits_on_another_host(start_s3_cluster, proxy):
    cluster = start_s3_cluster()
    (cluster.mounts[0] / "first").mkdir()
    stop_background_appends(cluster)
    proxy.intercept = lambda request: (503, b"") if is_anchor_put(request) else None
    with ThreadPoolExecutor() as pool:
        pool.submit(call_in_process, get_errno, os.mknod, cluster.mounts[0] / "_SUCCESS", stat.S_IFREG | 0o644)
        wait_until((cluster.mounts[1] / "_SUCCESS").exists, "the creation in etcd")
        cluster.kill("mount-0")
    proxy.intercept = lambda request: None
    with (cluster.mounts[1] / "_SUCCESS").open("ab") as file:
        os.fsync(file.fileno())
    recover_from_lost_etcd(cluster)
    with cluster.open_cold_mount() as cold_mount:
        assert (cold_mount / "_SUCCESS").exists()


def test_creation_outlasts_a_brief_denial(start_s3_cluster, proxy):
    cluster = start_s3_cluster(mounts=1)
    stop_background_appends(cluster)
    replies = iter([(403, format_error_document("AccessDenied"))] * 3)
    proxy.intercept = lambda request: next(replies, None) if is_anchor_put(request) else None
    (cluster.mounts[0] / "directory").mkdir()
    assert next(replies, None) is None


def refuse_puts_as_full(request):
    if request.method == "PUT":
        return 507, format_error_document("XMinioStorageFull")


def test_removal_in_a_full_store_succeeds_and_its_loss_fails_the_next_update(start_s3_cluster, proxy):
    cluster = start_s3_cluster(mounts=1)
    directory = cluster.mounts[0]
    (directory / "model").write_bytes(b"step 1")
    os.link(directory / "model", directory / "model.previous")
    proxy.intercept = refuse_puts_as_full
    (directory / "model").unlink()
    lose_etcd_disks(cluster)
    proxy.intercept = lambda request: None
    restore_metadata(cluster, "--from-store")
    assert get_errno((directory / "next").mkdir) == errno.EIO
    assert sorted(os.listdir(directory)) == ["model", "model.previous"]
    (directory / "next").mkdir()


def test_status_fails_while_no_log_service_can_append(start_s3_cluster, proxy):
    cluster = start_s3_cluster(mounts=1)
    cluster.add_node("maintenance")
    wait_until(lambda: run_status(cluster)["healthy"], "a healthy status")
    proxy.intercept = lambda request: (400, format_error_document("Refused")) if is_anchor_put(request) else None
    assert any("no log service works" in problem for problem in run_status(cluster)["problems"])
    proxy.intercept = lambda request: None
    wait_until(lambda: run_status(cluster)["healthy"], "a healthy status")


def test_primary_log_service_that_cannot_reach_the_store_gives_up_its_position(start_cluster, minio, prefix, proxy):
    cluster = start_cluster(stores=0, mounts=1, maintenance=0, config=minio.create_config(prefix))
    cluster.restart("meta-1", config={"s3.endpoint": proxy.endpoint})

    def is_primary():
        names = list_log_services(cluster)
        if "meta-1" in names[1:]:
            cluster.restart(names[0])
        return names[:1] == ["meta-1"]

    wait_until(is_primary, "meta-1 as the primary")
    proxy.intercept = lambda request: (503, b"")
    wait_until(lambda: "meta-1" not in list_log_services(cluster), "another primary", timeout=60)


@pytest.mark.parametrize("role", ["meta", "maintenance", "mount"])
def test_unit_of_each_client_of_a_bucket_reads_the_credentials(role):
    (unit,) = SYSTEMD_DIRECTORY.glob(f"sparsefs-{role}*.service")
    assert "EnvironmentFile=-/etc/sparsefs/environment" in unit.read_text().splitlines()
