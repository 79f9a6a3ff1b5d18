"""Fixtures for clusters on a MinIO server, behind a proxy."""

import uuid

import pytest

from harness.minio_server import MinioServer
from harness.processes import wait_until
from harness.s3_proxy import S3Proxy
from support.etcd_members import run_status


@pytest.fixture(scope="module")
def minio():
    with MinioServer() as server:
        yield server


@pytest.fixture
def prefix():
    return f"tests/{uuid.uuid4().hex}"


@pytest.fixture
def proxy(minio):
    with S3Proxy(minio) as server:
        yield server


@pytest.fixture
def start_s3_cluster(start_cluster, minio, prefix, proxy):
    """Starts a cluster on `prefix`, through the proxy. Only `gc` deletes, and every cold read reaches the bucket."""

    def start(config=None, mounts=2, **options):
        defaults = minio.create_config(prefix) | {"s3.endpoint": proxy.endpoint, "cache.use_peers": False}
        return start_cluster(
            stores=0, meta=1, maintenance=0, mounts=mounts, config=defaults | (config or {}), **options
        )

    return start


def is_anchor_put(request):
    return request.method == "PUT" and request.target.endswith("/anchor")


def copy_prefix(minio, source, target):
    for key in minio.list_objects(f"{source}/"):
        minio.send_request("PUT", target + key.removeprefix(source), minio.send_request("GET", key))


def list_objects_outside_log(cluster, minio, prefix):
    upload_ids = wait_until(lambda: run_status(cluster)["log"].get("upload_ids"), "a checkpoint")
    suffixes = ("/anchor", *(f"-{upload_id}" for upload_id in upload_ids))
    return {key: size for key, size in minio.list_objects(prefix).items() if not key.endswith(suffixes)}
