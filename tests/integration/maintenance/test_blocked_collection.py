"""Collection beside a lost tree or from a copy of etcd, and `status` beside an unfinished sweep."""

import pytest

from support.backups import take_backup
from support.cold_files import MIB, publish_file
from support.etcd_members import run_status
from support.maintenance_support import assert_committed, collect_garbage, replace_disks
from support.s3_fixtures import list_objects_outside_log


@pytest.mark.parametrize("retainer", ["head", "history", "snapshot", "backup"])
def test_newer_garbage_is_collected_beside_a_lost_tree(start_s3_cluster, minio, prefix, retainer):
    cluster = start_s3_cluster(mounts=1)
    directory = cluster.mounts[0]
    contents = publish_file(directory / "model", MIB)
    sequence = cluster.get_log(directory / "model")[0]["sequence"]
    sizes = list_objects_outside_log(cluster, minio, f"{prefix}/chunks/")
    node_key = min(sizes, key=sizes.get)
    node = minio.send_request("GET", node_key)
    if retainer == "snapshot":
        cluster.run("snapshot", "create", directory, "best")
    if retainer == "backup":
        take_backup(cluster)
    if retainer in ("snapshot", "backup"):
        (directory / "model").unlink()
    cluster.restart("mount-0", is_cold=True)  # A mount obtains upload IDs in advance.
    publish_file(directory / "garbage", 8 * MIB)
    (directory / "garbage").unlink()
    newer_name = "model" if retainer == "history" else "newer"
    newer_contents = b"newer"
    (directory / newer_name).write_bytes(newer_contents)
    cluster.restart("mount-0", is_cold=True)  # Releases the pins.
    minio.send_request("DELETE", node_key)

    result = cluster.run_with_config("gc", check=False)
    assert (result.returncode, "is unreadable" in result.stderr) == (1, True), result.stderr
    minio.send_request("PUT", node_key, node)
    remaining_sizes = minio.list_objects(f"{prefix}/chunks/")
    assert sizes.keys() <= remaining_sizes.keys()
    assert sum(remaining_sizes.values()) < 3 * MIB
    assert_committed(cluster, newer_name, newer_contents)
    if retainer in ("head", "history"):
        assert_committed(cluster, f".sparsefs/revisions/model/{sequence}", contents)


def test_status_ignores_garbage_that_a_restarted_node_has_swept(start_cluster):
    cluster = start_cluster(meta=1, mounts=1, maintenance=0, backend="nodes")
    publish_file(cluster.mounts[0] / "model", MIB)
    publish_file(cluster.mounts[0] / "garbage", MIB)
    (cluster.mounts[0] / "garbage").unlink()
    take_backup(cluster)
    (cluster.mounts[0] / "model").unlink()
    cluster.restart("mount-0", is_cold=True)  # Releases the pins.
    cluster.kill("store-2")
    assert collect_garbage(cluster)["deleted_bytes"] > 0
    cluster.restart("store-0", "store-1", "store-2")
    assert run_status(cluster)["is_fully_redundant"]
    replace_disks(cluster, "store-0")  # Degrades the chunks that only the backup retains.
    assert not run_status(cluster)["is_fully_redundant"]
