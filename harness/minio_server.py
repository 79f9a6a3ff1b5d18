"""A real MinIO server on loopback, with static keys and one bucket."""

import contextlib
import hashlib
import hmac
import http.client
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from urllib.parse import quote, urlencode
from xml.etree import ElementTree

BUCKET = "checkpoints"
ACCESS_KEY = "sparsefs-test"
SECRET_KEY = "sparsefs-test-secret"
REGION = "us-east-1"
TIMEOUT_SECONDS = 120


def install_test_credentials() -> None:
    """Hides the user's AWS and proxy settings from child processes, and turns off instance metadata look-ups."""
    for name in [name for name in os.environ if name.startswith("AWS_") or name.lower().endswith("_proxy")]:
        del os.environ[name]
    os.environ.update(
        AWS_ACCESS_KEY_ID=ACCESS_KEY,
        AWS_SECRET_ACCESS_KEY=SECRET_KEY,
        AWS_EC2_METADATA_DISABLED="true",
        AWS_CONFIG_FILE=os.devnull,
        AWS_SHARED_CREDENTIALS_FILE=os.devnull,
    )


def sign_request(method: str, host: str, path: str, query: str) -> dict[str, str]:
    """Returns the headers of AWS Signature Version 4. `query` is encoded and sorted."""
    timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    scope = f"{timestamp[:8]}/{REGION}/s3/aws4_request"
    headers = {"host": host, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": timestamp}
    header_names = ";".join(headers)
    header_lines = "".join(f"{name}:{value}\n" for name, value in headers.items())
    request = "\n".join([method, path, query, header_lines, header_names, "UNSIGNED-PAYLOAD"])
    message = "\n".join(["AWS4-HMAC-SHA256", timestamp, scope, hashlib.sha256(request.encode()).hexdigest()])
    key = f"AWS4{SECRET_KEY}".encode()
    for part in [*scope.split("/"), message]:
        key = hmac.digest(key, part.encode(), "sha256")
    fields = f"Credential={ACCESS_KEY}/{scope}, SignedHeaders={header_names}, Signature={key.hex()}"
    return headers | {"authorization": f"AWS4-HMAC-SHA256 {fields}"}


class MinioServer:
    """As a context manager it starts, then deletes its data. `parent_directory` defaults to $TMPDIR."""

    def __init__(self, parent_directory: Path | None = None) -> None:
        install_test_credentials()
        self.directory = Path(tempfile.mkdtemp(prefix="minio-", dir=parent_directory))
        # An address of its own keeps other programs from taking the port before a start or a restart.
        self.host = "127." + ".".join(str(byte % 250 + 2) for byte in os.urandom(3))
        with socket.create_server((self.host, 0)) as listener:
            self.address = f"{self.host}:{listener.getsockname()[1]}"
        self.endpoint = f"http://{self.address}"
        self.process: subprocess.Popen[bytes] | None = None
        (self.directory / "data" / BUCKET).mkdir(parents=True)

    def __enter__(self) -> "MinioServer":
        try:
            self.start()
        except BaseException:
            self.destroy()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        self.destroy()

    def start(self) -> None:
        environment = {
            "HOME": str(self.directory),
            "MINIO_ROOT_USER": ACCESS_KEY,
            "MINIO_ROOT_PASSWORD": SECRET_KEY,
            "MINIO_UPDATE": "off",
            "MINIO_CALLHOME_ENABLE": "off",
            "MINIO_BROWSER": "off",
            "MINIO_API_DELETE_CLEANUP_INTERVAL": "2s",  # Otherwise deleted objects use space for 5 minutes.
            "MINIO_PROMETHEUS_AUTH_TYPE": "public",
        }
        program = shutil.which("minio") or Path(sys.prefix) / "bin/minio"
        command = [str(program), "server", "--quiet", "--address", self.address, str(self.directory / "data")]
        log_path = self.directory / "minio.log"
        with log_path.open("ab") as log_file:
            self.process = subprocess.Popen(command, env=environment, stdout=log_file, stderr=log_file)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while self.process.poll() is None and time.monotonic() < deadline:
            with contextlib.suppress(OSError):
                self.list_objects("absent/")
                return
            time.sleep(0.05)
        raise RuntimeError(f"MinIO did not start: {log_path.read_text()}")

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()

    def destroy(self) -> None:
        self.kill()
        shutil.rmtree(self.directory, ignore_errors=True)

    def create_config(self, prefix: str = "sparsefs") -> dict[str, object]:
        options = {"endpoint": self.endpoint, "bucket": BUCKET, "prefix": prefix, "path_style": True}
        return {"store.backend": "s3"} | {f"s3.{name}": value for name, value in options.items()}

    def send_request(self, method: str, key: str, body: bytes = b"", query: dict[str, str] | None = None) -> bytes:
        """Raises OSError unless the status is 2xx."""
        path, query_text = f"/{BUCKET}/{quote(key)}", urlencode(sorted((query or {}).items()), quote_via=quote)
        headers = sign_request(method, self.address, path, query_text)
        with contextlib.closing(http.client.HTTPConnection(self.address, timeout=TIMEOUT_SECONDS)) as connection:
            connection.request(method, f"{path}?{query_text}", body, headers)
            response = connection.getresponse()
            content = response.read()
        if response.status >= 300:
            raise OSError(f"{method} {path} returned {response.status}: {content!r}")
        return content

    def list_objects(self, prefix: str = "") -> dict[str, int]:
        """Maps keys to sizes."""
        sizes: dict[str, int] = {}
        query = {"list-type": "2", "prefix": prefix}
        while True:
            page = ElementTree.fromstring(self.send_request("GET", "", query=query))
            for entry in page.iterfind("{*}Contents"):
                sizes[entry.findtext("{*}Key", "")] = int(entry.findtext("{*}Size", ""))
            if not (token := page.findtext("{*}NextContinuationToken")):
                return sizes
            query["continuation-token"] = token
