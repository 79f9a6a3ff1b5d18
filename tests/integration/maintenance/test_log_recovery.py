"""No confirmed commit is lost with etcd's disks, and only a named backup rolls back."""

import errno
import itertools
import os
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import wait_until
from harness.etcd_recovery import copy_etcd_disk, run_second_etcd
from harness.s3_proxy import format_error_document
from support.backups import (
    has_contents,
    list_backups,
    list_stored_objects,
    lose_etcd_disks,
    read_recovery_record,
    restore_metadata,
    start_from_disk,
    take_backup,
)
from support.cold_files import MIB, publish_file
from support.etcd_members import Etcd, replace_disk, request_recovery, run_status
from support.file_model import get_errno
from support.format_4 import hold_format_4
from support.live_mounts import call_in_process
from support.maintenance_support import assert_committed, collect_garbage, get_maintenance_metric, run_fsck

CONFIG = {"mount.io_timeout": "5s", "maintenance.io_timeout": "20s"}


@pytest.fixture(params=["nodes", "s3"])
def backend(request):
    return request.param


@pytest.fixture
def cluster(start_cluster, backend):
    return start_cluster(meta=1, mounts=1, maintenance=0, backend=backend, config=CONFIG)


def try_publication(path):
    """Returns the contents of the first save that succeeds, which a fenced mount refuses once."""

    def save():
        try:
            return publish_file(path, MIB)
        except OSError:
            return None

    return wait_until(save, f"a save of {path}")


class Saver:
    """Saves numbered revisions of one file, by an overwrite or by a rename, and remembers the last confirmed one."""

    SIZE = 64 * 1024

    def __init__(self, path, uses_rename):
        self.path, self.uses_rename = path, uses_rename
        self.confirmed_number = self.attempted_number = 0

    def save_until(self, stop_event):
        for number in itertools.count(self.attempted_number + 1):
            if stop_event.is_set():
                return
            self.attempted_number = number
            if not get_errno(self.save_revision, number):
                self.confirmed_number = number

    def save_revision(self, number):
        target = self.path.with_suffix(f".{number}") if self.uses_rename else self.path
        descriptor = os.open(target, os.O_WRONLY | os.O_CREAT)
        try:
            os.write(descriptor, number.to_bytes(8) * (self.SIZE // 8))
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
        if self.uses_rename:
            target.replace(self.path)

    def assert_saved(self, directory):
        contents = (directory / self.path.name).read_bytes()
        assert self.confirmed_number <= int.from_bytes(contents[:8]) <= self.attempted_number
        assert contents == contents[:8] * (self.SIZE // 8)


def test_loss_of_every_etcd_disk_under_load_and_collection_loses_no_confirmed_save(start_cluster, backend):
    config = CONFIG | {"maintenance.interval": "100ms", "maintenance.collection_interval": "100ms"}
    cluster = start_cluster(
        backend=backend, config=config | {"maintenance.keep_revisions": 1, "mount.io_timeout": "2s"}
    )
    savers = [Saver(cluster.mounts[index % 2] / f"model-{index}", uses_rename=index >= 4) for index in range(8)]

    def count_deletions():
        return get_maintenance_metric(cluster, "collection_deleted_objects_total")

    for _ in range(2):  # The second round runs on the mounts and the log of the first recovery.
        stop_event = threading.Event()
        numbers, deletion_count = [saver.attempted_number for saver in savers], count_deletions()
        with ThreadPoolExecutor(len(savers)) as pool:
            futures = [pool.submit(saver.save_until, stop_event) for saver in savers]
            try:
                for saver, number in zip(savers, numbers, strict=True):
                    wait_until(lambda saver=saver, number=number: saver.confirmed_number > number + 10, "saves")
                wait_until(lambda count=deletion_count: count_deletions() > count, "a sweep")
                lose_etcd_disks(cluster)
            finally:
                stop_event.set()
        for future in futures:
            future.result()
        restore_metadata(cluster, "--from-store")
        collect_garbage(cluster)
        with cluster.open_cold_mount() as mountpoint:
            for saver in savers:
                saver.assert_saved(mountpoint)
        assert run_fsck(cluster) == []


def test_no_process_creates_a_filesystem_on_empty_disks(start_cluster, backend, tmp_path):
    cluster = start_cluster(meta=1, stores=2, mounts=1, backend=backend, config=CONFIG)
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    cluster.down()
    for name in ["meta-0", "mount-0"] if cluster.minio else ["meta-0", "mount-0", "store-0"]:
        replace_disk(cluster, name)
    cluster.restart(*(["meta-0"] if cluster.minio else ["meta-0", "store-0"]))
    # An empty prefix is to a bucket what an empty disk is to a store node.
    setting = "--set=s3.prefix=empty" if cluster.minio else "--set=mount.expected_store_node_count=1"
    arguments = [setting, "--set=meta.connect_timeout=2s", f"--set=mount.data_directory={tmp_path}/data"]
    (tmp_path / "mountpoint").mkdir()
    result = cluster.run_with_config("mount", *arguments, tmp_path / "mountpoint", check=False, timeout=20)
    assert (result.returncode, "sparsefs format" in result.stderr) == (1, True), result.stderr

    if not cluster.minio:
        cluster.restart("store-1")
    assert cluster.run_with_config("format", check=False).returncode == 1
    if not cluster.minio:
        cluster.kill("store-0")
        replace_disk(cluster, "store-0")
        cluster.run_with_config("metadata", "recover", "--new-anchor")  # One of two nodes is no majority.
    restore_metadata(cluster, "--from-store")
    cluster.up()
    assert_committed(cluster, "model", contents)


def test_format_creates_a_filesystem_once(start_cluster):
    cluster = start_cluster(meta=1, mounts=1, maintenance=0, backend="nodes")
    cluster.down()
    for node in cluster.list_nodes():
        shutil.rmtree(node["data_dir"])
    cluster.restart("meta-0", "store-0", "store-1")
    result = cluster.run_with_config("format", "--stores=3", "--set=meta.connect_timeout=1s", check=False)
    assert "only 2 of 3 store nodes" in result.stderr
    cluster.restart("store-2")
    with ThreadPoolExecutor() as pool:
        outputs = list(pool.map(lambda _: cluster.run_with_config("format", "--stores=3").stdout, range(4)))
    assert any("Created" in output for output in outputs)
    cluster.up()
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    assert "nothing was changed" in cluster.run_with_config("format").stdout
    assert_committed(cluster, "model", contents)


def test_second_recovery_has_every_commit_of_the_first_which_then_confirms_none(cluster, tmp_path):
    old_disk = copy_etcd_disk(cluster, "meta-0", tmp_path / "etcd")
    cluster.kill("meta-0")
    request_recovery(cluster, "meta-0", "--new-cluster")
    cluster.restart("meta-0")
    contents = try_publication(cluster.mounts[0] / "model")
    with run_second_etcd(cluster, old_disk, is_survivor=True) as arguments:
        assert get_errno(publish_file, cluster.mounts[0] / "late", MIB) == errno.EIO
        assert cluster.run_with_config("gc", check=False).returncode == 1
        with cluster.open_cold_mount(
            dict(argument[len("--set=") :].split("=") for argument in arguments)
        ) as mountpoint:
            assert os.listdir(mountpoint) == ["model"]
            assert has_contents(mountpoint / "model", contents)
    restore_metadata(cluster, "--from-store")
    assert_committed(cluster, "late", try_publication(cluster.mounts[0] / "late"))
    assert_committed(cluster, "model", contents)


def test_old_etcd_disk_neither_collects_nor_saves_and_recovery_brings_back_later_commits(cluster, tmp_path):
    old_disk = copy_etcd_disk(cluster, "meta-0", tmp_path / "etcd")
    Etcd(cluster).append_log_entries("meta-0", 200)  # More than the old disk gains before the first call.
    backup_contents = publish_file(cluster.mounts[0] / "model", 2 * MIB)
    backup_id = take_backup(cluster)
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    wait_until(lambda: run_status(cluster).get("is_fully_redundant", True), "the last copy of each chunk")
    objects = list_stored_objects(cluster)
    start_from_disk(cluster, old_disk)
    assert get_errno(os.stat, cluster.mounts[0] / "model") == errno.EIO
    for _ in range(3):  # Each attempt raises etcd's revision towards the upload IDs of the later commits.
        assert cluster.run_with_config("gc", check=False).returncode == 1
    assert list_stored_objects(cluster) == objects
    assert get_errno(publish_file, cluster.mounts[0] / "other", MIB) == errno.EIO
    assert [backup["id"] for backup in list_backups(cluster, "--from-store")] == [backup_id]

    restore_metadata(cluster, "--from-store")
    collect_garbage(cluster, "--keep", 1)
    wait_until(lambda: has_contents(cluster.mounts[0] / "model", contents), "the last commit on the running mount")
    assert_committed(cluster, "model", contents)
    restore_metadata(cluster, "--from-store", "--id", backup_id, "--overwrite")
    assert_committed(cluster, "model", backup_contents)


def test_etcd_disk_from_before_the_log_is_refused_and_recovered(cluster, tmp_path):
    with hold_format_4(cluster, cluster.minio) as remove_old_mount:
        early_contents = publish_file(cluster.mounts[0] / "early", MIB)
        old_disk = copy_etcd_disk(cluster, "meta-0", tmp_path / "etcd")
        remove_old_mount()
    cluster.restart("mount-0", is_cold=True)  # Raises the format version.
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    wait_until(lambda: run_status(cluster)["log"]["has_checkpoint"], "the first checkpoint")
    for name in [] if cluster.minio else ["store-0"]:
        wait_until(lambda name=name: "has_log" in read_recovery_record(cluster, name), "the node's record of the log")
    start_from_disk(cluster, old_disk)
    wait_until(lambda: "before the metadata log" in str(run_status(cluster)["problems"]), "the refusal")
    wait_until(lambda: get_errno(os.listdir, cluster.mounts[0]) == errno.EIO, "the suspension of the mount")
    restore_metadata(cluster, "--from-store", "--overwrite")
    assert_committed(cluster, "early", early_contents)
    assert_committed(cluster, "model", contents)


def test_recovery_of_a_working_cluster_needs_overwrite_and_undoes_nothing(cluster):
    take_backup(cluster)
    with (cluster.mounts[0] / "model").open("wb", buffering=0) as file:
        file.write(b"weights")
        os.fsync(file)
        (cluster.mounts[0] / "directory").mkdir()
        assert "--overwrite" in restore_metadata(cluster, "--from-store", check=False).stderr
        restore_metadata(cluster, "--from-store", "--overwrite")
        os.fsync(file)
    assert sorted(os.listdir(cluster.mounts[0])) == ["directory", "model"]
    assert_committed(cluster, "model", b"weights")


def test_rollback_stores_the_present_state_as_a_backup(cluster):
    old_contents = publish_file(cluster.mounts[0] / "model", 2 * MIB)
    backup_id = take_backup(cluster)
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    lose_etcd_disks(cluster)
    output = restore_metadata(cluster, "--from-store", "--id", backup_id).stdout
    collect_garbage(cluster, "--keep", 1)
    lose_etcd_disks(cluster)
    restore_metadata(cluster, "--from-store")
    assert_committed(cluster, "model", old_contents)
    preserved, _ = list_backups(cluster)
    assert (preserved["kind"], str(preserved["id"]) in output) == ("preserved", True)
    restore_metadata(cluster, "--from-store", "--id", preserved["id"], "--overwrite")
    assert_committed(cluster, "model", contents)


@pytest.mark.parametrize("has_rollback", [False, True])
def test_idle_fsync_asks_the_store_while_etcd_is_silent(cluster, has_rollback):
    command = [cluster.binary, "metadata", "restore", "--config", cluster.config_path, "--from-store", "--overwrite"]
    command += ["--id", str(take_backup(cluster))] if has_rollback else []
    call_in_process(os.getpid)  # Starts the pool now: its first process would flush the file on the paused mount.
    with (cluster.mounts[0] / "model").open("wb", buffering=0) as file:
        file.write(b"weights")
        os.fsync(file)
        cluster.pause("mount-0")
        try:
            call_in_process(subprocess.check_call, command)
            cluster.kill("meta-0")
        finally:
            cluster.resume("mount-0")
        assert get_errno(os.fsync, file) == (errno.EIO if has_rollback else 0)
        for name in [] if cluster.minio else ["store-0", "store-1"]:
            cluster.kill(name)
        if cluster.minio:
            cluster.minio.kill()
        assert get_errno(os.fsync, file) == errno.EIO


def test_rename_fails_for_a_closed_file_whose_commit_a_rollback_has_undone(cluster):
    path, temporary_path = (cluster.mounts[0] / name for name in ("model", "temporary"))
    path.write_bytes(b"old")
    with temporary_path.open("wb", buffering=0) as file:
        file.write(b"new")
        backup_id = take_backup(cluster)
        os.fsync(file)
    restore_metadata(cluster, "--from-store", "--id", backup_id, "--overwrite")
    assert get_errno(temporary_path.replace, path) == errno.EIO
    assert_committed(cluster, "model", b"old")
    temporary_path.write_bytes(b"again")
    temporary_path.replace(path)
    assert_committed(cluster, "model", b"again")


def write_unlisted_backup(cluster, path):
    """Returns the contents of the file `model`, and of the file `snapshot-only`, which only this backup references."""
    directory = cluster.mounts[0]
    contents = publish_file(directory / "model", 5 * MIB), publish_file(directory / "snapshot-only", MIB)
    cluster.run("snapshot", "create", directory, "saved")
    (directory / "snapshot-only").unlink()
    cluster.run_with_config("metadata", "delete-backup", take_backup(cluster, path))
    cluster.run("snapshot", "delete", directory, "saved")
    (directory / "model").unlink()
    cluster.restart("mount-0", is_cold=True)  # Releases the pins.
    return contents


@pytest.mark.parametrize("is_etcd_lost", [False, True])
def test_deletion_that_is_delayed_past_a_rollback_deletes_nothing(start_s3_cluster, proxy, tmp_path, is_etcd_lost):
    cluster = start_s3_cluster(mounts=1)
    contents, snapshot_contents = write_unlisted_backup(cluster, tmp_path / "backup")

    def is_deletion(request):
        return request.method == "POST" and b"/chunks/" in request.body

    proxy.intercept = lambda request: (403, format_error_document("AccessDenied")) if is_deletion(request) else None
    cluster.run_with_config("gc", check=False)
    deletions = list(filter(is_deletion, proxy.requests))
    assert deletions
    if is_etcd_lost:
        lose_etcd_disks(cluster)
    restore_metadata(cluster, tmp_path / "backup", "--overwrite", timeout=60)
    cluster.run_with_config("metadata", "claim-bucket")
    for deletion in deletions:
        proxy.forward_request(deletion)
    proxy.intercept = lambda request: None
    collect_garbage(cluster)
    assert run_fsck(cluster) == []
    assert_committed(cluster, "model", contents)
    assert_committed(cluster, ".sparsefs/snapshots/saved/snapshot-only", snapshot_contents)


def test_rollback_to_an_unlisted_backup_names_the_files_that_are_gone(cluster, tmp_path):
    contents = publish_file(cluster.mounts[0] / "kept", 8 * MIB)
    write_unlisted_backup(cluster, tmp_path / "backup")
    collect_garbage(cluster)
    output = restore_metadata(cluster, tmp_path / "backup", "--overwrite").stdout
    assert ("/model" in output, "/kept" in output) == (True, False)
    assert_committed(cluster, "kept", contents)
    assert get_errno((cluster.mounts[0] / "model").read_bytes) == errno.EIO


def test_backup_file_in_a_second_etcd_leaves_the_cluster_alone(cluster, tmp_path):
    take_backup(cluster, tmp_path / "backup")
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    with run_second_etcd(cluster, tmp_path / "etcd") as arguments:
        assert "copy for reading" in restore_metadata(cluster, tmp_path / "backup", *arguments).stdout
        cluster.run_with_config("fsck", *arguments)
        assert cluster.run_with_config("gc", *arguments, check=False).returncode == 1
        assert_committed(cluster, "later", publish_file(cluster.mounts[0] / "later", MIB))
    assert_committed(cluster, "model", contents)


@pytest.mark.parametrize("is_etcd_lost", [False, True])
def test_new_anchor_ends_the_outage_after_the_loss_of_its_majority(start_cluster, is_etcd_lost):
    cluster = start_cluster(meta=1, stores=4, mounts=1, backend="nodes", config=CONFIG)
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    wait_until(lambda: run_status(cluster)["problems"] == [], "the last copy of each chunk")
    assert "is intact" in cluster.run_with_config("metadata", "recover", "--new-anchor", check=False).stderr
    for name in ("maintenance-0", "store-0", "store-1"):  # Maintenance would move the anchor to the other half.
        cluster.kill(name)
    assert get_errno(publish_file, cluster.mounts[0] / "late", MIB) == errno.EIO
    if is_etcd_lost:
        lose_etcd_disks(cluster)
    output = cluster.run_with_config("metadata", "recover", "--new-anchor").stdout
    assert ("restore --from-store" in output) == is_etcd_lost
    if is_etcd_lost:
        restore_metadata(cluster, "--from-store")
    cluster.restart("maintenance-0")
    late_contents = try_publication(cluster.mounts[0] / "late")
    lose_etcd_disks(cluster)
    restore_metadata(cluster, "--from-store")
    assert_committed(cluster, "model", contents)
    assert_committed(cluster, "late", late_contents)
