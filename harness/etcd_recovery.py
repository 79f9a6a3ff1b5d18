"""Faults that take a cluster's etcd back in time, or give it a rival."""

import contextlib
import shutil
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import Cluster, format_overrides


def copy_etcd_disk(cluster: Cluster, name: str, destination: Path) -> Path:
    cluster.pause(name)
    try:
        return Path(shutil.copytree(Path(cluster.get_node(name)["data_dir"]).resolve(), destination))
    finally:
        cluster.resume(name)


@contextlib.contextmanager
def run_second_etcd(cluster: Cluster, directory: Path, *, is_survivor: bool = False) -> Iterator[list[str]]:
    """Yields the arguments that make a command use it, once it serves. It has the cluster's CA.

    With `is_survivor`, `directory` is a copy of a member's disk, from which it recovers a new cluster.
    """
    host = cluster.get_node("meta-0")["address"].partition(":")[0]
    with socket.create_server((host, 0)) as first, socket.create_server((host, 0)) as second:
        client_address, peer_address = (f"{host}:{server.getsockname()[1]}" for server in (first, second))
    settings = {"name": "second", "data_directory": directory, "members": [f"second={peer_address}"]}
    settings |= {"client_address": client_address, "peer_address": peer_address}
    arguments = format_overrides({"meta.endpoints": [client_address], "meta.connect_timeout": "2m"})
    overrides = arguments + format_overrides({f"meta_node.{key}": value for key, value in settings.items()})
    if is_survivor:
        cluster.run_with_config("metadata", "recover", "--new-cluster", *overrides)
    with subprocess.Popen([cluster.binary, "meta", "--config", cluster.config_path, *overrides]) as process:
        try:
            cluster.run_with_config("metadata", "backups", *arguments)
            yield arguments
        finally:
            process.terminate()
