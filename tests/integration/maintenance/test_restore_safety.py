"""A recovery deletes nothing, and reports nothing absent, on the word of an outdated list or another generation."""

import errno
import json
import os
import re
import signal
import subprocess
import sys
import threading
import time

import pytest

from harness.cluster import wait_until
from harness.etcd_recovery import run_second_etcd
from harness.s3_proxy import format_error_document
from support.backups import list_backups, lose_etcd_disks, read_recovery_record, restore_metadata, take_backup
from support.cold_files import MIB, publish_file
from support.etcd_members import (
    Etcd,
    copy_disk,
    decode,
    encode,
    get_data_directory,
    replace_disk,
    request_recovery,
)
from support.file_model import BackgroundCall, expect_errno
from support.maintenance_support import assert_committed, run_fsck
from support.s3_fixtures import copy_prefix

EPOCH_KEY = encode(b"sparsefs-epoch")
STORE_NODES = ["store-0", "store-1", "store-2"]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(meta=1, mounts=1, maintenance=0, backend="nodes", config={"mount.io_timeout": "20s"})


def read_generation(cluster):
    (key,) = Etcd(cluster).call_until_success("meta-0", "kv/range", key=EPOCH_KEY)["kvs"]
    return json.loads(decode(key["value"]).splitlines()[-1])


def test_generation_after_two_rollbacks_and_a_loss_is_the_highest(cluster):
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    backup_id = take_backup(cluster)
    for _ in range(2):
        restore_metadata(cluster, "--from-store", "--id", backup_id, "--overwrite")
    assert (cluster.mounts[0] / "model").read_bytes() == contents
    previous_offset = read_generation(cluster)["sequence_offset"]
    lose_etcd_disks(cluster)
    restore_metadata(cluster, "--from-store", "--id", backup_id)
    assert read_generation(cluster)["sequence_offset"] > previous_offset
    assert (cluster.mounts[0] / "model").read_bytes() == contents
    assert_committed(cluster, "model", contents)  # mount-0 has its own upload in memory.


@pytest.mark.format_4
def test_second_etcd_with_overlapping_sequences_deletes_nothing(cluster, tmp_path):
    """The sequences of a busy cluster reach those of an idle copy that was restored a little later."""
    take_backup(cluster, tmp_path / "backup")
    restore_metadata(cluster, tmp_path / "backup", "--overwrite")
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    model_sequence = cluster.get_log(cluster.mounts[0] / "model")[0]["sequence"]
    Etcd(cluster).append_log_entries("meta-0", 300)
    with run_second_etcd(cluster, tmp_path / "etcd") as arguments:
        restore_metadata(cluster, tmp_path / "backup", *arguments)
        second_etcd = Etcd(cluster)
        (second_etcd.addresses["meta-0"],) = json.loads(arguments[0].partition("endpoints=")[2])
        (key,) = second_etcd.call_until_success("meta-0", "kv/range", key=EPOCH_KEY)["kvs"]
        generation = json.loads(decode(key["value"]).splitlines()[-1]) | {"sequence_offset": model_sequence}
        second_etcd.call_until_success("meta-0", "kv/put", key=EPOCH_KEY, value=encode(json.dumps(generation).encode()))
        second_etcd.call_until_success("meta-0", "kv/deleterange", key=encode(b"sparsefs/store/backup-import"))
        result = cluster.run_with_config("gc", *arguments, check=False)
    assert_committed(cluster, "model", contents)
    assert (result.returncode, "another etcd cluster" in result.stderr) == (1, True), result.stderr


def test_store_nodes_start_during_an_unfinished_restore(cluster):
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    for index in range(400):
        os.mknod(cluster.mounts[0] / f"file-{index}")
    arguments = ["--from-store", "--id", str(take_backup(cluster)), "--overwrite"]
    command = [cluster.binary, "metadata", "restore", "--config", cluster.config_path, *arguments]
    etcd = Etcd(cluster)

    def is_restoring():
        (key,) = etcd.call_until_success("meta-0", "kv/range", key=EPOCH_KEY)["kvs"]
        return b'"is_restoring":true' in decode(key["value"])

    def interrupt_restore():
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            while process.poll() is None and not is_restoring():
                process.send_signal(signal.SIGCONT)
                time.sleep(0.001)
                process.send_signal(signal.SIGSTOP)
            process.kill()
        return is_restoring()

    wait_until(interrupt_restore, "an interrupted restore")
    for name in cluster.get_running_pids():
        cluster.kill(name)
    cluster.restart("meta-0")
    cluster.restart(*STORE_NODES)
    restore_metadata(cluster, *arguments)
    cluster.restart("mount-0")
    assert_committed(cluster, "model", contents)


def test_new_cluster_from_a_lagging_member_keeps_the_added_store_nodes(cluster, tmp_path):
    old_disk = copy_disk(cluster, "meta-0", tmp_path / "etcd")
    names = STORE_NODES + [cluster.add_node("store")["name"] for _ in range(2)]
    wait_until(lambda: names[-1] in read_recovery_record(cluster, names[-1]), "the node's copy of the placement map")
    cluster.kill("meta-0")
    replace_disk(cluster, "meta-0", old_disk)
    request_recovery(cluster, "meta-0", "--new-cluster")
    cluster.restart("meta-0")

    def lists_every_node():
        output = cluster.run_with_config("nodes", "list", check=False).stdout
        return all(name in output for name in names)

    wait_until(lists_every_node, "the placement map with the added nodes")
    take_backup(cluster)
    assert_committed(cluster, "model", publish_file(cluster.mounts[0] / "model", 32 * MIB))
    assert run_fsck(cluster) == []


def test_restore_ignores_a_corrupt_recovery_record(cluster):
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    wait_until(lambda: all("has_log" in read_recovery_record(cluster, name) for name in STORE_NODES))
    cluster.down()
    record = json.loads(read_recovery_record(cluster, "store-0"))
    record["sequence"] ^= 1 << 40  # The record with the highest sequence is used.
    record["backups"] = {}
    (get_data_directory(cluster, "store-0") / "recovery.json").write_text(json.dumps(record))
    lose_etcd_disks(cluster)
    cluster.restart("store-1", "store-2")
    cluster.run_cluster_command("restart", "store-0", check=False)
    restore_metadata(cluster, "--from-store")
    cluster.up()
    assert_committed(cluster, "model", contents)


def test_restore_uses_the_only_recovery_record_despite_a_checksum_mismatch(start_cluster):
    cluster = start_cluster(stores=1, mounts=1, meta=1, backend="nodes")
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    wait_until(lambda: "has_log" in read_recovery_record(cluster, "store-0"))
    cluster.down()
    record = json.loads(read_recovery_record(cluster, "store-0"))
    record["sequence"] ^= 1
    (get_data_directory(cluster, "store-0") / "recovery.json").write_text(json.dumps(record))
    lose_etcd_disks(cluster)
    cluster.restart("store-0")
    restore_metadata(cluster, "--from-store")
    cluster.up()
    assert_committed(cluster, "model", contents)


def test_host_with_the_prefix_from_before_a_move_commits_nothing(start_s3_cluster, minio, prefix):
    cluster = start_s3_cluster()
    publish_file(cluster.mounts[0] / "model", MIB)
    for name in ("mount-0", "mount-1"):
        cluster.kill(name, signal.SIGTERM)
    copy_prefix(minio, prefix, f"{prefix}-moved")
    cluster.restart("mount-1", config={"s3.prefix": f"{prefix}-moved"})
    assert cluster.run_cluster_command("restart", "mount-0", check=False).returncode == 1


def test_host_that_runs_through_a_move_commits_nothing(start_s3_cluster, minio, prefix):
    cluster = start_s3_cluster({"mount.io_timeout": "5s"})
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    copy_prefix(minio, prefix, f"{prefix}-moved")
    cluster.restart("mount-1", config={"s3.prefix": f"{prefix}-moved"}, is_cold=True)
    with expect_errno(errno.EIO), (cluster.mounts[0] / "model").open("r+b", buffering=0) as file:
        file.write(b"edit")
    assert (cluster.mounts[1] / "model").read_bytes() == contents
    assert "the cluster has moved" in cluster.read_node_log("mount-0")


def test_copy_that_lacks_the_last_commit_is_refused_until_it_is_claimed(start_s3_cluster, minio, prefix):
    cluster = start_s3_cluster()
    cluster.kill("mount-1", signal.SIGTERM)
    copy_prefix(minio, prefix, f"{prefix}-moved")
    publish_file(cluster.mounts[0] / "model", MIB)
    setting = f"--set=s3.prefix={prefix}-moved"
    result = cluster.run_cluster_command("restart", "mount-1", setting, check=False)
    assert (result.returncode, "copy the prefix again" in result.stderr) == (1, True), result.stderr
    publish_file(cluster.mounts[0] / "model", MIB)
    cluster.run_with_config("metadata", "claim-bucket", setting)
    cluster.run_cluster_command("restart", "mount-1", setting)


@pytest.mark.parametrize("event", ["move back", "upgrade"])
def test_former_prefix_that_lacks_the_last_commit_is_refused(start_s3_cluster, minio, prefix, event):
    cluster = start_s3_cluster()
    cluster.kill("mount-0", signal.SIGTERM)
    copy_prefix(minio, prefix, f"{prefix}-moved")
    cluster.restart("mount-1", config={"s3.prefix": f"{prefix}-moved"}, is_cold=True)
    if event == "move back":
        copy_prefix(minio, f"{prefix}-moved", prefix)
    else:
        Etcd(cluster).call_until_success("meta-0", "kv/deleterange", key=encode(b"sparsefs/store/s3/location"))
    publish_file(cluster.mounts[1] / "model", MIB)
    assert "is an outdated copy" in cluster.run_cluster_command("restart", "mount-0", check=False).stderr
    publish_file(cluster.mounts[1] / "later", MIB)


def test_restore_of_a_backup_from_before_a_move_keeps_the_new_prefix(start_s3_cluster, minio, prefix):
    cluster = start_s3_cluster(mounts=1)
    take_backup(cluster)
    cluster.kill("mount-0", signal.SIGTERM)
    copy_prefix(minio, prefix, f"{prefix}-moved")
    lose_etcd_disks(cluster)
    restore_metadata(cluster, "--from-store", f"--set=s3.prefix={prefix}-moved")
    assert "is an outdated copy" in cluster.run_cluster_command("restart", "mount-0", check=False).stderr


def test_mount_with_another_endpoint_starts_on_a_full_bucket(start_s3_cluster, proxy):
    cluster = start_s3_cluster(mounts=1)
    refusal = 507, format_error_document("XMinioStorageFull")
    proxy.intercept = lambda request: refusal if request.method == "PUT" else None
    cluster.restart("mount-0", config={"s3.endpoint": f"{proxy.endpoint}/"}, is_cold=True)
    proxy.intercept = lambda request: None
    publish_file(cluster.mounts[0] / "model", MIB)
    assert "the cluster now uses" in cluster.read_node_log("mount-0")


def test_hosts_share_a_bucket_through_two_endpoints(start_s3_cluster, minio, prefix):
    cluster = start_s3_cluster()
    publish_file(cluster.mounts[0] / "model", MIB)
    cluster.restart("mount-1", config={"s3.endpoint": minio.create_config(prefix)["s3.endpoint"]}, is_cold=True)
    for writer, reader in (cluster.mounts, reversed(cluster.mounts)):
        contents = publish_file(writer / "model", MIB)
        assert (reader / "model").read_bytes() == contents
        cluster.restart("mount-0", is_cold=True)


def test_backup_through_a_repointed_symlink_keeps_that_of_the_other_file(cluster, tmp_path):
    backup_ids = []
    for day in ("monday", "tuesday", "tuesday"):
        (tmp_path / day).mkdir(exist_ok=True)
        (tmp_path / "current").unlink(missing_ok=True)
        (tmp_path / "current").symlink_to(day)
        backup_ids.append(take_backup(cluster, tmp_path / "current/metadata"))
    assert [backup["id"] for backup in list_backups(cluster)] == [backup_ids[2], backup_ids[0]]


def test_full_store_keeps_drafts_while_a_killed_backup_retains_garbage(start_cluster):
    config = {"store.parity_fragments": 0, "store_node.capacity": "64MiB", "maintenance.backup_interval": "1h"}
    cluster = start_cluster(meta=1, stores=1, mounts=1, backend="nodes", config=config)
    directory = cluster.mounts[0]
    publish_file(directory / "model", MIB)
    writer = "import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY), b'edit'); os.kill(os.getpid(), 9)"
    subprocess.run([sys.executable, "-c", writer, directory / "model"], check=False)
    wait_until(lambda: len(cluster.get_log(directory / "model")) == 2, "the draft")
    publish_file(directory / "step-1", 40 * MIB)
    wait_until(lambda: list_backups(cluster), "the automatic backup")
    cluster.run_cluster_command("fault", "--stall-puts")
    with subprocess.Popen([cluster.binary, "metadata", "backup", "--config", cluster.config_path]) as backup:
        wait_until(lambda: cluster.count_injected_faults("stall"), "the put of the backup's image")
        backup.kill()
    cluster.set_faults()
    (directory / "step-1").unlink()
    publish_file(directory / "step-2", 40 * MIB)
    assert [entry["was_head"] for entry in cluster.get_log(directory / "model")] == [False, True]


def test_second_etcd_finds_chunks_that_moved_after_the_backup(start_cluster, tmp_path):
    config = {"store.data_fragments": 1, "store.parity_fragments": 0, "maintenance.interval": "200ms"}
    cluster = start_cluster(meta=1, stores=1, mounts=1, backend="nodes", config=config | {"mount.chunk_size": "64KiB"})
    publish_file(cluster.mounts[0] / "model", 4 * MIB)
    take_backup(cluster, tmp_path / "backup")

    def move_chunks_to_new_node(drained_name):
        cluster.add_node("store")
        cluster.run_with_config("nodes", "drain", drained_name)
        wait_until(lambda: not cluster.run_with_config("nodes", "remove", drained_name, check=False).returncode)

    move_chunks_to_new_node("store-0")
    with run_second_etcd(cluster, tmp_path / "etcd") as arguments:
        restore_metadata(cluster, tmp_path / "backup", *arguments)
        cluster.run_with_config("fsck", *arguments)
        move_chunks_to_new_node("store-1")
        result = cluster.run_with_config("fsck", *arguments, check=False)
    assert (result.returncode, result.stdout) == (1, "") and "cannot find chunks that have moved" in result.stderr


def test_commit_during_the_check_of_a_copy_cancels_the_move(start_s3_cluster, minio, prefix, proxy):
    cluster = start_s3_cluster()
    publish_file(cluster.mounts[0] / "first", MIB)
    cluster.kill("mount-1", signal.SIGTERM)
    copy_prefix(minio, prefix, f"{prefix}-moved")
    has_check_begun, has_committed = threading.Event(), threading.Event()

    def throttle_check(request):
        if f"{prefix}-moved/chunks/" in request.target and not has_committed.is_set():
            has_check_begun.set()
            return 503, format_error_document("SlowDown")

    proxy.intercept = throttle_check
    setting = f"--set=s3.prefix={prefix}-moved"
    start = BackgroundCall(lambda: cluster.run_cluster_command("restart", "mount-1", setting, check=False))
    wait_until(has_check_begun.is_set, "the check of the newest revision")
    publish_file(cluster.mounts[0] / "second", MIB)
    has_committed.set()
    assert "copy the prefix again" in start.result().stderr
    publish_file(cluster.mounts[0] / "third", MIB)
    assert run_fsck(cluster) == []


def test_upload_commits_after_another_host_has_recorded_the_same_prefix(start_s3_cluster, proxy):
    cluster = start_s3_cluster()
    with (cluster.mounts[0] / "model").open("wb", buffering=0) as file:
        file.write(b"weights" * MIB)
        wait_until(lambda: any("/chunks/" in request.target for request in proxy.requests), "the upload")
        cluster.run_with_config("metadata", "claim-bucket")
    assert (cluster.mounts[1] / "model").read_bytes() == b"weights" * MIB


def test_upload_that_spans_a_move_commits_nothing_unreadable(start_s3_cluster, minio, prefix, proxy):
    cluster = start_s3_cluster()
    copy_prefix(minio, prefix, f"{prefix}-moved")
    has_put_begun, has_moved = threading.Event(), threading.Event()

    def throttle_put(request):
        if request.method == "PUT" and "/chunks/" in request.target and not has_moved.is_set():
            has_put_begun.set()
            return 503, format_error_document("SlowDown")

    proxy.intercept = throttle_put
    save = BackgroundCall(subprocess.run, ["cp", __file__, cluster.mounts[0] / "model"])
    wait_until(has_put_begun.is_set, "the upload")
    cluster.restart("mount-1", config={"s3.prefix": f"{prefix}-moved"}, is_cold=True)
    has_moved.set()
    save.result()
    assert cluster.run_with_config("fsck", f"--set=s3.prefix={prefix}-moved", check=False).returncode == 0


@pytest.mark.parametrize("is_etcd_lost", [False, True])
def test_single_node_starts_with_a_corrupt_cluster_id_in_its_recovery_record(start_cluster, is_etcd_lost):
    cluster = start_cluster(stores=1, mounts=1, meta=1, backend="nodes")
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    wait_until(lambda: "has_log" in read_recovery_record(cluster, "store-0"))
    cluster.kill("store-0")
    text = read_recovery_record(cluster, "store-0")
    cluster_id = re.search(r'cluster_id\\":\\"(\w+)', text)[1]
    corrupt_id = ("1" if cluster_id[0] == "0" else "0") + cluster_id[1:]
    (get_data_directory(cluster, "store-0") / "recovery.json").write_text(text.replace(cluster_id, corrupt_id))
    if is_etcd_lost:
        lose_etcd_disks(cluster)
    assert cluster.run_cluster_command("restart", "store-0", check=False).returncode == 0
    if is_etcd_lost:
        restore_metadata(cluster, "--from-store")
    wait_until(lambda: cluster_id in read_recovery_record(cluster, "store-0"), "the rewrite of the record")
    assert_committed(cluster, "model", contents)
