"""A client of etcd's JSON gateway, and faults for the members' disks and processes."""

import base64
import contextlib
import http.client
import json
import os
import shutil
import signal
import ssl
import sys
from pathlib import Path

import pytest

from harness.cluster import BINARY
from harness.processes import wait_until

MEMBERS = ["meta-0", "meta-1", "meta-2"]
BUNDLED_ETCD_PROGRAM = BINARY.parents[1] / "libexec/sparsefs/etcd"
# etcd 3.4.16, which release 0.3.0 bundled.
PREVIOUS_ETCD_PROGRAM = Path(sys.prefix) / "bin/etcd"
# `make test-etcd` sets it, and `start_members` then runs that program.
OTHER_ETCD_PROGRAM = os.environ.get("SPARSEFS_TEST_ETCD")


class Etcd:
    """A client of the members' JSON gateways that records which writes were acknowledged."""

    def __init__(self, cluster):
        self.addresses = {node["name"]: node["address"] for node in cluster.list_nodes("meta")}
        tls = cluster.get_tls_files()
        self.tls_context = ssl.create_default_context(cafile=tls["ca_file"])
        self.tls_context.load_cert_chain(tls["certificate_file"], tls["key_file"])
        self.key_prefix = b"test"
        self.acknowledged_keys = set()

    def connect(self, name):
        return contextlib.closing(
            http.client.HTTPSConnection(self.addresses[name], context=self.tls_context, timeout=3)
        )

    def call(self, name, target, **request):
        with self.connect(name) as connection:
            return send_request(connection, target, request)

    def append_log_entries(self, name, count):
        with self.connect(name) as connection:
            for _ in range(count):
                wait_until(lambda: send_request(connection, "kv/put", {"key": encode(b"filler")}))

    def call_until_success(self, name, target, **request):
        return wait_until(lambda: self.call(name, target, **request), f"{target} at {name}")

    def write_keys(self, name, count=3):
        for _ in range(count):
            key = encode(self.key_prefix + b"/" + os.urandom(8))
            self.call_until_success(name, "kv/put", key=key)
            self.acknowledged_keys.add(key)

    def get_status(self, name):
        return self.call_until_success(name, "maintenance/status")

    def get_member_id(self, name):
        return self.get_status(name)["header"]["member_id"]

    def find_leader(self):
        leaders = (name for name in self.addresses if self.get_status(name).get("leader") == self.get_member_id(name))
        return next(leaders, None)

    def list_keys(self, name, prefix):
        reply = self.call_until_success(name, "kv/range", key=encode(prefix + b"/"), range_end=encode(prefix + b"0"))
        return {entry["key"] for entry in reply.get("kvs", [])}

    def assert_complete(self):
        """Every member is a voter and has every acknowledged write."""
        for name in self.addresses:
            assert self.list_keys(name, self.key_prefix) >= self.acknowledged_keys
            members = self.call_until_success(name, "cluster/member/list")["members"]
            assert sorted(member["name"] for member in members if not member.get("isLearner")) == list(self.addresses)


def send_request(connection, target, request):
    """Returns the reply, or None after any failure."""
    with contextlib.suppress(OSError, http.client.HTTPException):
        connection.request("POST", f"/v3/{target}", json.dumps(request))
        response = connection.getresponse()
        if response.status == 200:
            return json.load(response)
    connection.close()
    return None


def encode(data):
    return base64.b64encode(data).decode()


def decode(text):
    return base64.b64decode(text)


@pytest.fixture
def start_members(start_cluster):
    """A function that starts a cluster of metadata nodes, and returns it with a client."""

    def start(meta=3, mounts=0, maintenance=0, **settings):
        if OTHER_ETCD_PROGRAM:
            settings.setdefault("etcd_program", OTHER_ETCD_PROGRAM)
        config = {f"meta_node.{key}": value for key, value in settings.items()}
        cluster = start_cluster(meta=meta, stores=1, mounts=mounts, maintenance=maintenance, config=config)
        return cluster, Etcd(cluster)

    return start


def disguise_etcd(directory, program, version):
    """Returns a script that runs `program`, and that the supervisor takes for etcd `version`."""
    script = directory / f"etcd-{version}"
    script.write_text(f'#!/bin/sh\n[ "$1" != --version ] || exec echo etcd Version: {version}\nexec {program} "$@"\n')
    script.chmod(0o755)
    return script


@pytest.fixture
def previous_etcd(tmp_path):
    """etcd 3.4.16, for members that stand for those of an earlier release."""
    return disguise_etcd(tmp_path, PREVIOUS_ETCD_PROGRAM, "3.5.30")


def get_data_directory(cluster, name):
    return Path(cluster.get_node(name)["data_dir"])


def remove_filesystem_record(cluster, mount_name):
    """Makes the mount start like that of a new host."""
    (get_data_directory(cluster, mount_name) / "filesystem.json").unlink()


def kill_members(cluster, names):
    """Stops the members at nearly the same instant."""
    pids = cluster.get_running_pids()
    for name in sorted(names):
        os.killpg(pids[name], signal.SIGKILL)
    wait_until(lambda: not any(node["running"] for node in cluster.list_nodes("meta") if node["name"] in names))


def replace_disk(cluster, name, old_copy=None):
    shutil.rmtree(get_data_directory(cluster, name))
    if old_copy:
        shutil.copytree(old_copy, get_data_directory(cluster, name))


def copy_disk(cluster, name, destination):
    cluster.pause(name)
    shutil.copytree(get_data_directory(cluster, name), destination)
    cluster.resume(name)
    return destination


def wait_for_log(cluster, name, text, previous_count=0):
    wait_until(
        lambda: cluster.read_node_log(name).count(text) > previous_count,
        f"{text!r} in the log of {name}",
        interval=0.005,
    )


def request_recovery(cluster, name, option, **options):
    settings = [f"--set=meta_node.name={name}", f"--set=meta_node.data_directory={get_data_directory(cluster, name)}"]
    return cluster.run_with_config("metadata", "recover", option, *settings, **options)


def run_status(cluster):
    return json.loads(cluster.run_with_config("status", "--json", check=False).stdout)


def list_metadata_problems(cluster):
    return [problem for problem in run_status(cluster)["problems"] if problem.startswith("Metadata node")]


def list_log_services(cluster):
    """Returns the names of the metadata nodes whose log service is announced, the primary first."""
    prefix = b"sparsefs-log-service/"
    query = {"key": encode(prefix), "range_end": encode(prefix[:-1] + b"0"), "sort_target": "CREATE"}
    keys = Etcd(cluster).call_until_success("meta-0", "kv/range", **query).get("kvs", [])
    addresses = [decode(key["key"]).removeprefix(prefix).decode() for key in keys]
    names = {address: name for name, address in cluster.get_log_service_addresses().items()}
    return [names[address] for address in addresses if address in names]
