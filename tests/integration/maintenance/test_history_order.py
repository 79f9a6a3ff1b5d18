"""The order of `log` is not that of time: a rename can make an older or an empty file the head."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness.cluster import wait_until
from support.maintenance_support import assert_committed, collect_garbage, replace_file


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(meta=1, mounts=1, maintenance=0)


def write_synced(path, contents):
    with path.open("wb", buffering=0) as file:
        file.write(contents)
        os.fsync(file.fileno())


def read_revisions(cluster, path):
    directory = path.parent / ".sparsefs/revisions" / path.name
    return [(directory / str(entry["sequence"])).read_bytes() for entry in cluster.get_log(path)]


def test_rename_of_an_older_file_keeps_the_newest_synced_revision(cluster):
    path, backup_path = cluster.mounts[0] / "model", cluster.mounts[0] / "model.backup"
    for step in range(8):
        write_synced(backup_path, b"old %d" % step)
    write_synced(path, b"newest")
    backup_path.rename(path)
    collect_garbage(cluster, "--keep", 8)
    assert read_revisions(cluster, path) == [b"old %d" % step for step in range(7, 0, -1)] + [b"newest"]
    collect_garbage(cluster, "--keep", 2)
    assert read_revisions(cluster, path) == [b"old 7", b"newest"]
    cluster.run("restore", path, "head~1")
    assert_committed(cluster, "model", b"newest")


def test_replaced_file_with_a_hard_link_leaves_its_newest_synced_revision(cluster):
    path = cluster.mounts[0] / "model"
    write_synced(path, b"synced")
    for step in range(110):
        path.write_bytes(b"closed %d" % step)
    os.link(path, cluster.mounts[0] / "best")
    replace_file(path, b"replacement")
    revisions = read_revisions(cluster, path)
    assert (len(revisions), revisions[:2], revisions[-1]) == (101, [b"replacement", b"closed 109"], b"synced")
    assert "but was based on" not in cluster.run("log", path).stdout


def test_empty_file_that_replaced_another_is_the_head(cluster):
    path = cluster.mounts[0] / "model"
    for contents in (b"step 1", b"step 2"):
        replace_file(path, contents)
    path.with_suffix(".tmp").touch()
    path.with_suffix(".tmp").replace(path)
    assert read_revisions(cluster, path) == [b"", b"step 2", b"step 1"]
    assert json.loads(cluster.run("diff", path, "--json").stdout) == [{"offset": 0, "length": 6}]
    cluster.run("du", cluster.mounts[0])
    cluster.run("restore", path, "head~1")
    assert_committed(cluster, "model", b"step 2")


def test_draft_stays_while_an_older_revision_does(cluster):
    path = cluster.mounts[0] / "model"
    write_synced(path, b"synced checkpoint")
    writer = "import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY), b'edit'); os.kill(os.getpid(), 9)"
    subprocess.run([sys.executable, "-c", writer, path], check=False)
    wait_until(lambda: len(cluster.get_log(path)) == 2, "the draft")
    with cluster.open_cold_mount() as mount:
        for step in range(8):
            (mount / "model").write_bytes(b"%d" % step)
    collect_garbage(cluster, "--keep", 8)
    assert read_revisions(cluster, path)[7:] == [b"edited checkpoint", b"synced checkpoint"]


def test_copied_history_marks_no_false_conflict(cluster):
    path = cluster.mounts[0] / "model"
    for step in range(3):
        replace_file(path, b"step %d" % step)
    os.link(path, cluster.mounts[0] / "best")
    replace_file(path, b"step 3")
    for keep_count in (4, 3):
        collect_garbage(cluster, "--keep", keep_count)
        log = cluster.get_log(path)
        assert [entry["replaced_sequence"] - entry["base_sequence"] for entry in log] == [0] * keep_count


def test_fsck_of_a_path_covers_its_copied_history(start_cluster):
    cluster = start_cluster(meta=1, mounts=1, maintenance=0, stores=1, backend="nodes")
    path, contents = cluster.mounts[0] / "model", os.urandom(1 << 20)
    path.write_bytes(contents)
    os.link(path, cluster.mounts[0] / "best")
    replace_file(path, b"replacement")
    for data_path in Path(cluster.get_node("store-0")["data_dir"]).glob("data.*"):
        with data_path.open("r+b", buffering=0) as file:
            if (offset := file.read(16 << 20).find(contents[:64])) >= 0:
                os.pwrite(file.fileno(), bytes(64), offset)
    for name in ("best", "model"):
        result = cluster.run_with_config("fsck", cluster.mounts[0] / name, check=False)
        assert (result.returncode, f"/{name}" in result.stdout) == (1, True), result.stdout


def test_older_file_that_was_rolled_back_to_outlasts_the_revisions_that_it_replaced(cluster):
    path, backup_path = cluster.mounts[0] / "model", cluster.mounts[0] / "model.backup"
    write_synced(backup_path, b"good")
    for step in range(8):
        write_synced(path, b"bad %d" % step)
    backup_path.rename(path)
    write_synced(path, b"next")
    collect_garbage(cluster, "--keep", 3)
    assert read_revisions(cluster, path) == [b"next", b"good", b"bad 7"]


def test_copied_history_begins_with_the_replaced_head(cluster):
    path, backup_path = cluster.mounts[0] / "model", cluster.mounts[0] / "model.backup"
    write_synced(backup_path, b"good")
    write_synced(path, b"bad")
    backup_path.rename(path)
    os.link(path, cluster.mounts[0] / "best")
    replace_file(path, b"next")
    assert read_revisions(cluster, path) == [b"next", b"good", b"bad"]


def test_history_over_the_reply_limit_of_etcd_is_read(start_cluster):
    cluster = start_cluster(meta=1, stores=1, mounts=1, maintenance=0)
    cluster.restart("mount-0", config={"mount.host_name": "h" * 30_000}, is_cold=True)
    directory = cluster.mounts[0]
    for _ in range(20):
        with (directory / "temporary").open("wb", buffering=0) as file:
            for _ in range(10):
                file.write(b"row")
                os.fsync(file.fileno())
        (directory / "temporary").replace(directory / "model")
    assert len(cluster.get_log(directory / "model")) == 200
