"""An upload that is in progress while the cluster moves to a copy of its S3 prefix is never published."""

import errno
import os
import random
import threading
from contextlib import contextmanager

import pytest

from harness.cluster import format_overrides, wait_until
from harness.s3_proxy import format_error_document
from support.cold_files import KIB, MIB, publish_file
from support.file_model import TIMEOUT_SECONDS, BackgroundCall, expect_errno
from support.maintenance_support import commit_deltas, get_maintenance_metric
from support.s3_fixtures import copy_prefix


def is_chunk_put(request, prefix):
    return request.method == "PUT" and f"/{prefix}/chunks/" in request.target


@pytest.fixture
def create_destination(minio, prefix):
    """A function that returns the settings of a new copy of the prefix, or of an alias of it."""

    def create(is_copy):
        if not is_copy:
            return {"s3.endpoint": minio.create_config(prefix)["s3.endpoint"]}
        copy_prefix(minio, prefix, f"{prefix}-moved")
        return {"s3.prefix": f"{prefix}-moved"}

    return create


@contextmanager
def hold_chunk_puts(proxy, prefix):
    """Yields a function that waits for the first one."""
    held_event, released_event = threading.Event(), threading.Event()

    def hold_put(request):
        if is_chunk_put(request, prefix):
            held_event.set()
            released_event.wait(TIMEOUT_SECONDS)

    proxy.intercept = hold_put
    try:
        yield lambda: wait_until(held_event.is_set, "a put")
    finally:
        released_event.set()


@pytest.mark.parametrize(("is_copy", "has_uploads"), [(True, True), (True, False), (False, True)])
def test_handover_is_refused_if_its_prefix_lacks_the_uploads(
    start_s3_cluster, proxy, prefix, create_destination, is_copy, has_uploads
):
    cluster = start_s3_cluster({"mount.io_timeout": "20s"})
    base, delta = publish_file(cluster.mounts[0] / "model", 16 * MIB), os.urandom(16 * MIB)
    config = create_destination(is_copy)
    with (cluster.mounts[0] / "model").open("r+b", buffering=0) as file:
        if has_uploads:
            file.write(delta)
            wait_until(lambda: cluster.get_stats(cluster.mounts[0])["dirty_bytes"] == 0, "the upload")
        result = cluster.run_cluster_command("restart", "mount-0", *format_overrides(config), check=False)
        if is_copy and has_uploads:
            with expect_errno(errno.EIO):
                os.fsync(file.fileno())
            with expect_errno(errno.EIO):
                file.close()
            assert "the uploads of unsynced writes" in result.stderr
        else:
            assert result.returncode == 0, result.stderr
            file.write(b"" if has_uploads else delta)
            os.fsync(file.fileno())
    cluster.restart("mount-1", config=config, is_cold=True)
    assert (cluster.mounts[1] / "model").read_bytes() == (base if is_copy and has_uploads else delta)


def test_handover_with_uploads_is_refused_if_the_copy_refuses_puts(start_s3_cluster, proxy, prefix, create_destination):
    cluster = start_s3_cluster({"mount.io_timeout": "20s"})
    publish_file(cluster.mounts[0] / "model", 16 * MIB)
    delta = os.urandom(16 * MIB)
    config = create_destination(is_copy=True)
    refusal = (403, format_error_document("AccessDenied"))
    with (cluster.mounts[0] / "model").open("r+b", buffering=0) as file:
        file.write(delta)
        wait_until(lambda: cluster.get_stats(cluster.mounts[0])["dirty_bytes"] == 0, "the upload")
        proxy.intercept = lambda request: refusal if request.method == "PUT" and "-moved/" in request.target else None
        result = cluster.run_cluster_command("restart", "mount-0", *format_overrides(config), check=False)
        proxy.intercept = lambda request: None
        os.fsync(file.fileno())
    assert (cluster.mounts[1] / "model").read_bytes() == delta
    assert "the uploads of unsynced writes" in result.stderr


def test_handover_to_an_outdated_copy_is_refused_if_that_refuses_puts(start_s3_cluster, proxy, create_destination):
    cluster = start_s3_cluster()
    config = create_destination(is_copy=True)
    contents = publish_file(cluster.mounts[1] / "model", MIB)
    refusal = (403, format_error_document("AccessDenied"))
    proxy.intercept = lambda request: refusal if request.method == "PUT" and "-moved/" in request.target else None
    assert cluster.run_cluster_command("restart", "mount-0", *format_overrides(config), check=False).returncode != 0
    assert (cluster.mounts[0] / "model").read_bytes() == contents


@pytest.mark.parametrize("is_copy", [True, False])
def test_compaction_replaces_no_head_with_chunks_of_a_former_prefix(
    start_s3_cluster, proxy, prefix, create_destination, is_copy
):
    cluster = start_s3_cluster({"maintenance.backup_interval": "0s", "maintenance.interval": "1s"}, mounts=1)
    contents = bytearray(publish_file(cluster.mounts[0] / "model", 4 * MIB))
    commit_deltas(cluster.mounts[0] / "model", contents, random.Random(1), 800, 100, KIB)
    with hold_chunk_puts(proxy, prefix) as wait_for_put:
        cluster.add_node("maintenance")
        wait_for_put()
        cluster.restart("mount-0", config=create_destination(is_copy), is_cold=True)
    metric_names = ["compaction_replaced_heads_total", *(["compaction_failures_total"] if is_copy else [])]
    wait_until(lambda: any(get_maintenance_metric(cluster, name) for name in metric_names), "the end of the compaction")
    assert (cluster.mounts[0] / "model").read_bytes() == contents


@pytest.mark.parametrize("is_copy", [True, False])
@pytest.mark.parametrize("command", ["backup", "snapshot"])
def test_image_in_a_former_prefix_is_not_published(
    start_s3_cluster, proxy, prefix, create_destination, command, is_copy
):
    cluster = start_s3_cluster()
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    arguments = {
        "backup": ["metadata", "backup", "--config", cluster.config_path],
        "snapshot": ["snapshot", "create", cluster.mounts[0], "step"],
    }[command]
    with hold_chunk_puts(proxy, prefix) as wait_for_put:
        call = BackgroundCall(lambda: cluster.run(*arguments, check=False))
        wait_for_put()
        config = create_destination(is_copy)
        cluster.restart("mount-1", config=config, is_cold=True)
    assert call.result().returncode == int(is_copy), call.result().stderr
    cluster.run_with_config("fsck", *format_overrides(config))
    assert (cluster.mounts[1] / "model").read_bytes() == contents


JSON_PAGE = 200, b'{"status":"maintenance"}', {"ETag": '"6b40f1a2-18"', "Content-Type": "application/json"}


def answer_with_pages(proxy, target_part):
    """Returns the replies that have not been sent."""
    replies = [JSON_PAGE] * 3
    proxy.intercept = lambda request: (
        replies.pop() if replies and request.method == "GET" and target_part in request.target else None
    )
    return replies


def test_page_of_a_gateway_does_not_verify_a_former_prefix(start_s3_cluster, proxy, prefix, create_destination):
    cluster = start_s3_cluster({"mount.io_timeout": "20s"})
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    cluster.restart("mount-1", config=create_destination(is_copy=True), is_cold=True)
    replies = answer_with_pages(proxy, f"/{prefix}/locations/")
    with expect_errno(errno.EIO), (cluster.mounts[0] / "model").open("r+b", buffering=0) as file:
        file.write(b"edit")
    assert not replies
    assert (cluster.mounts[1] / "model").read_bytes() == contents


def test_page_of_a_gateway_does_not_verify_an_outdated_copy(start_s3_cluster, proxy, prefix, create_destination):
    cluster = start_s3_cluster()
    config = create_destination(is_copy=True)
    publish_file(cluster.mounts[0] / "model", MIB)
    replies = answer_with_pages(proxy, f"/{prefix}-moved/chunks/")
    arguments = ["mount-1", "--cold", *format_overrides(config)]
    assert "copy the prefix again" in cluster.run_cluster_command("restart", *arguments, check=False).stderr
    assert not replies
