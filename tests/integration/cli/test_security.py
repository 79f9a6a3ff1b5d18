"""Only holders of a certificate from the cluster's CA get data or metadata, and local files are private."""

import contextlib
import http.client
import os
import socket
import ssl
import stat
from pathlib import Path

import pytest

from harness.cluster import run_sparsefs, verify_delta_cycle
from harness.processes import list_child_pids

LISTEN_STATE = "0A"


def list_open_files(pid):
    targets = {}
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets[link] = os.readlink(link)
    return targets


def list_listening_addresses(node):
    """Returns the addresses on which the node's own processes listen, according to the kernel."""
    sockets = {
        target for pid in [node["pid"], *list_child_pids(node["pid"])] for target in list_open_files(pid).values()
    }
    addresses = set()
    for table in ("tcp", "tcp6"):
        for fields in map(str.split, Path("/proc/net", table).read_text().splitlines()[1:]):
            if fields[3] == LISTEN_STATE and f"socket:[{fields[9]}]" in sockets:
                assert table == "tcp", f"{node['name']} listens on the IPv6 address {fields[1]}"
                host, port = fields[1].split(":")
                addresses.add(f"{socket.inet_ntoa(bytes.fromhex(host)[::-1])}:{int(port, 16)}")
    return addresses


def request_version(address, ca_file, identity_directory):
    """Returns the HTTP status, or raises if the server refuses the connection."""
    context = ssl.create_default_context(cafile=ca_file)
    if identity_directory:
        context.load_cert_chain(identity_directory / "node.pem", identity_directory / "node.key")
    with contextlib.closing(http.client.HTTPSConnection(address, context=context, timeout=60)) as connection:
        connection.request("GET", "/version")
        return connection.getresponse().status


def test_every_data_port_requires_a_certificate_of_the_cluster(shared_cluster, tmp_path):
    ca_directory = shared_cluster.directory / "ca"
    run_sparsefs("certificate", "issue", "--ca", ca_directory, "--output", tmp_path / "member", "new-host")
    run_sparsefs("certificate", "create-ca", "--ca", tmp_path / "other-ca")
    run_sparsefs("certificate", "issue", "--ca", tmp_path / "other-ca", "--output", tmp_path / "foreign", "new-host")
    for node in shared_cluster.list_nodes():
        addresses = list_listening_addresses(node) - {node["metrics_address"]}
        assert len(addresses) == {"meta": 3, "store": 1, "mount": 1, "maintenance": 0}[node["role"]]
        for address in addresses:
            assert address.split(":")[0] == node["metrics_address"].split(":")[0]
            assert request_version(address, ca_directory / "ca.pem", tmp_path / "member") >= 200
            for identity_directory in (None, tmp_path / "foreign"):
                with pytest.raises((ssl.SSLError, ConnectionResetError, BrokenPipeError)):
                    request_version(address, ca_directory / "ca.pem", identity_directory)
            connection = http.client.HTTPConnection(address, timeout=60)
            with contextlib.closing(connection), contextlib.suppress(ConnectionError, http.client.BadStatusLine):
                connection.request("GET", "/version")
                assert connection.getresponse().status == 400


def test_metrics_hold_no_file_names(shared_cluster, shared_directories):
    verify_delta_cycle(*shared_directories, "confidential-name")
    for node in shared_cluster.list_nodes():
        text = shared_cluster.get_metrics_text(node["name"])
        assert f'sparsefs_node_ready{{role="{node["role"]}"}} 1' in text and "confidential" not in text


def test_mount_with_a_foreign_certificate_is_refused(shared_cluster, tmp_path):
    run_sparsefs("certificate", "create-ca", "--ca", tmp_path / "ca")
    run_sparsefs("certificate", "issue", "--ca", tmp_path / "ca", "--output", tmp_path, "new-host")
    settings = [f"--set=tls.certificate_file={tmp_path}/node.pem", f"--set=tls.key_file={tmp_path}/node.key"]
    result = shared_cluster.run_with_config("mount", *settings, "--set=meta.connect_timeout=5s", tmp_path, check=False)
    assert result.returncode == 1 and "certificate" in result.stderr


def test_keys_data_staging_and_caches_are_private_under_a_permissive_umask(start_cluster):
    previous_umask = os.umask(0)
    try:
        cluster = start_cluster(stores=1, meta=1, maintenance=0)
    finally:
        os.umask(previous_umask)
    verify_delta_cycle(*cluster.mounts)
    paths = [
        cluster.directory / name for name in ("ca/ca.key", "tls/node.key", "logs", "cluster.json", "sparsefs.toml")
    ]
    nodes = cluster.list_nodes()
    paths += [Path(node["data_dir"]) for node in nodes]
    with open(cluster.mounts[0] / "checkpoint", "r+b", buffering=0) as file:
        file.write(b"staged")
        for node in cluster.list_nodes("mount"):
            links = [
                link for link, target in list_open_files(node["pid"]).items() if target.startswith(node["data_dir"])
            ]
            assert links, f"{node['name']} has no staging or cache file open"
            paths += links
        for path in paths:
            assert stat.S_IMODE(path.stat().st_mode) & 0o077 == 0, f"{path} is accessible to other users"
