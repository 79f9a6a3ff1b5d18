"""Helpers for the tests of metadata backups and recovery."""

import contextlib
import json
import shutil

from harness.cluster import wait_until
from support.etcd_members import replace_disk


def list_backups(cluster, *arguments):
    return json.loads(cluster.run_with_config("metadata", "backups", "--json", *arguments).stdout)


def take_backup(cluster, *arguments):
    return json.loads(cluster.run_with_config("metadata", "backup", "--json", *arguments).stdout)["id"]


def lose_etcd_disks(cluster):
    nodes = cluster.list_nodes("meta")
    for node in nodes:
        if node["running"]:
            cluster.kill(node["name"])
    for node in nodes:
        shutil.rmtree(node["data_dir"])
    cluster.restart(*(node["name"] for node in nodes))


def restore_metadata(cluster, *arguments, **options):
    return cluster.run_with_config("metadata", "restore", *arguments, **options)


def start_from_disk(cluster, disk):
    """Restarts the single member with another disk."""
    cluster.kill("meta-0")
    replace_disk(cluster, "meta-0", disk)
    cluster.restart("meta-0")


def list_stored_objects(cluster):
    """Returns the bucket's chunks, or the number of fragments on each store node."""
    if cluster.minio:
        return cluster.minio.list_objects("sparsefs/chunks/")
    return [cluster.get_metric(node["name"], "node_fragments") for node in cluster.list_nodes("store")]


def has_contents(path, contents):
    try:
        return path.read_bytes() == contents
    except OSError:
        return False


def read_recovery_record(cluster, name):
    with open(f"{cluster.get_node(name)['data_dir']}/recovery.json") as file:
        return file.read()


def wait_for_recovery_records(cluster):
    """Waits until each store node has copied the placement map with all nodes, which it polls once a second."""
    names = [node["name"] for node in cluster.list_nodes("store")]

    def is_current(name):
        with contextlib.suppress(FileNotFoundError, ValueError):
            record = json.JSONDecoder().raw_decode(read_recovery_record(cluster, name))[0]
            return len(json.loads(record["placement_map"])["members"]) == len(names)

    wait_until(lambda: all(map(is_current, names)), "the nodes' copies of the placement map")
