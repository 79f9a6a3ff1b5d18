"""Credentials, clocks, proxies and partial implementations of S3."""

import calendar
import datetime
import email.utils
import json
import os
import time

import pytest

from harness.cluster import verify_delta_cycle, wait_until
from harness.minio_server import ACCESS_KEY, SECRET_KEY
from harness.s3_proxy import S3Proxy, format_error_document
from support.cold_files import MIB, publish_file
from support.file_model import BackgroundCall


def get_header(request, name):
    return next((value for key, value in request.headers.items() if key.lower() == name), None)


@pytest.fixture
def without_static_keys(monkeypatch, minio):
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    assert os.environ["AWS_EC2_METADATA_DISABLED"] == "true"


@pytest.mark.parametrize("code", ["ExpiredToken", "TokenRefreshRequired"])
def test_expired_token_is_retried(start_s3_cluster, proxy, code):
    cluster = start_s3_cluster()
    contents = publish_file(cluster.mounts[0] / "file", MIB)
    replies = [(400, format_error_document(code))] * 3
    proxy.intercept = lambda request: replies.pop() if replies else None
    assert (cluster.mounts[1] / "file").read_bytes() == contents
    assert not replies


def test_first_read_after_a_clock_step_succeeds(start_s3_cluster, proxy):
    cluster = start_s3_cluster()
    contents = publish_file(cluster.mounts[0] / "file", MIB)
    rejected_requests = []

    def reject_skewed_request(request):
        server_time = time.time() + 600  # MinIO, behind the proxy, accepts 15 minutes.
        if abs(calendar.timegm(time.strptime(get_header(request, "x-amz-date"), "%Y%m%dT%H%M%SZ")) - server_time) > 300:
            rejected_requests.append(request)
            date = email.utils.formatdate(server_time, usegmt=True)
            return 403, format_error_document("RequestTimeTooSkewed"), {"Date": date}

    proxy.intercept = reject_skewed_request
    assert (cluster.mounts[1] / "file").read_bytes() == contents
    assert rejected_requests


@pytest.mark.usefixtures("without_static_keys")
def test_rotated_key_shows_in_status_and_is_reloaded(start_s3_cluster, proxy, monkeypatch, tmp_path):
    def write_key(path, secret):
        path.write_text(f"[default]\naws_access_key_id = {ACCESS_KEY}\naws_secret_access_key = {secret}\n")

    def list_key_problems():
        environment = os.environ | {"AWS_SHARED_CREDENTIALS_FILE": str(tmp_path / "operator")}
        report = json.loads(cluster.run_with_config("status", "--json", check=False, env=environment).stdout)
        return [problem for problem in report["problems"] if "check the AWS credentials" in problem]

    write_key(tmp_path / "operator", SECRET_KEY)
    write_key(tmp_path / "mount", SECRET_KEY)
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(tmp_path / "mount"))
    cluster = start_s3_cluster()
    contents = publish_file(cluster.mounts[0] / "file", MIB)
    # One rejection makes the mount load a key that the server refuses.
    write_key(tmp_path / "mount", "revoked")
    replies = [(403, format_error_document("InvalidAccessKeyId"))]
    proxy.intercept = lambda request: replies.pop() if replies and "/chunks/" in request.target else None
    read = BackgroundCall((cluster.mounts[1] / "file").read_bytes)
    assert "mount-1" in wait_until(list_key_problems, "status to name the host")[0]
    write_key(tmp_path / "mount", SECRET_KEY)
    assert read.result() == contents
    wait_until(lambda: not list_key_problems(), "status to forget the problem")


@pytest.mark.usefixtures("without_static_keys")
def test_read_waits_for_a_credential_source_that_is_down(start_s3_cluster, minio, proxy, monkeypatch):
    def issue_credentials(request):
        expiry = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=2)
        document = {"AccessKeyId": ACCESS_KEY, "SecretAccessKey": SECRET_KEY, "Token": ""}
        return 200, json.dumps(document | {"Expiration": expiry.strftime("%Y-%m-%dT%H:%M:%SZ")}).encode()

    with S3Proxy(minio) as issuer:
        issuer.intercept = issue_credentials
        monkeypatch.setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", f"{issuer.endpoint}/credentials")
        cluster = start_s3_cluster()
        contents = publish_file(cluster.mounts[0] / "file", MIB)
        issuer.intercept = lambda request: (500, b"")
        proxy.intercept = lambda request: (400, format_error_document("ExpiredToken"))
        issuer.requests.clear()
        read = BackgroundCall((cluster.mounts[1] / "file").read_bytes)
        wait_until(lambda: len(issuer.requests) > 5, "requests for new credentials")
        assert all(get_header(request, "authorization") for request in proxy.requests)
        issuer.intercept = issue_credentials
        proxy.intercept = lambda request: None
        assert read.result() == contents


def test_server_that_refuses_conditional_puts_can_be_used(start_s3_cluster, proxy):
    refusal = (501, format_error_document("NotImplemented"))
    proxy.intercept = lambda request: refusal if get_header(request, "if-none-match") else None
    verify_delta_cycle(*start_s3_cluster().mounts)
    assert any(get_header(request, "if-none-match") for request in proxy.requests)


@pytest.mark.parametrize("is_exempt", [False, True])
def test_proxy_variables_apply(start_s3_cluster, minio, proxy, monkeypatch, is_exempt):
    monkeypatch.setenv("http_proxy", proxy.endpoint)
    monkeypatch.setenv("no_proxy", minio.host if is_exempt else "")
    verify_delta_cycle(*start_s3_cluster({"s3.endpoint": minio.endpoint}).mounts)
    assert bool(proxy.requests) != is_exempt
