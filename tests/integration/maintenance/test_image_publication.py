"""The publication of a snapshot or backup tolerates another endpoint of its S3 prefix, but not a move."""

import base64
import json
import threading
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from harness.cluster import format_overrides, wait_until
from support.cold_files import MIB, publish_file
from support.file_model import TIMEOUT_SECONDS, BackgroundCall
from support.interceptors import Interceptor
from support.s3_fixtures import copy_prefix


def has_image_put(transaction):
    """Whether `transaction` stores the image of a pending snapshot or backup."""
    return any(
        has_image_put(operation.get("request_txn", {}))
        or b'"image":' in base64.b64decode(operation.get("request_put", {}).get("value", ""))
        for operation in transaction.get("success", [])
    )


@pytest.mark.parametrize("is_copy", [True, False])
@pytest.mark.parametrize("command", ["backup", "snapshot"])
def test_image_verifies_a_location_that_changes_before_its_publication(
    start_s3_cluster, minio, prefix, command, is_copy
):
    cluster = start_s3_cluster()
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    held_event, released_event = threading.Event(), threading.Event()

    def hold_image_put(body, forward):
        if has_image_put(json.loads(body or b"{}")):
            held_event.set()
            released_event.wait(TIMEOUT_SECONDS)
        return forward()

    with ExitStack() as exit_stack:
        etcd_address = cluster.read_config()["meta"]["endpoints"][0]
        interceptor = Interceptor(SimpleNamespace(cluster=cluster, exit_stack=exit_stack), etcd_address)
        exit_stack.callback(released_event.set)
        etcd_config = {"meta.endpoints": [interceptor.address]}
        if command == "snapshot":
            cluster.restart("mount-0", config=etcd_config, is_cold=True)
            arguments = ["snapshot", "create", cluster.mounts[0], "step"]
        else:
            arguments = ["metadata", "backup", "--config", cluster.config_path, *format_overrides(etcd_config)]
        interceptor.intercept = hold_image_put
        call = BackgroundCall(lambda: cluster.run(*arguments, check=False))
        wait_until(held_event.is_set, "the put of the image root")
        if is_copy:
            copy_prefix(minio, prefix, f"{prefix}-moved")
            config = {"s3.prefix": f"{prefix}-moved"}
        else:
            config = {"s3.endpoint": minio.create_config(prefix)["s3.endpoint"]}
        cluster.restart("mount-1", config=config, is_cold=True)
        released_event.set()
        assert call.result().returncode == int(is_copy), call.result().stderr
        cluster.run_with_config("fsck", *format_overrides(config))
        if command == "snapshot":
            snapshots = cluster.mounts[1] / ".sparsefs/snapshots"
            assert [(path / "model").read_bytes() for path in snapshots.iterdir()] == ([] if is_copy else [contents])
            cluster.kill("mount-0")  # Its interceptor ends with this block.
