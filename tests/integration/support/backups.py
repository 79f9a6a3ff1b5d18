"""Helpers for the tests of metadata backups and recovery."""

import contextlib
import json
import shutil
import socket
import subprocess

from harness.cluster import format_overrides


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


@contextlib.contextmanager
def run_second_etcd(cluster, directory):
    """Yields the arguments that make a command use it. It has the cluster's CA."""
    host = cluster.get_node("meta-0")["address"].partition(":")[0]
    with socket.create_server((host, 0)) as first, socket.create_server((host, 0)) as second:
        client_address, peer_address = (f"{host}:{server.getsockname()[1]}" for server in (first, second))
    settings = {"name": "second", "data_directory": directory, "members": [f"second={peer_address}"]}
    settings |= {"client_address": client_address, "peer_address": peer_address}
    overrides = format_overrides({f"meta_node.{key}": value for key, value in settings.items()})
    with subprocess.Popen([cluster.binary, "meta", "--config", cluster.config_path, *overrides]) as process:
        try:
            yield format_overrides({"meta.endpoints": [client_address], "meta.connect_timeout": "2m"})
        finally:
            process.terminate()
