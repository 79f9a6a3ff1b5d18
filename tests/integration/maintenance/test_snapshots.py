"""Directory snapshots, and the commands that take a directory or a snapshot."""

import contextlib
import errno
import json
import os
import random
import shutil
import stat
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.cluster import wait_until
from harness.processes import run_command
from support.backups import take_backup
from support.cold_files import MIB, check_range, compute_digest, publish_file
from support.maintenance_support import (
    collect_garbage,
    commit_deltas,
    get_maintenance_metric,
    measure_stored_bytes,
    replace_file,
    run_fsck,
)

NO_PEERS = {"cache.use_peers": False}
FREQUENT_MAINTENANCE = {"maintenance.interval": "100ms", "maintenance.collection_interval": "100ms"}
ODD_NAMES = ["a b\n\"'%2F\\", os.fsdecode(b"\xff\xfe"), "-x", "模型@7", "n" * 255]
OWNER_ID, OTHER_ID = 60001, 60002


@pytest.fixture
def manual_cluster(start_cluster):
    return start_cluster(meta=1, maintenance=0, config=NO_PEERS)


def describe_tree(root):
    """Maps each relative path to its mode, owner, link count and contents, and a file's also to its mtime."""
    description = {}
    for path in [root, *root.rglob("*")]:
        status = path.lstat()
        contents = os.readlink(path) if path.is_symlink() else None
        if stat.S_ISREG(status.st_mode):
            contents = compute_digest(path.read_bytes()), status.st_mtime_ns
        description[path.relative_to(root)] = status.st_mode, status.st_uid, status.st_gid, status.st_nlink, contents
    return description


def describe_cold_tree(cluster, path):
    with cluster.open_cold_mount() as mount:
        return describe_tree(mount / path)


def create_tree(root):
    (root / "optimizer/empty").mkdir(parents=True)
    publish_file(root / "shard-0", 5 * MIB)
    publish_file(root / "optimizer/state", MIB)
    os.truncate(root / "optimizer/state", 3 * MIB)
    os.link(root / "optimizer/state", root / "hard-link")
    (root / "latest").symlink_to("shard-0")
    (root / "done").touch(0o640)
    os.mkfifo(root / "fifo")
    for name in ODD_NAMES:
        (root / name).write_bytes(os.fsencode(name))
    (root / "optimizer/empty").chmod(0o550)
    return describe_tree(root)


def list_snapshots(cluster, directory, **options):
    return json.loads(cluster.run("snapshot", "list", directory, "--json", **options).stdout)


def run_diff(cluster, *arguments):
    return {row["path"]: row["change"] for row in json.loads(cluster.run("diff", "--json", *arguments).stdout)}


def count_transferred_bytes(cluster):
    stats = cluster.get_stats()
    return stats["store_sent_bytes"] + stats["store_received_bytes"]


def test_snapshot_outlives_its_directory_and_restores_it_without_moving_data(manual_cluster):
    cluster = manual_cluster
    directory, remote_directory = (mount / "run/checkpoint" for mount in cluster.mounts)
    expected = create_tree(directory)
    transferred_bytes = count_transferred_bytes(cluster)
    cluster.run("snapshot", "create", directory, "best")
    (directory / "shard-0").write_bytes(b"newer")
    assert describe_tree(remote_directory / ".sparsefs/snapshots/best") == expected
    shutil.rmtree(directory.parent)
    collect_garbage(cluster, "--keep", 1)

    (snapshot,) = list_snapshots(cluster, remote_directory)
    assert list_snapshots(cluster, cluster.mounts[1]) == [snapshot]
    assert (snapshot["name"], snapshot["directory"]) == ("best", str(remote_directory))
    assert snapshot["entries"] == len(expected) - 1
    path = Path(snapshot["path"])
    assert os.listdir(path.parent) == [path.name]
    assert describe_cold_tree(cluster, path.relative_to(cluster.mounts[1])) == expected

    cluster.run("restore", f"{directory}/", "best")
    assert count_transferred_bytes(cluster) - transferred_bytes < MIB
    assert os.listdir(remote_directory / ".sparsefs/snapshots") == ["best"]
    assert run_diff(cluster, remote_directory, "best") == {}
    cluster.run("snapshot", "delete", remote_directory, "best")
    collect_garbage(cluster, "--keep", 1)
    assert describe_cold_tree(cluster, "run/checkpoint") == expected
    assert list_snapshots(cluster, cluster.mounts[0]) == run_fsck(cluster) == []


def test_open_file_of_a_deleted_snapshot_stays_readable(manual_cluster):
    cluster = manual_cluster
    writer, reader = cluster.mounts
    contents = publish_file(writer / "model", 24 * MIB)
    cluster.run("snapshot", "create", writer, "best")
    (writer / "model").unlink()
    with (reader / ".sparsefs/snapshots/best/model").open("rb", buffering=0) as file:
        cluster.run("snapshot", "delete", writer, "best")
        assert not (reader / ".sparsefs/snapshots/best").exists()
        (writer / "model").write_bytes(b"newer")
        cluster.run("snapshot", "create", writer, "best")
        collect_garbage(cluster, "--keep", 1)
        assert (reader / ".sparsefs/snapshots/best/model").read_bytes() == b"newer"
        check_range(file.fileno(), contents, 0, len(contents))
    wait_until(lambda: collect_garbage(cluster) and measure_stored_bytes(cluster) < 12 * MIB, "the data's deletion")


def test_handles_in_a_snapshot_survive_a_handover(manual_cluster):
    cluster = manual_cluster
    writer, reader = cluster.mounts
    contents = {name: publish_file(writer / name, 5 * MIB) for name in ("opened", "unopened")}
    cluster.run("snapshot", "create", writer, "best")
    for name in contents:
        (writer / name).unlink()
    with contextlib.ExitStack() as stack:

        def open_path(path, **options):
            stack.callback(os.close, descriptor := os.open(path, os.O_RDONLY, **options))
            return descriptor

        directory = open_path(reader / ".sparsefs/snapshots/best")
        descriptors = {"opened": open_path("opened", dir_fd=directory)}
        cluster.restart("mount-1")
        assert sorted(os.listdir(directory)) == sorted(contents)
        descriptors["unopened"] = open_path("unopened", dir_fd=directory)
        cluster.run("snapshot", "delete", reader, "best")
        collect_garbage(cluster, "--keep", 1)
        for name, descriptor in descriptors.items():
            check_range(descriptor, contents[name], 0, 5 * MIB)


def test_metadata_restore_brings_a_deleted_snapshot_back(manual_cluster):
    cluster = manual_cluster
    directory = cluster.mounts[0] / "checkpoint"
    expected = create_tree(directory)
    cluster.run("snapshot", "create", directory, "best")
    shutil.rmtree(directory)
    backup_id = take_backup(cluster)
    cluster.run("snapshot", "delete", directory, "best")
    collect_garbage(cluster, "--keep", 1)
    cluster.run_with_config("metadata", "restore", "--from-store", "--id", backup_id, "--overwrite")
    collect_garbage(cluster, "--keep", 1)
    directory.mkdir()
    assert describe_cold_tree(cluster, "checkpoint/.sparsefs/snapshots/best") == expected


def test_snapshots_hold_one_instant_beside_a_writer_compaction_and_collection(manual_cluster):
    cluster = manual_cluster
    writer, reader = cluster.mounts
    fragmented = bytearray(publish_file(writer / "fragmented", 8 * MIB))
    commit_deltas(writer / "fragmented", fragmented, random.Random(1), 5000, 1, 64)
    cluster.run("snapshot", "create", reader, "uncompacted")
    cluster.add_node("maintenance", FREQUENT_MAINTENANCE)
    shard_names = [f"shard-{index}" for index in range(6)]
    stop_event = threading.Event()

    def save_step(step):
        for name in shard_names:
            (writer / name).write_text(f"{step:08}" * 1000)

    def save_steps():
        step = 0
        while not stop_event.is_set():
            save_step(step := step + 1)

    save_step(0)
    with ThreadPoolExecutor(2) as executor:
        tasks = [executor.submit(save_steps)]
        try:
            for index in range(6):
                tasks.append(executor.submit(collect_garbage, cluster, "--keep", 1))
                cluster.run("snapshot", "create", reader, index)
        finally:
            stop_event.set()
    for task in tasks:
        task.result()
    wait_until(lambda: get_maintenance_metric(cluster, "compaction_replaced_heads_total") > 0, "compaction")
    assert "fragmented" not in run_diff(cluster, reader, "uncompacted")
    collect_garbage(cluster, "--keep", 1)
    with cluster.open_cold_mount() as mount:
        snapshots = mount / ".sparsefs/snapshots"
        assert compute_digest((snapshots / "uncompacted/fragmented").read_bytes()) == compute_digest(fragmented)
        for index in range(6):
            texts = [(snapshots / str(index) / name).read_text() for name in shard_names]
            steps = [int(text[:8]) for text in texts]
            assert texts == [f"{step:08}" * 1000 for step in steps]
            assert steps == sorted(steps, reverse=True) and steps[0] - steps[-1] <= 1


def test_restore_and_clone_copy_the_policies_of_the_directories_that_they_create(shared_cluster, shared_directories):
    cluster, (directory, remote_directory) = shared_cluster, shared_directories
    checkpoints = directory / "run/checkpoints"

    def get_policy(path):
        policy = json.loads(cluster.run("policy", "show", remote_directory / path, "--json").stdout)
        return policy["commit"], policy["conflict"], policy["own_keys"]

    (checkpoints / "logs").mkdir(parents=True)
    (checkpoints / "model").write_bytes(b"model")
    cluster.run("policy", "set", checkpoints.parent, "conflict=refuse")
    cluster.run("policy", "set", checkpoints, "commit=fsync")
    cluster.run("policy", "set", checkpoints / "logs", "commit=always")
    cluster.run("snapshot", "create", checkpoints, "best")
    cluster.run("clone", checkpoints, directory / "copy")
    assert get_policy("copy") == ("fsync", "replace", ["commit"])
    for removed_directory, own_keys in [(checkpoints, ["commit"]), (checkpoints.parent, ["commit", "conflict"])]:
        shutil.rmtree(removed_directory)
        cluster.run("restore", checkpoints, "best")
        assert get_policy("run/checkpoints") == ("fsync", "refuse", own_keys)
        assert get_policy("run/checkpoints/model") == ("fsync", "refuse", [])
        assert get_policy("run/checkpoints/logs") == ("always", "refuse", ["commit"])
        assert (remote_directory / "run/checkpoints/model").read_bytes() == b"model"
    cluster.run("policy", "set", checkpoints / "logs", "commit=close")
    cluster.run("restore", checkpoints, "best")
    assert get_policy("run/checkpoints/logs") == ("close", "refuse", ["commit"])


def test_restore_of_one_file_from_a_snapshot(shared_cluster, shared_directories):
    cluster, (directory, remote_directory) = shared_cluster, shared_directories
    expected = create_tree(directory)
    cluster.run("snapshot", "create", directory, "old")
    (directory / "shard-0").write_bytes(b"new")
    (directory / "done").unlink()
    cluster.run("policy", "set", directory, "commit=fsync")
    for name in ("shard-0", "done"):
        cluster.run("restore", name, f".sparsefs/snapshots/old/{name}", cwd=directory)
    assert len(cluster.get_log(directory / "shard-0")) == 3
    for target, message in [(directory / "optimizer", "Is a directory"), (remote_directory / "x", "not on the mount")]:
        assert message in cluster.run("restore", target, directory / ".sparsefs/snapshots/old/done", check=False).stderr
    assert describe_tree(remote_directory) == expected


def test_restore_and_diff_of_an_edited_directory(shared_cluster, shared_directories):
    cluster, (directory, remote_directory) = shared_cluster, shared_directories
    expected = create_tree(directory)
    cluster.run("policy", "set", directory, "commit=fsync", "conflict=refuse", "visibility=open")
    cluster.run("snapshot", "create", directory, "old")
    with (directory / "shard-0").open("r+b", buffering=0) as file:
        file.write(b"delta")
        os.fsync(file.fileno())
    (directory / "done").chmod(0o600)
    (directory / "latest").unlink()
    (directory / "extra/nested").mkdir(parents=True)
    cluster.run("snapshot", "create", directory, "new")
    changes = {"shard-0": "modified", "done": "attributes", "latest": "removed", "extra": "added"}
    assert run_diff(cluster, remote_directory, "old") == run_diff(cluster, directory, "old", "new") == changes

    assert f"kept {directory}/extra" in cluster.run("restore", directory, "old").stdout
    assert run_diff(cluster, directory, "old") == {"extra": "added"}
    assert len(cluster.get_log(directory / "shard-0")) == 3
    shutil.rmtree(directory / "optimizer")
    (directory / "optimizer").symlink_to("extra")
    edited = describe_tree(directory)
    assert "--delete" in cluster.run("restore", directory, "old", check=False).stderr
    assert describe_tree(directory) == edited
    cluster.run("restore", directory, directory / ".sparsefs/snapshots/old", "--delete")
    assert describe_cold_tree(cluster, directory.name) == expected


@pytest.mark.parametrize("change_file", [Path.write_bytes, replace_file])
def test_restore_sees_a_change_that_an_open_reader_hides(shared_cluster, shared_directories, change_file):
    directory, remote_directory = shared_directories
    (directory / "shard").write_bytes(b"old")
    shared_cluster.run("snapshot", "create", directory, "old")
    with (directory / "shard").open("rb"):
        change_file(remote_directory / "shard", b"new")
        shared_cluster.run("restore", directory, "old")
    assert (remote_directory / "shard").read_bytes() == b"old"


def test_clone_warmup_and_fsck_take_a_directory_or_a_snapshot(shared_cluster, shared_directories):
    cluster, (parent, remote_parent) = shared_cluster, shared_directories
    expected = create_tree(parent / "source")
    cluster.run("snapshot", "create", parent / "source", "best")
    for index, source in enumerate(["source", "source/.sparsefs/snapshots/best"]):
        cluster.run("clone", parent / source, parent / str(index))
        assert describe_tree(remote_parent / str(index)) == expected
        (warmup,) = json.loads(cluster.run("warmup", "--json", remote_parent / source).stdout)
        assert 7 * MIB < warmup["read_bytes"] < 8 * MIB
        report = json.loads(cluster.run_with_config("fsck", remote_parent / source, "--json").stdout)
        assert report["files"] == 3 + len(ODD_NAMES) and 6 * MIB < report["bytes"] < 7 * MIB
    assert "into itself" in cluster.run("clone", parent, parent / "source/copy", check=False).stderr
    assert describe_tree(parent / "source") == expected
    assert sorted(os.listdir(parent)) == ["0", "1", "source"]


def test_odd_snapshot_names_and_refusals(shared_cluster, shared_directories):
    cluster = shared_cluster
    directory, remote_directory = (parent / ODD_NAMES[1] for parent in shared_directories)
    directory.mkdir()
    for name in ODD_NAMES:
        (directory / "file").write_bytes(os.fsencode(name))
        cluster.run("snapshot", "create", "--", directory, name)
    for name in (ODD_NAMES[0], "", "..", "a/b", "n" * 256):
        assert cluster.run("snapshot", "create", directory, name, check=False).returncode == 1
    snapshot = directory / ".sparsefs/snapshots/-x"
    for path in (directory / "file", directory / "missing", snapshot):
        assert cluster.run("snapshot", "create", path, "name", check=False).returncode == 1
    for change in (Path.unlink, Path.touch, lambda path: path.chmod(0o777), lambda path: os.truncate(path, 0)):
        with pytest.raises(OSError) as refusal:
            change(snapshot / "file")
        assert refusal.value.errno == errno.EROFS
    assert sorted(os.listdir(remote_directory / ".sparsefs/snapshots")) == sorted(ODD_NAMES)
    shutil.rmtree(directory)
    detached = list((shared_directories[1] / ".sparsefs/detached-snapshots").iterdir())
    assert sorted(os.fsdecode((path / "file").read_bytes()) for path in detached) == sorted(ODD_NAMES)
    for name in ODD_NAMES:
        cluster.run("snapshot", "delete", "--", remote_directory, name)
    assert list_snapshots(cluster, directory.parent) == []


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")
def test_permissions_are_kept(shared_cluster, shared_directories):
    cluster, directory = shared_cluster, shared_directories[0] / "home/checkpoint"
    owner, other = ({"user": uid, "group": uid, "extra_groups": []} for uid in (OWNER_ID, OTHER_ID))
    if run_command("env", cluster.binary, "--version", check=False, **owner).returncode != 0:
        pytest.skip("other users have no access to the build directory")
    (directory / "read-only").mkdir(parents=True)
    for name, mode in (("read-only/public", 0o444), ("private", 0o600)):
        (directory / name).write_text(name)
        (directory / name).chmod(mode)
    (directory / "read-only").chmod(0o555)
    run_command("chown", "-R", f"{OWNER_ID}:{OWNER_ID}", directory.parent)
    expected = describe_tree(directory)

    def is_readable(path, user):
        return run_command("cat", path, check=False, **user).returncode == 0

    assert "owner" in cluster.run("snapshot", "create", directory, "best", check=False, **other).stderr
    cluster.run("snapshot", "create", directory, "best", **owner)
    assert "owner" in cluster.run("snapshot", "delete", directory, "best", check=False, **other).stderr
    snapshot = shared_directories[1] / "home/checkpoint/.sparsefs/snapshots/best"
    assert is_readable(snapshot / "private", owner) and is_readable(snapshot / "read-only/public", other)
    assert not is_readable(snapshot / "private", other)
    shutil.rmtree(directory)
    detached = Path(list_snapshots(cluster, directory, **owner)[0]["path"])
    assert is_readable(detached / "private", owner) and not is_readable(detached / "read-only/public", other)
    cluster.run("restore", directory, "best", **owner)
    assert describe_tree(directory) == expected
    cluster.run("snapshot", "delete", directory, "best", **owner)
