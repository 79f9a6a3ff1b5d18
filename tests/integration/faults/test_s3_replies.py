"""Replies of a bucket, or of a gateway before it, that are not what their status says."""

import os

import pytest

from harness.cluster import wait_until
from harness.s3_proxy import format_error_document
from support.backups import list_backups
from support.cold_files import MIB, publish_file
from support.maintenance_support import assert_committed, collect_garbage

STATIC_PAGE = b"<html>Down for maintenance</html>"
STATIC_PAGE_HEADERS = {"ETag": '"6b40f1a2-21"', "Content-Type": "text/html"}


@pytest.mark.parametrize(
    "reply",
    [
        (200, b"<html>Down for maintenance</html>"),
        (200, b""),
        (200, b"", {"ETag": '"1"', "x-amz-checksum-crc32c": "AAAAAA=="}),
        (200, STATIC_PAGE, STATIC_PAGE_HEADERS),
        (200, b"", STATIC_PAGE_HEADERS),
    ],
    ids=["page", "empty", "other checksum", "static page", "empty static page"],
)
def test_put_needs_more_than_status_200(start_s3_cluster, proxy, reply):
    cluster = start_s3_cluster(mounts=1)
    replies = [reply] * 3
    proxy.intercept = lambda request: replies.pop() if replies and request.method == "PUT" else None
    assert_committed(cluster, "model", publish_file(cluster.mounts[0] / "model", 8 * MIB))
    assert not replies


@pytest.mark.parametrize("returns_checksum", [False, True])
def test_put_is_read_back_only_if_its_reply_has_no_checksum(start_s3_cluster, proxy, returns_checksum):
    cluster = start_s3_cluster(mounts=1)
    put_targets, read_targets = set(), set()

    def record_request(request):
        if "/anchor" not in request.target:  # The log's writer reads the anchor and its probe for their contents.
            (put_targets if request.method == "PUT" else read_targets).add(request.target)
        if request.method == "PUT" and not returns_checksum:
            return *proxy.forward_request(request), STATIC_PAGE_HEADERS

    proxy.intercept = record_request
    contents = publish_file(cluster.mounts[0] / "model", 8 * MIB)
    assert put_targets
    assert put_targets & read_targets == (set() if returns_checksum else put_targets)
    assert_committed(cluster, "model", contents)


def test_truncated_listing_is_retried(start_s3_cluster, proxy):
    cluster = start_s3_cluster(mounts=1)
    truncated_targets = set()

    def truncate_first_listing(request):
        if "list-type" in request.target and request.target not in truncated_targets:
            truncated_targets.add(request.target)
            status, body = proxy.forward_request(request)
            return status, body[: len(body) // 2]

    proxy.intercept = truncate_first_listing
    for command in (["gc"], ["metadata", "backup"]):
        result = cluster.run_with_config(*command, check=False)
        assert result.returncode == 0, result.stderr
    assert len(truncated_targets) == 1, "the chunks; the metadata log has the list of backups"


@pytest.mark.parametrize(("status", "code"), [(403, "InvalidTokenId"), (499, "ClientDisconnected")])
def test_transient_error_of_minio_is_retried(start_s3_cluster, proxy, status, code):
    cluster = start_s3_cluster()
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    replies = [(status, format_error_document(code))] * 5
    proxy.intercept = lambda request: replies.pop() if replies else None
    assert (cluster.mounts[1] / "model").read_bytes() == contents


FULL_DISK_DOCUMENT = b"<Error><Code>InternalError</Code><Message>write: no space left on device</Message></Error>"


def test_full_bucket_releases_the_automatic_backup(start_s3_cluster, proxy):
    cluster = start_s3_cluster({"maintenance.io_timeout": "4s"}, mounts=1)
    publish_file(cluster.mounts[0] / "model", 8 * MIB)
    cluster.add_node("maintenance")
    wait_until(lambda: list_backups(cluster, "--from-store"), "the automatic backup")
    cluster.kill("maintenance-0")
    proxy.intercept = lambda request: (500, FULL_DISK_DOCUMENT) if request.method == "PUT" else None
    (cluster.mounts[0] / "model").unlink()
    cluster.restart("mount-0", is_cold=True)  # Releases the pins.
    assert collect_garbage(cluster)["deleted_bytes"] > 8 * MIB


@pytest.mark.format_4
@pytest.mark.parametrize("is_backup_listed", [True, False], ids=["full disk", "unlisted backup"])
def test_full_bucket_without_a_log_releases_the_automatic_backup(start_s3_cluster, proxy, is_backup_listed):
    cluster = start_s3_cluster({"maintenance.io_timeout": "4s"}, mounts=1)
    publish_file(cluster.mounts[0] / "model", 8 * MIB)
    refusal = (500, FULL_DISK_DOCUMENT) if is_backup_listed else (507, format_error_document("XMinioStorageFull"))

    def is_list_entry_put(request):
        return request.method == "PUT" and "/backups/" in request.target

    proxy.intercept = lambda request: refusal if is_list_entry_put(request) and not is_backup_listed else None
    cluster.add_node("maintenance")
    wait_until(lambda: any(map(is_list_entry_put, list(proxy.requests))), "the automatic backup")
    wait_until(lambda: len(list_backups(cluster, "--from-store")) == int(is_backup_listed), "the list in the bucket")
    cluster.kill("maintenance-0")
    proxy.intercept = lambda request: refusal if request.method == "PUT" else None
    (cluster.mounts[0] / "model").unlink()
    cluster.restart("mount-0", is_cold=True)  # Releases the pins.
    assert collect_garbage(cluster)["deleted_bytes"] > 8 * MIB


@pytest.mark.parametrize(
    "reply",
    [
        (200, STATIC_PAGE),
        (200, b""),
        (200, STATIC_PAGE, STATIC_PAGE_HEADERS),
        (206, STATIC_PAGE, {**STATIC_PAGE_HEADERS, "Content-Range": "bytes 0-32/33"}),
        (416, b"<html><center>416 Requested Range Not Satisfiable</center><hr></html>", {"Content-Type": "text/html"}),
    ],
    ids=["page", "empty", "static page", "range of a page", "range beyond a page"],
)
def test_page_of_a_gateway_is_not_taken_for_a_damaged_object(start_s3_cluster, proxy, reply):
    cluster = start_s3_cluster()
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    replies = [reply] * 7
    proxy.intercept = lambda request: replies.pop() if replies else None
    with open(os.open(cluster.mounts[1] / "model", os.O_RDWR), "rb") as file:  # The page cache would retry.
        assert file.read() == contents
