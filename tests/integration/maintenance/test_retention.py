"""The cluster's retention, and the history of a name across renames."""

import json
import os
import subprocess
import sys

import pytest

from harness.cluster import wait_until
from support.maintenance_support import assert_committed, collect_garbage, measure_stored_bytes, replace_file, run_fsck

MIB = 1 << 20


def get_retention(cluster, *arguments):
    return json.loads(cluster.run_with_config("retention", "--json", *arguments).stdout)


def test_retention_of_maintenance_applies_to_every_collector(start_cluster):
    cluster = start_cluster(meta=1, mounts=1, maintenance=0)
    path = cluster.mounts[0] / "model"
    cluster.add_node("maintenance", {"maintenance.keep_revisions": 100})
    wait_until(lambda: get_retention(cluster) == {"keep_revisions": 100, "source": "config file"}, "the adoption")
    for step in range(12):
        path.write_bytes(b"%d" % step)
    assert collect_garbage(cluster)["trimmed_revisions"] == 0
    assert collect_garbage(cluster, "--set=maintenance.keep_revisions=2")["trimmed_revisions"] == 0

    output = cluster.run_with_config("gc", "--keep", 10).stdout
    assert "Dropped 2 old revisions" in output
    assert '"/model": 2 revisions' in output
    assert get_retention(cluster)["keep_revisions"] == 100

    cluster.kill("maintenance-0")
    assert get_retention(cluster, "--keep", 3) == {"keep_revisions": 3, "source": "command"}
    assert collect_garbage(cluster)["trimmed_files"] == [{"path": "/model", "revisions": 7, "drafts": 0}]
    cluster.restart("maintenance-0")
    wait_until(lambda: "keep_revisions = 100 is ignored" in cluster.read_node_log("maintenance-0"), "the warning")
    assert len(cluster.get_log(path)) == 3
    assert cluster.run_with_config("retention", "--keep", 0, check=False).returncode == 1


def test_replaced_revisions_can_be_listed_compared_restored_and_collected(start_cluster):
    cluster = start_cluster(meta=1, maintenance=0)
    path, remote_path = (mount / "model" for mount in cluster.mounts)
    saves = [os.urandom(4 * MIB + step) for step in range(5)]
    for contents in saves:
        replace_file(path, contents)
    assert collect_garbage(cluster, "--keep", 3)["trimmed_revisions"] == 2
    log = cluster.get_log(remote_path)
    directory = cluster.mounts[1] / ".sparsefs/revisions/model"
    assert sorted(map(int, os.listdir(directory))) == sorted(entry["sequence"] for entry in log)
    assert [(directory / str(entry["sequence"])).read_bytes() for entry in log] == saves[:1:-1]
    assert str(len(saves[-1])) in cluster.run("diff", remote_path, "--json").stdout

    cluster.run("restore", remote_path, "head~2")
    assert run_fsck(cluster) == []
    assert_committed(cluster, "model", saves[2])
    path.unlink()
    wait_until(lambda: collect_garbage(cluster)["live_bytes"] == 0, "the collection of the whole history")
    assert measure_stored_bytes(cluster) < MIB


def test_name_of_a_trimmed_file_is_reported_as_data(start_cluster):
    cluster = start_cluster(meta=1, mounts=1, maintenance=0)
    path = cluster.mounts[0] / os.fsdecode(b'\xff"\n')
    for contents in (b"1", b"2"):
        path.write_bytes(contents)
    assert collect_garbage(cluster, "--keep", 1)["trimmed_files"][0]["path"].endswith('"\n')


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a renamed file's revisions count for its new name")
def test_parts_of_a_temporary_file_evict_no_checkpoint(start_cluster):
    cluster = start_cluster(meta=1, stores=1, mounts=1)
    cluster.run_with_config("retention", "--keep", "3")
    path, temporary_path = (cluster.mounts[0] / name for name in ("model", "temporary"))
    path.write_bytes(b"checkpoint")
    for part in (b"x", b"y"):
        for _ in range(4):
            with temporary_path.open("ab") as file:
                file.write(part)
        temporary_path.replace(path)
    cluster.run_with_config("gc")
    assert [entry["size"] for entry in cluster.get_log(path)] == [4, 4, len(b"checkpoint")]


COMMIT_LOOP = """
import itertools, os, sys, time
descriptor = os.open(sys.argv[1], os.O_WRONLY)
for step in itertools.count():
    os.pwrite(descriptor, bytes([step % 256]) * 8192, 0)
    os.fsync(descriptor)
    time.sleep(0.01 * (step % 8))
"""


def test_clone_succeeds_while_the_revision_of_its_source_is_trimmed(start_cluster):
    cluster = start_cluster(meta=1, config={"maintenance.interval": "10ms", "maintenance.keep_revisions": 1})
    source = cluster.mounts[0] / "model"
    source.write_bytes(bytes(8192))
    names = [f"clone-{index}" for index in range(80)]
    with subprocess.Popen([sys.executable, "-c", COMMIT_LOOP, cluster.mounts[1] / "model"]) as writer:
        try:
            for name in names:
                cluster.run("clone", source, source.with_name(name))
        finally:
            writer.kill()
    clones = {(cluster.mounts[1] / name).read_bytes() for name in names}
    assert len(clones) > 1
    assert all(contents == contents[:1] * 8192 != b"" for contents in clones)
    assert sorted(os.listdir(source.parent)) == sorted([*names, "model"])
