"""Keeps a cluster of this release at format version 4, as an older mount does during an upgrade."""

import contextlib
import json
import shutil
import threading

from support.etcd_members import Etcd, encode

GENERATION = b'"\n{"sequence_offset":0,"is_restoring":false,"min_format_version":4}'
OLD_HOST_KEY = b"sparsefs/host/" + b"0" * 32
OLD_HOST = {"format_version": 4, "name": "old", "peer_address": "", "role": "mount", "time": 0}


@contextlib.contextmanager
def hold_format_4(cluster, minio):
    """Erases the running cluster and formats it again. `minio` has its bucket, if any.

    Yields a function that removes the older mount.
    """
    cluster.down()
    for node in cluster.list_nodes():
        shutil.rmtree(node["data_dir"], ignore_errors=True)
    for key in minio.list_objects(cluster.read_config()["s3"]["prefix"] + "/") if minio else []:
        minio.send_request("DELETE", key)
    names = {
        role: [node["name"] for node in cluster.list_nodes() if node["role"] == role] for role in ("meta", "store")
    }
    cluster.restart(*names["meta"])
    etcd, stop_event = Etcd(cluster), threading.Event()
    heartbeat = {"key": encode(OLD_HOST_KEY), "value": encode(json.dumps(OLD_HOST).encode())}
    etcd.call_until_success("meta-0", "kv/put", key=encode(b"sparsefs-epoch"), value=encode(GENERATION))
    etcd.call_until_success("meta-0", "kv/put", **heartbeat)

    def send_heartbeats():
        while not stop_event.wait(1):
            etcd.call("meta-0", "kv/put", **heartbeat)

    thread = threading.Thread(target=send_heartbeats)
    thread.start()

    def remove_old_mount():
        stop_event.set()
        thread.join()
        etcd.call_until_success("meta-0", "kv/deleterange", key=encode(OLD_HOST_KEY))

    try:
        if names["store"]:
            cluster.restart(*names["store"])
        cluster.run_with_config("format")
        cluster.up()
        assert json.loads(cluster.run_with_config("status", "--json", check=False).stdout)["format"]["version"] == 4
        yield remove_old_mount
    finally:
        stop_event.set()
        thread.join()
