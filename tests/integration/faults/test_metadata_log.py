"""The metadata log keeps every confirmed update, whatever happens to etcd's disks or to a log writer."""

import contextlib
import errno
import json
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.processes import wait_until
from support.etcd_members import (
    MEMBERS,
    Etcd,
    copy_disk,
    decode,
    encode,
    get_data_directory,
    kill_members,
    list_log_services,
    replace_disk,
    run_status,
)

CONFIG = {"mount.io_timeout": "3s", "cache.use_peers": False}
ENTRY_PREFIX = b"sparsefs/entry/0000000000000001/"


@pytest.fixture(params=["nodes", "s3"])
def start_logged_cluster(request, start_cluster):
    """A function that starts a cluster with one mount on each backend, and waits for the log's first checkpoint."""

    def start(config=None, maintenance=0, **options):
        cluster = start_cluster(
            mounts=1, maintenance=maintenance, backend=request.param, config=CONFIG | (config or {}), **options
        )
        wait_until(lambda: run_status(cluster).get("log", {"has_checkpoint": True})["has_checkpoint"], "a checkpoint")
        return cluster

    return start


def save_file(path, data):
    with path.open("wb", buffering=0) as file:
        file.write(data)
        os.fsync(file.fileno())


def fill_store(directory, file_size):
    for index in range(1000):
        save_file(directory / f"filler-{file_size}-{index}", os.urandom(file_size))


def assert_save_fails(path):
    with pytest.raises(OSError, match=os.strerror(errno.EIO)):
        save_file(path, b"must not be confirmed")


def recover_and_compare(cluster, expected_files, can_save=True):
    cluster.run_with_config("metadata", "restore", "--from-store", "--overwrite")
    with cluster.open_cold_mount() as mount:
        for name, data in expected_files.items():
            assert (mount / name).read_bytes() == data, name
        if can_save:
            save_file(mount / "after the recovery", b"contents")
    cluster.run_with_config("fsck")


def test_loss_of_every_disk_under_load_and_collection_loses_no_confirmed_update(start_logged_cluster):
    intervals = {f"maintenance.{name}": "200ms" for name in ("interval", "collection_interval")}
    cluster = start_logged_cluster({**intervals, "maintenance.keep_revisions": 1}, maintenance=1)
    mount = cluster.mounts[0]
    candidates = {}  # For each name, the confirmed contents, and then those of a save that is running or has failed.

    def save_until_error(worker_index):
        with contextlib.suppress(OSError):
            for version in range(1 << 30):
                name, data = f"model-{worker_index}-{version % 4}", os.urandom(20_000)
                candidates[name] = [*candidates.get(name, [None]), data]
                if version % 3:
                    (mount / f"{name}.new").write_bytes(data)
                    os.rename(mount / f"{name}.new", mount / name)
                else:
                    save_file(mount / name, data)
                candidates[name] = [data]

    def count_collections():
        return cluster.get_metric("maintenance-0", 'maintenance_passes_total{task="collection"}')

    with ThreadPoolExecutor(4) as pool:
        workers = [pool.submit(save_until_error, index) for index in range(4)]
        wait_until(lambda: len(candidates) == 16, "a save of each file")
        initial_count = count_collections()
        wait_until(lambda: count_collections() >= initial_count + 3, "three collections")
        assert not any(worker.done() for worker in workers)
        kill_members(cluster, MEMBERS)
    cluster.kill("mount-0")
    for name in MEMBERS:
        replace_disk(cluster, name)
    cluster.restart(*MEMBERS)
    recover_and_compare(cluster, {})
    with cluster.open_cold_mount() as cold_mount:
        assert [name for name, values in candidates.items() if (cold_mount / name).read_bytes() not in values] == []


def test_fsync_of_a_directory_or_an_empty_file_confirms_its_creation(start_logged_cluster):
    cluster = start_logged_cluster(meta=1)
    mount = cluster.mounts[0]
    for name, create in (("directory", Path.mkdir), ("empty", None)):
        # The service would append the record within a second, whether or not anybody waits.
        cluster.send_signal("meta-0", signal.SIGSTOP)
        if create:
            create(mount / name)
        descriptor = os.open(mount, os.O_RDONLY) if create else os.open(mount / name, os.O_WRONLY | os.O_CREAT)
        os.fsync(descriptor)
        os.close(descriptor)
        kill_members(cluster, ["meta-0"])
        replace_disk(cluster, "meta-0")
        cluster.restart("meta-0")
        recover_and_compare(cluster, {})
        cluster.restart("mount-0", is_cold=True)
        assert (mount / name).exists()


def test_old_disk_confirms_and_collects_nothing(start_logged_cluster, tmp_path):
    cluster = start_logged_cluster(meta=1)
    cluster.run_with_config("gc")
    old_disk = copy_disk(cluster, "meta-0", tmp_path / "old")
    data = os.urandom(1 << 20)
    save_file(cluster.mounts[0] / "later", data)
    kill_members(cluster, ["meta-0"])
    replace_disk(cluster, "meta-0", old_disk)
    cluster.restart("meta-0")
    Etcd(cluster).append_log_entries("meta-0", 50)  # The old disk passes the sequence of the lost commit.
    assert cluster.run_with_config("gc", check=False).returncode != 0
    assert_save_fails(cluster.mounts[0] / "other")
    wait_until(lambda: "the mount is suspended" in cluster.read_node_log("mount-0"), "the end of old reads")
    assert any("lacks confirmed updates" in problem for problem in run_status(cluster)["problems"])
    recover_and_compare(cluster, {"later": data})
    assert wait_until(lambda: os.access(cluster.mounts[0] / "later", os.R_OK), "the running mount to serve again")


def test_replaced_machine_that_completes_a_quorum_undoes_no_confirmed_commit(start_logged_cluster, tmp_path):
    """The old machine of meta-1 resumes beside meta-2, which has missed the commit. Neither has a supervisor."""
    cluster = start_logged_cluster()
    commands = [
        Path(f"/proc/{cluster.get_etcd_pid(name)}/cmdline").read_text().split("\0")[:-1] for name in MEMBERS[1:]
    ]
    kill_members(cluster, ["meta-2"])
    disks = [
        copy_disk(cluster, "meta-1", tmp_path / "old"),
        shutil.copytree(get_data_directory(cluster, "meta-2"), tmp_path / "lagging"),
    ]
    data = os.urandom(1 << 20)
    wait_until(lambda: Etcd(cluster).call("meta-0", "kv/put", key=encode(b"filler")), "a leader")
    save_file(cluster.mounts[0] / "confirmed", data)
    kill_members(cluster, MEMBERS[:2])
    with contextlib.ExitStack() as stack:
        for command, disk in zip(commands, disks, strict=True):
            process = stack.enter_context(subprocess.Popen([*command, f"--data-dir={disk}/etcd"], env={}))
            stack.callback(process.kill)
        Etcd(cluster).append_log_entries("meta-1", 50)
        assert_save_fails(cluster.mounts[0] / "other")
        assert cluster.run_with_config("gc", check=False).returncode != 0
        recover_and_compare(cluster, {"confirmed": data})


def test_collection_deletes_nothing_after_etcd_has_lost_keys(start_logged_cluster):
    """A deletion without a record stands for a lost page of etcd's database."""
    cluster = start_logged_cluster(meta=1)
    data = os.urandom(1 << 20)
    save_file(cluster.mounts[0] / "file", data)
    inode_id = (cluster.mounts[0] / "file").stat().st_ino
    cluster.restart("mount-0", is_cold=True)  # Releases its pins.
    cluster.run_with_config("gc")
    etcd = Etcd(cluster)
    for prefix in (ENTRY_PREFIX + b"file", b"sparsefs/inode/%016x" % inode_id, b"sparsefs/history/%016x" % inode_id):
        etcd.call_until_success("meta-0", "kv/deleterange", key=encode(prefix), range_end=encode(prefix + b"0"))
    result = cluster.run_with_config("gc", check=False)
    assert "etcd lacks key" in result.stderr
    status = run_status(cluster)
    assert any("etcd lacks key" in problem for problem in status["problems"])
    assert status["log"]["comparison_age_seconds"] < 60
    recover_and_compare(cluster, {"file": data})
    cluster.run_with_config("gc")
    assert not any("etcd lacks key" in problem for problem in run_status(cluster)["problems"])


def test_maintenance_adds_missing_checksums(start_logged_cluster):
    cluster = start_logged_cluster({"maintenance.interval": "200ms"}, meta=1)
    save_file(cluster.mounts[0] / "file", b"contents")
    etcd, key = Etcd(cluster), encode(ENTRY_PREFIX + b"file")

    def read_entry():
        return json.loads(decode(etcd.call_until_success("meta-0", "kv/range", key=key)["kvs"][0]["value"]))

    old_entry = {name: value for name, value in read_entry().items() if name != "crc32c"}  # As before format version 4.
    etcd.call_until_success(
        "meta-0", "kv/put", key=key, value=encode(json.dumps(old_entry, separators=(",", ":")).encode())
    )
    cluster.add_node("maintenance")
    wait_until(lambda: "crc32c" in read_entry(), "the checksum", timeout=20)
    cluster.run_with_config("gc")
    assert (cluster.mounts[0] / "file").read_bytes() == b"contents"


@pytest.mark.parametrize("frozen_count", [1, 3])
def test_commits_continue_beside_frozen_log_services(start_logged_cluster, frozen_count):
    cluster = start_logged_cluster({"mount.io_timeout": "30s"})
    wait_until(lambda: len(list_log_services(cluster)) == 3, "three log services")
    names = list_log_services(cluster)
    save_file(cluster.mounts[0] / "first", b"first")
    for name in names[:frozen_count]:
        cluster.send_signal(name, signal.SIGSTOP)
    save_file(cluster.mounts[0] / "second", b"second")
    assert cluster.get_metric(names[1] if frozen_count == 1 else "mount-0", "log_appends_total") > 0
    for name in names[:frozen_count]:
        cluster.send_signal(name, signal.SIGCONT)
    wait_until(lambda: len(list_log_services(cluster)) == 3, "the return of the services")
    save_file(cluster.mounts[0] / "third", b"third")
    recover_and_compare(cluster, {name: name.encode() for name in ("first", "second", "third")})


def test_log_stays_bounded_without_a_log_service_or_maintenance(start_logged_cluster):
    """An external etcd has no supervisor."""
    cluster = start_logged_cluster({"mount.io_timeout": "30s"}, meta=1)
    etcd, path = Etcd(cluster), cluster.mounts[0] / "file"
    cluster.send_signal("meta-0", signal.SIGSTOP)
    initial_count = cluster.get_metric("mount-0", "log_checkpoints_total")
    save_file(path, b"")
    for index in range(250):
        os.setxattr(path, "user.filler", os.urandom(4000))
        save_file(path, b"%d" % index)

    def has_checkpoint():
        save_file(path, b"last")
        time.sleep(0.1)
        return cluster.get_metric("mount-0", "log_checkpoints_total") > initial_count

    wait_until(has_checkpoint, "a checkpoint by the mount")
    wait_until(lambda: len(etcd.list_keys("meta-0", b"sparsefs-log")) < 100, "the deletion of appended records")
    cluster.send_signal("meta-0", signal.SIGCONT)
    cluster.run_with_config("gc")
    recover_and_compare(cluster, {"file": b"last"})


def test_full_store_confirms_more_renames_than_the_anchor_holds(start_cluster):
    config = CONFIG | {"store_node.capacity": "64MiB"}
    cluster = start_cluster(meta=1, mounts=1, maintenance=0, config=config, backend="nodes")
    mount = cluster.mounts[0]
    save_file(mount / "0", b"contents")
    os.setxattr(mount / "0", "user.filler", os.urandom(4000))  # Each rename then has a record of 6 KiB.
    for size in (4 << 20, 256 << 10, 16 << 10):
        with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
            fill_store(mount, size)
    for index in range(60):
        os.rename(mount / str(index), mount / str(index + 1))
    recover_and_compare(cluster, {"60": b"contents"}, can_save=False)


def test_log_follows_a_rise_of_the_parity_without_a_restart_of_its_service(start_cluster):
    cluster = start_cluster(meta=1, mounts=1, maintenance=0, config={"store.parity_fragments": 0}, backend="nodes")
    cluster.restart("mount-0", config={"store.parity_fragments": 2}, is_cold=True)
    directory = cluster.mounts[0]
    initial_count = cluster.get_metric("meta-0", "log_checkpoints_total")

    def is_log_redundant():
        for _ in range(50):
            os.setxattr(directory, "user.filler", os.urandom(4000))
        return (
            cluster.get_metric("meta-0", "log_checkpoints_total") > initial_count
            and cluster.run_with_config("fsck", "--set=store.parity_fragments=2", check=False).returncode == 0
        )

    wait_until(is_log_redundant, "a log with two parity fragments", timeout=60)
