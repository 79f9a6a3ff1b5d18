"""The S3 backend, on a real MinIO server. `make test-s3` also runs the backend-neutral tests of other files on it."""

import errno
import itertools
import json
import os
import signal
import socket
import ssl
import subprocess
import threading
import time
import tomllib
from urllib.parse import parse_qs, urlsplit

import pytest

from checker.faults import S3_FAULTS
from checker.runner import SHORT_FAULT_SECONDS, run_check
from checker.testbed import TestbedOptions
from harness.cluster import BINARY, Cluster, format_overrides, verify_delta_cycle, wait_until
from harness.minio_server import ACCESS_KEY, SECRET_KEY
from harness.s3_proxy import S3Proxy, format_error_document
from support.cold_files import KIB, MIB, CounterDelta, check_range, publish_file, run_in_threads
from support.etcd_members import kill_members, replace_disk
from support.maintenance_support import assert_committed, collect_garbage, get_maintenance_metric, run_fsck
from support.s3_fixtures import list_objects_outside_log


def run_failing_command(cluster, subcommand, config=None, **options):
    result = cluster.run_with_config(subcommand, *format_overrides(config or {}), check=False, **options)
    assert result.returncode == 1, result.stdout + result.stderr
    return result.stdout + result.stderr


def put_garbage(minio, prefix, chunk_ids):
    """Stores objects of upload ID 1, which is older than any pin."""
    keys = [f"{prefix}/chunks/{chunk_id[:2]}/{chunk_id[2:]}-1" for chunk_id in chunk_ids]
    run_in_threads(lambda key: minio.send_request("PUT", key, b"x"), keys, thread_count=8)
    return keys


def test_random_read_is_one_request_for_one_block(start_s3_cluster, proxy):
    cluster = start_s3_cluster()
    verify_delta_cycle(*cluster.mounts)
    contents = publish_file(cluster.mounts[0] / "file", 24 * MIB)
    with open(cluster.mounts[1] / "file", "rb") as file:
        check_range(file.fileno(), contents, 22 * MIB, 4 * KIB)
        counters = CounterDelta(cluster, cluster.mounts[1])
        proxy.requests.clear()
        for offset in (17 * MIB + 70 * KIB, 9 * MIB + 130 * KIB, 3 * MIB + 4 * KIB):
            check_range(file.fileno(), contents, offset, 4 * KIB)
        assert [request.method for request in proxy.requests] == ["GET"] * 3
        assert counters["store_received_bytes"] <= 3 * 67 * KIB
    assert cluster.get_stats(0)["store_sent_bytes"] <= 1.03 * 32 * MIB


def test_throttling_and_damage_in_transit_are_retried(start_s3_cluster, proxy):
    cluster = start_s3_cluster()
    fault_counters = {}

    def inject_fault(request):
        match next(fault_counters.setdefault((request.method, request.target), itertools.count())):
            case 0:
                return 503, format_error_document("SlowDown")
            case 1:
                return 500, format_error_document("InternalError")
            case 2 if request.method == "PUT":
                request.body = request.body[:-1] + bytes([request.body[-1] ^ 1])
            case 2 if "list-type" not in request.target and "/chunks/" in request.target:
                status, content = proxy.forward_request(request)
                return status, bytes([content[0] ^ 1]) + content[1:]

    proxy.intercept = inject_fault
    contents = verify_delta_cycle(*cluster.mounts)
    assert cluster.get_stats(0)["s3_throttled_requests"] > 0
    assert cluster.get_stats(1)["store_corrupt_replies"] > 0
    proxy.intercept = lambda request: None
    assert_committed(cluster, "checkpoint", contents)


@pytest.mark.parametrize(
    ("status", "code", "error_number"),
    [(503, "SlowDown", errno.EIO), (403, "AccessDenied", errno.EIO), (507, "XMinioStorageFull", errno.ENOSPC)],
)
def test_lasting_error_fails_fsync_and_a_later_one_commits(start_s3_cluster, proxy, status, code, error_number):
    cluster = start_s3_cluster({"mount.io_timeout": "4s"})
    contents = os.urandom(100 * KIB)
    with open(cluster.mounts[0] / "file", "wb", buffering=0) as file:
        file.write(contents)
        proxy.intercept = lambda request: (status, format_error_document(code))
        proxy.requests.clear()
        start_time = time.monotonic()
        with pytest.raises(OSError) as failure:
            os.fsync(file.fileno())
        assert failure.value.errno == error_number
        assert len(proxy.requests) < 30 + 10 * (time.monotonic() - start_time), "retries must back off"
        proxy.intercept = lambda request: None
        os.fsync(file.fileno())
    assert (cluster.mounts[1] / "file").read_bytes() == contents


def test_request_without_a_reply_ends_at_the_deadline_or_a_stop_request(start_s3_cluster, proxy):
    cluster = start_s3_cluster(mounts=0)
    release = threading.Event()
    proxy.intercept = lambda request: release.wait() and None
    try:
        assert "s3.endpoint" in run_failing_command(cluster, "fsck", {"meta.connect_timeout": "3s"}, timeout=60)
        proxy.requests.clear()
        command = [BINARY, "fsck", "--config", cluster.config_path, "--set=meta.connect_timeout=1h"]
        with subprocess.Popen(command) as process:
            wait_until(lambda: proxy.requests, "the first request")
            process.send_signal(signal.SIGTERM)
            assert process.wait(60) == 1
        assert len(proxy.requests) == 1
    finally:
        release.set()


def list_garbage(minio, prefix):
    """Returns the keys of put_garbage() that are left. The metadata log has chunks too."""
    return [key for key in minio.list_objects(f"{prefix}/chunks/") if key.endswith("-1")]


def test_sweep_pages_through_shards_and_keeps_other_objects(start_s3_cluster, minio, prefix, proxy):
    cluster = start_s3_cluster()
    contents = publish_file(cluster.mounts[0] / "file", 9 * MIB)
    for name in ("notes.txt", "chunks/00/notes.txt", f"chunks/00/{'0' * 62}-01", f"chunks/00/{'0' * 62}-{2**63}"):
        minio.send_request("PUT", f"{prefix}/{name}", b"x")
    put_garbage(minio, f"{prefix}/chunks/nested", ["0" * 64])
    expected_objects = list_objects_outside_log(cluster, minio, prefix)
    chunk_ids = [f"00{index:062x}" for index in range(1010)] + [f"{index:02x}{'f' * 62}" for index in range(0, 256, 5)]
    put_garbage(minio, prefix, chunk_ids)
    assert collect_garbage(cluster)["deleted_bytes"] == len(chunk_ids)
    assert list_objects_outside_log(cluster, minio, prefix) == expected_objects
    assert any("continuation-token" in request.target for request in proxy.requests)
    assert_committed(cluster, "file", contents)


def test_large_store_is_swept_by_shards_that_a_directory_bucket_can_list(start_s3_cluster, minio, prefix, proxy):
    cluster = start_s3_cluster(mounts=1)
    keys = put_garbage(minio, prefix, [f"{index:02x}{'f' * 62}" for index in range(256)])

    def list_without_end(request):
        match parse_qs(urlsplit(request.target).query).get("prefix"):
            case [key_prefix] if not key_prefix.endswith("/"):
                return 400, format_error_document("InvalidRequest")
            case [key_prefix] if key_prefix.endswith("/chunks/"):
                page = "<Name>b</Name><IsTruncated>true</IsTruncated><NextContinuationToken>x</NextContinuationToken>"
                return 200, f"<ListBucketResult>{page}</ListBucketResult>".encode()

    proxy.intercept = list_without_end
    assert collect_garbage(cluster)["deleted_bytes"] == len(keys)
    assert not list_garbage(minio, prefix)


def test_batch_delete_checks_the_result_of_each_key(start_s3_cluster, minio, prefix, proxy):
    cluster = start_s3_cluster(mounts=1)
    keys = put_garbage(minio, prefix, ["1" * 64, "2" * 64])

    def format_key_error(code):
        return f"<DeleteResult><Error><Key>{keys[1]}</Key><Code>{code}</Code></Error></DeleteResult>".encode()

    replies = [format_key_error("AccessDenied"), format_error_document("SlowDown"), format_key_error("InternalError")]
    proxy.intercept = lambda request: (200, replies.pop(0)) if request.method == "POST" and replies else None
    message = run_failing_command(cluster, "gc")
    assert "AccessDenied" in message and keys[1] in message
    collect_garbage(cluster)
    assert not replies
    assert list_garbage(minio, prefix) == keys[:1], "only the key that failed is sent again"


def test_fsck_names_files_with_damaged_or_missing_objects(start_s3_cluster, minio, prefix):
    cluster = start_s3_cluster()
    for index, name in enumerate(["damaged", "table", "truncated", "missing", "intact"]):
        publish_file(cluster.mounts[0] / name, (index + 1) * 256 * KIB)
    assert run_fsck(cluster) == []
    sizes = minio.list_objects(f"{prefix}/chunks/")
    damaged_key, table_key, truncated_key, missing_key, _ = sorted(sizes, key=sizes.get)[-5:]
    for key, offset in [(damaged_key, 5), (table_key, -64 * KIB - 1)]:
        content = bytearray(minio.send_request("GET", key))
        content[offset] ^= 1
        minio.send_request("PUT", key, bytes(content))
    minio.send_request("PUT", truncated_key, minio.send_request("GET", truncated_key)[:-1])
    minio.send_request("DELETE", missing_key)
    report = json.dumps(run_fsck(cluster))
    assert (
        all(f"/{name}" in report for name in ("damaged", "table", "truncated", "missing")) and "/intact" not in report
    )
    for name in ("damaged", "truncated", "missing"):
        with pytest.raises(OSError) as failure:
            (cluster.mounts[1] / name).read_bytes()
        assert failure.value.errno == errno.EIO


def test_good_copy_replaces_an_object_with_one_flipped_bit(start_s3_cluster, minio, prefix):
    cluster = start_s3_cluster()
    contents = publish_file(cluster.mounts[0] / "model", 8 * MIB)
    sizes = minio.list_objects(f"{prefix}/chunks/")
    key = max(sizes, key=sizes.get)
    damaged = bytearray(minio.send_request("GET", key))
    damaged[1000] ^= 1
    minio.send_request("PUT", key, bytes(damaged))
    (cluster.mounts[0] / "model").write_bytes(contents)
    assert cluster.get_stats(0)["unchanged_bytes"] == 4 * MIB
    is_equal = (cluster.mounts[1] / "model").read_bytes() == contents
    assert is_equal


def test_prefix_is_bound_to_one_cluster(start_s3_cluster, minio, prefix):
    owner = start_s3_cluster(mounts=1)
    publish_file(owner.mounts[0] / "file", MIB)
    expected_objects = list_objects_outside_log(owner, minio, prefix)
    with pytest.raises(RuntimeError, match="belongs to another cluster"):
        start_s3_cluster(mounts=0)
    empty = start_s3_cluster({"s3.prefix": f"empty/{prefix}"}, mounts=0)
    kill_members(empty, ["meta-0"])
    replace_disk(empty, "meta-0")
    empty.restart("meta-0")
    uses_bucket = {"s3.prefix": prefix}
    assert "belongs to another cluster" in run_failing_command(empty, "gc", uses_bucket)
    foreign = start_s3_cluster({"s3.prefix": f"foreign/{prefix}"}, mounts=1)
    assert "does not hold this cluster's marker" in run_failing_command(foreign, "gc", {"s3.prefix": prefix})
    assert "check s3.endpoint, s3.bucket and s3.prefix" in run_failing_command(owner, "gc", {"s3.prefix": "mistyped"})
    assert "keeps its chunks in S3" in run_failing_command(owner, "gc", {"store.backend": "nodes"})
    assert list_objects_outside_log(owner, minio, prefix) == expected_objects

    marker_key = f"{prefix}/cluster.json"
    marker = json.loads(minio.send_request("GET", marker_key))
    minio.send_request("PUT", marker_key, json.dumps(marker | {"version": 2}).encode())
    assert "format version 2" in run_failing_command(empty, "gc", uses_bucket)
    minio.send_request("DELETE", marker_key)
    assert "belongs to another cluster" in run_failing_command(empty, "gc", uses_bucket)


def test_running_collector_stops_deleting_when_the_marker_changes(start_s3_cluster, minio, prefix):
    cluster = start_s3_cluster({"maintenance.collection_interval": "1s", "maintenance.backup_interval": "0s"}, mounts=1)
    name = cluster.add_node("maintenance")["name"]
    minio.send_request("PUT", f"{prefix}/cluster.json", b'{"version":1,"cluster_id":"other"}')

    def count_refusals():
        return cluster.read_node_log(name).count("does not hold this cluster's marker")

    wait_until(count_refusals, "a refused sweep")
    keys = put_garbage(minio, prefix, ["1" * 64])
    failure_metric = 'maintenance_failures_total{task="collection"}'
    failure_count = get_maintenance_metric(cluster, failure_metric)
    wait_until(lambda: get_maintenance_metric(cluster, failure_metric) > failure_count + 1, "another refused sweep")
    assert list_garbage(minio, prefix) == keys


def test_wrong_settings_are_named_at_startup(start_s3_cluster, minio, tmp_path):
    cluster = start_s3_cluster(mounts=0)
    with socket.socket() as closed_port:
        closed_port.bind((minio.host, 0))
        endpoint = f"http://{minio.host}:{closed_port.getsockname()[1]}"
        config = {"s3.endpoint": endpoint, "meta.connect_timeout": "3s"}
        assert "check s3.endpoint" in run_failing_command(cluster, "fsck", config)
    assert "check s3.bucket" in run_failing_command(cluster, "status", {"s3.bucket": "absent"})
    for key, value in [
        ("store.backend", "gcs"),
        ("s3.bucket", ""),
        ("s3.bucket", "s3://bucket"),
        ("s3.prefix", "a/../b"),
        ("s3.endpoint", minio.address),
    ]:
        assert key in run_failing_command(cluster, "check-config", {key: value})

    environment = os.environ | {"AWS_SECRET_ACCESS_KEY": "wrong"}
    assert "check the AWS credentials" in run_failing_command(cluster, "fsck", env=environment)
    del environment["AWS_ACCESS_KEY_ID"], environment["AWS_SECRET_ACCESS_KEY"]
    assert environment["AWS_EC2_METADATA_DISABLED"] == "true"
    assert "no AWS credentials" in run_failing_command(cluster, "fsck", env=environment)
    credentials_path = tmp_path / "credentials"
    credentials_path.write_text(f"[team]\naws_access_key_id = {ACCESS_KEY}\naws_secret_access_key = {SECRET_KEY}\n")
    environment |= {"AWS_SHARED_CREDENTIALS_FILE": str(credentials_path), "AWS_PROFILE": "team"}
    report = json.loads(cluster.run_with_config("status", "--json", env=environment, check=False).stdout)
    assert report["s3"]["up"]


def test_https_endpoint_is_verified_against_the_ca_file(start_s3_cluster, minio):
    cluster = start_s3_cluster(mounts=1)
    paths = {
        key: cluster.directory / path for key, path in tomllib.loads(cluster.config_path.read_text())["tls"].items()
    }
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls_context.load_cert_chain(paths["certificate_file"], paths["key_file"])
    with S3Proxy(minio, tls_context) as tls_proxy:
        config = {"s3.endpoint": tls_proxy.endpoint}
        assert "check s3.endpoint" in run_failing_command(cluster, "fsck", config | {"meta.connect_timeout": "3s"})
        assert not tls_proxy.requests
        verify_delta_cycle(cluster.add_mount(config | {"s3.ca_file": paths["ca_file"]}), cluster.mounts[0])
        assert any(request.method == "PUT" for request in tls_proxy.requests)


def test_deployed_cluster_needs_no_store_hosts(minio, prefix, tmp_path):
    with socket.create_server((minio.host, 0)) as listener:
        base_port = listener.getsockname()[1] % 10000 + 10000
    config = minio.create_config(prefix) | {
        "deploy.meta_hosts": [minio.host],
        "deploy.mount_hosts": [minio.host] * 2,
        "deploy.listen_host": minio.host,
        "deploy.base_port": base_port,
        "deploy.data_directory": str(tmp_path / "data"),
        "mount.mountpoint": str(tmp_path / "mount"),
    }
    (tmp_path / "deployment.toml").write_text("".join(f"{key} = {json.dumps(config[key])}\n" for key in config))
    cluster = Cluster(tmp_path / "fleet/hosts" / minio.host, stores=0, meta=1)
    cluster.run("deploy", "--config", tmp_path / "deployment.toml", "--output", tmp_path / "fleet")
    with cluster:
        verify_delta_cycle(*cluster.mounts)
        assert f"s3://checkpoints/{prefix} is reachable" in cluster.run_with_config("status").stdout


def test_promises_hold_under_faults(tmp_path):
    options = TestbedOptions(BINARY, tmp_path / "records", tmp_path, worker_count=2, backend="s3")
    report = run_check(options, S3_FAULTS, SHORT_FAULT_SECONDS, duration=0)
    assert not report.violations, report.format_text()
    assert report.counts["faults"] == len(S3_FAULTS)
