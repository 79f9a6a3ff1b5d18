"""Collection deletes garbage and nothing else; fsck names what is damaged."""

import json
import os
import random
import shutil
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import wait_until
from harness.etcd_recovery import run_second_etcd
from support.backups import list_backups
from support.cold_files import MIB, check_range, compute_digest, publish_file
from support.detached_writer import DetachedWriter
from support.maintenance_support import (
    assert_committed,
    collect_garbage,
    commit_deltas,
    flip_stored_bit,
    get_maintenance_metric,
    measure_stored_bytes,
    run_fsck,
)

FILE_SIZE = 24 * MIB
NO_PEERS = {"cache.use_peers": False}


@pytest.fixture
def manual_cluster(start_cluster):
    """Has no maintenance process, so only `gc` deletes. Without peers, every cold read reaches the store."""
    return start_cluster(meta=1, maintenance=0, config=NO_PEERS)


def make_interval_config(interval):
    """Collection has a default of its own on S3."""
    return {"maintenance.interval": interval, "maintenance.collection_interval": interval}


def collect_until_stored_bytes_below(cluster, limit):
    """Pins are released in the background, so one collection may be too early."""

    def is_below_limit():
        collect_garbage(cluster, "--keep", 1)
        return measure_stored_bytes(cluster) < limit

    wait_until(is_below_limit, f"collection to leave less than {limit} bytes")


def count_stored_fragments(cluster):
    """Unlike the bytes on disk, this does not fall when an idle node frees its preallocated space."""
    cluster.skip_test_if_store_nodes_are_absent()
    nodes = json.loads(cluster.run_with_config("nodes", "list", "--json").stdout)["nodes"]
    return sum(node["fragments"] for node in nodes)


def wait_for_upload(cluster, stored_bytes):
    wait_until(lambda: measure_stored_bytes(cluster) >= stored_bytes, "the background upload")


def test_retention_keeps_the_newest_revisions_readable(manual_cluster):
    path = manual_cluster.mounts[0] / "file"
    versions = [random.Random(version).randbytes(MIB) for version in range(12)]
    for version in versions:
        path.write_bytes(version)
    refused = manual_cluster.run_with_config("gc", "--keep", 0, check=False)
    assert refused.returncode != 0
    assert "--keep" in refused.stderr

    for arguments, expected_count in [((), 8), (("--keep", 3), 3)]:
        assert collect_garbage(manual_cluster, *arguments)["deleted_bytes"] > 0
        with manual_cluster.open_cold_mount() as mount:
            history = manual_cluster.get_log(mount / "file")
            retained = [(mount / f".sparsefs/revisions/file/{entry['sequence']}").read_bytes() for entry in history]
        assert list(map(compute_digest, retained)) == list(map(compute_digest, versions[::-1][:expected_count]))
    assert run_fsck(manual_cluster) == []
    path.unlink()
    collect_until_stored_bytes_below(manual_cluster, MIB // 2)


def test_base_of_an_open_file_survives_until_its_last_close(manual_cluster):
    first, second = (mount / "file" for mount in manual_cluster.mounts)
    contents = bytearray(publish_file(second, FILE_SIZE))
    contents[:5] = b"delta"
    with DetachedWriter(first, b"delta") as writer:
        for version in range(2):
            second.write_bytes(random.Random(version).randbytes(FILE_SIZE))
        assert collect_garbage(manual_cluster, "--keep", 1)["deleted_bytes"] >= FILE_SIZE
        assert writer.commit(should_read=True) == compute_digest(contents)
    assert_committed(manual_cluster, "file", contents)
    collect_until_stored_bytes_below(manual_cluster, 1.1 * FILE_SIZE)
    assert run_fsck(manual_cluster) == []


def test_clone_and_open_handle_outlive_the_removed_source(manual_cluster):
    writer, reader = manual_cluster.mounts
    cloned, opened = publish_file(writer / "source", FILE_SIZE), publish_file(writer / "opened", FILE_SIZE)
    manual_cluster.run("clone", writer / "source", writer / "clone")
    with (reader / "opened").open("rb", buffering=0) as file:
        (writer / "source").unlink()
        (writer / "opened").unlink()
        collect_garbage(manual_cluster, "--keep", 1)
        check_range(file.fileno(), opened, 0, FILE_SIZE)
    collect_until_stored_bytes_below(manual_cluster, 1.1 * FILE_SIZE)
    assert_committed(manual_cluster, "clone", cloned)


def test_uncommitted_upload_survives_even_if_garbage_has_the_same_hashes(manual_cluster):
    mount = manual_cluster.mounts[0]
    contents = publish_file(mount / "orphan", FILE_SIZE)
    (mount / "orphan").unlink()
    with DetachedWriter(mount / "file", contents) as writer:
        wait_for_upload(manual_cluster, 2 * FILE_SIZE)
        collect_until_stored_bytes_below(manual_cluster, 1.1 * FILE_SIZE)
        assert manual_cluster.get_log(manual_cluster.mounts[1] / "file") == []
        assert writer.commit() is None
    assert_committed(manual_cluster, "file", contents)


def test_nothing_is_deleted_after_a_mark_error(manual_cluster):
    mount = manual_cluster.mounts[0]
    publish_file(mount / "garbage", FILE_SIZE)
    (mount / "garbage").unlink()
    contents = publish_file(mount / "file", FILE_SIZE)
    fragment_count = count_stored_fragments(manual_cluster)
    manual_cluster.set_faults(corrupt_rate=1)  # Reads fail their hash check; a sweep would still work.
    result = manual_cluster.run_with_config("gc", "--set=maintenance.io_timeout=1s", check=False)
    assert result.returncode == 1
    assert "nothing was deleted" in result.stderr
    manual_cluster.set_faults()
    assert count_stored_fragments(manual_cluster) >= fragment_count > 0
    collect_until_stored_bytes_below(manual_cluster, 1.1 * FILE_SIZE)
    assert_committed(manual_cluster, "file", contents)


def test_file_that_is_renamed_during_marks_survives(manual_cluster):
    mount = manual_cluster.mounts[0]
    paths = [mount / "a/file", mount / "z/file"]
    for path in paths:
        path.parent.mkdir()
    contents = publish_file(paths[0], FILE_SIZE)
    manual_cluster.set_faults(latency_ms=50)
    with ThreadPoolExecutor(2) as executor:
        collections = [executor.submit(collect_garbage, manual_cluster, "--keep", 1) for _ in range(10)]
        while not all(collection.done() for collection in collections):
            paths[0].rename(paths[1])
            paths[1].rename(paths[0])
    assert all(collection.result()["live_bytes"] >= FILE_SIZE for collection in collections)
    assert_committed(manual_cluster, "a/file", contents)


def test_fenced_host_loses_its_upload_and_cannot_commit_missing_chunks(start_cluster):
    config = make_interval_config("200ms") | {"maintenance.keep_revisions": 1, "maintenance.fence_timeout": "15s"}
    cluster = start_cluster(meta=1, config=NO_PEERS | config)
    first, second = (mount / "file" for mount in cluster.mounts)
    publish_file(second, FILE_SIZE)
    with DetachedWriter(first, random.Random(1).randbytes(FILE_SIZE // 2)) as writer:
        wait_for_upload(cluster, 1.5 * FILE_SIZE)
        cluster.pause("mount-0")
        contents = random.Random(2).randbytes(FILE_SIZE)
        second.write_bytes(contents)
        wait_until(lambda: get_maintenance_metric(cluster, "fenced_hosts_total") >= 1, "the paused host to be fenced")
        wait_until(lambda: measure_stored_bytes(cluster) < 1.1 * FILE_SIZE, "its base and upload to be deleted")
        cluster.resume("mount-0")
        assert writer.commit() == "EIO"
    assert_committed(cluster, "file", contents)
    assert run_fsck(cluster) == []
    assert_committed(cluster, "after", publish_file(cluster.mounts[0] / "after", MIB))


def test_unchecked_close_of_a_fenced_host_fails_the_next_rename(start_cluster):
    cluster = start_cluster(meta=1, config=make_interval_config("200ms") | {"maintenance.fence_timeout": "15s"})
    path = cluster.mounts[0] / "tmp"
    program = (
        f"import os; os.write(os.open('{path}', os.O_WRONLY | os.O_CREAT), os.urandom({FILE_SIZE})); os.read(0, 1)"
    )
    with subprocess.Popen([sys.executable, "-c", program], stdin=subprocess.PIPE) as writer:
        wait_for_upload(cluster, FILE_SIZE)
        cluster.pause("mount-0")
        try:
            wait_until(lambda: measure_stored_bytes(cluster) < FILE_SIZE / 2, "the fenced host's upload to be deleted")
        finally:
            cluster.resume("mount-0")
    assert writer.returncode == 0
    with pytest.raises(OSError, match="Input/output error"):
        path.rename(path.with_name("model"))


def test_pins_of_a_killed_and_restarted_mount_go_when_it_is_fenced(start_cluster):
    cluster = start_cluster(meta=1, config={"maintenance.interval": "200ms", "maintenance.fence_timeout": "15s"})
    path = cluster.mounts[0] / "file"
    publish_file(path, FILE_SIZE)
    with DetachedWriter(path, random.Random(1).randbytes(FILE_SIZE // 2)):
        wait_for_upload(cluster, 1.5 * FILE_SIZE)
        cluster.kill("mount-0")
    cluster.restart("mount-0")
    path.unlink()
    wait_until(lambda: measure_stored_bytes(cluster) < MIB, "its base and upload to be deleted")


def test_stored_bytes_level_off_while_two_collectors_are_killed_and_paused(start_cluster):
    config = make_interval_config("50ms") | {"maintenance.keep_revisions": 2, "maintenance.fence_timeout": "15s"}
    cluster = start_cluster(meta=1, maintenance=2, config=NO_PEERS | config)
    paths = [mount / f"file-{index}" for index, mount in enumerate(cluster.mounts)]
    files = {path: bytearray(publish_file(path, FILE_SIZE)) for path in paths}
    generator = random.Random(3)

    for round_index in range(6):
        node = f"maintenance-{round_index % 2}"
        cluster.pause(node) if round_index % 3 else cluster.kill(node)
        for path, contents in list(files.items()) * 4:
            commit_deltas(path, contents, generator, 4, MIB, 4 * MIB)
        cluster.resume(node) if round_index % 3 else cluster.restart(node)
        assert run_fsck(cluster) == []

    # Each file keeps a head of at most 1.5 times its size, and one older revision of at most the same.
    assert cluster.get_stats(0)["store_sent_bytes"] / cluster.default_copy_count > 6 * FILE_SIZE
    wait_until(lambda: measure_stored_bytes(cluster) < 2 * 3 * FILE_SIZE, "the stored bytes to level off")
    for path, contents in files.items():
        assert_committed(cluster, path.name, contents)


def test_fsck_passes_while_commits_and_collection_drop_revisions(start_cluster):
    cluster = start_cluster(meta=1, config=make_interval_config("10ms") | {"maintenance.keep_revisions": 1})
    path = cluster.mounts[0] / "file"
    publish_file(path, MIB)
    stop_event = threading.Event()

    def rewrite_file():
        while not stop_event.wait(0.3):
            path.write_bytes(os.urandom(4 * MIB))

    def has_collected_ten_revisions():
        assert run_fsck(cluster) == []
        return get_maintenance_metric(cluster, "collection_deleted_bytes_total") > 10 * 3 * 4 * MIB

    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(rewrite_file)
        try:
            wait_until(has_collected_ten_revisions, "ten revisions to be collected")
        finally:
            stop_event.set()
    writer.result()


def roll_back_disk(cluster, store, backup_directory):
    cluster.kill(store["name"])
    shutil.rmtree(store["data_dir"])
    shutil.copytree(backup_directory / store["name"], store["data_dir"])
    cluster.restart(store["name"])


def test_lost_tree_is_named_and_collection_resumes_once_the_file_is_replaced(manual_cluster, tmp_path):
    mount = manual_cluster.mounts[0]
    stores = manual_cluster.list_nodes("store")
    contents = publish_file(mount / "model", MIB)
    for store in stores:
        shutil.copytree(store["data_dir"], tmp_path / store["name"])
    (mount / "model").write_bytes(b"lost")
    for store in stores:
        roll_back_disk(manual_cluster, store, tmp_path)
    result = manual_cluster.run_with_config("gc", check=False)
    assert result.returncode == 1
    assert '"/model"' in result.stderr
    assert "sparsefs clone" in result.stderr

    intact_sequence = manual_cluster.get_log(mount / "model")[-1]["sequence"]
    manual_cluster.run("clone", mount / f".sparsefs/revisions/model/{intact_sequence}", mount / "intact")
    (mount / "model").unlink()
    (mount / "intact").rename(mount / "model")
    wait_until(lambda: manual_cluster.run_with_config("gc", check=False).returncode == 0, "a successful collection")
    assert_committed(manual_cluster, "model", contents)


def test_backup_in_a_second_etcd_cluster_can_be_checked_and_deletes_nothing(manual_cluster, tmp_path):
    mount = manual_cluster.mounts[0]
    publish_file(mount / "old", MIB)
    manual_cluster.run_with_config("metadata", "backup", tmp_path / "backup")
    contents = publish_file(mount / "new", 2 * MIB)
    with run_second_etcd(manual_cluster, tmp_path / "etcd") as arguments:
        manual_cluster.run_with_config("metadata", "restore", tmp_path / "backup", *arguments)
        manual_cluster.run_with_config("fsck", *arguments)
        result = manual_cluster.run_with_config("gc", *arguments, check=False)
        assert_committed(manual_cluster, "new", contents)
        assert result.returncode == 1
        assert "another etcd cluster" in result.stderr
        collect_garbage(manual_cluster)
        if manual_cluster.minio:
            manual_cluster.run_with_config("metadata", "claim-bucket", *arguments)
            # The claim is a rollback, so a backup retains the later commit.
            assert collect_garbage(manual_cluster, *arguments)["deleted_bytes"] < len(contents)
            for backup in list_backups(manual_cluster, *arguments):
                manual_cluster.run_with_config("metadata", "delete-backup", backup["id"], *arguments)
            assert collect_garbage(manual_cluster, *arguments)["deleted_bytes"] > len(contents)
            result = manual_cluster.run_with_config("gc", check=False)
            assert result.returncode == 1 and "metadata log" in result.stderr


def destroy_data_chunk(cluster, contents):
    """Damages the same byte of each copy, since a reader can combine the intact blocks of different copies."""
    if cluster.minio:
        for key, size in cluster.minio.list_objects().items():
            if size > MIB:
                cluster.minio.send_request("DELETE", key)
        return
    for store in cluster.list_nodes("store"):
        flip_stored_bit(cluster, store["name"], contents[MIB : MIB + 64])


def test_good_copy_repairs_a_damaged_file_and_is_not_uploaded_over_an_intact_one(manual_cluster):
    path = manual_cluster.mounts[0] / "file"
    contents = publish_file(path, 4 * MIB)
    path.write_bytes(contents)
    assert manual_cluster.get_stats(0)["unchanged_bytes"] == len(contents)

    destroy_data_chunk(manual_cluster, contents)
    assert {entry["state"] for entry in run_fsck(manual_cluster)} == {"unreadable"}
    path.write_bytes(contents)
    assert_committed(manual_cluster, "file", contents)
    collect_garbage(manual_cluster, "--keep", 1)
    assert run_fsck(manual_cluster) == []


def test_fsck_names_degraded_and_unreadable_files(manual_cluster, tmp_path):
    mount = manual_cluster.mounts[0]
    stores = manual_cluster.list_nodes("store")
    publish_file(mount / "intact", MIB)
    assert run_fsck(manual_cluster) == []
    for store in stores:
        shutil.copytree(store["data_dir"], tmp_path / store["name"])
    (mount / "directory").mkdir()
    publish_file(mount / "directory/new\nfile", MIB)

    for rolled_back_stores, state in [(stores[:1], "degraded"), (stores[1:], "unreadable")]:
        for store in rolled_back_stores:
            roll_back_disk(manual_cluster, store, tmp_path)
        damaged = run_fsck(manual_cluster)
        assert [(entry["path"], entry["state"]) for entry in damaged] == [("/directory/new\nfile", state)]
    text = manual_cluster.run_with_config("fsck", check=False).stdout
    assert "/directory/new" in text
    assert "intact" not in text
