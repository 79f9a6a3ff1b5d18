"""An HTTP proxy through which a test decides the fate of each request."""

import contextlib
import http.client
import ssl
import threading
from abc import ABC, abstractmethod
from collections.abc import Mapping
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

TIMEOUT_SECONDS = 180

# The status, the body, and optionally headers.
type Reply = tuple[int, bytes] | tuple[int, bytes, dict[str, str]]


@dataclass
class Request:
    method: str
    target: str
    headers: dict[str, str]
    body: bytes


def create_tls_contexts(tls_files: Mapping[str, Path]) -> tuple[ssl.SSLContext, ssl.SSLContext]:
    """Returns a server and a client context, from the paths of a [tls] section."""
    contexts = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    for context in contexts:
        context.load_cert_chain(tls_files["certificate_file"], tls_files["key_file"])
        context.load_verify_locations(tls_files["ca_file"])
    return contexts


def send_request(
    address: str, request: Request, tls: ssl.SSLContext | None, timeout_seconds: float
) -> tuple[int, bytes, dict[str, str]]:
    """Returns the status, the body and, of the headers, the ETag and the checksum of an upload."""
    connection = (
        http.client.HTTPSConnection(address, timeout=timeout_seconds, context=tls)
        if tls
        else http.client.HTTPConnection(address, timeout=timeout_seconds)
    )
    with contextlib.closing(connection):
        connection.request(request.method, request.target, request.body, request.headers)
        response = connection.getresponse()
        names = ["ETag", "x-amz-checksum-crc32c"] if request.method == "PUT" else ["ETag"]
        return response.status, response.read(), {name: value for name in names if (value := response.getheader(name))}


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: "HttpProxy"

    def handle_request(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        reply = self.server.compute_reply(Request(self.command, self.path, dict(self.headers), body))
        self.close_connection = reply is None
        if reply is not None:
            self.send_response_only(reply[0])
            for name, value in {"Content-Length": str(len(reply[1])), **(reply[2] if len(reply) > 2 else {})}.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(reply[1])

    do_GET = do_PUT = do_POST = do_DELETE = handle_request


class HttpProxy(ThreadingHTTPServer, ABC):
    """Serves on a free port of `host` until the context manager exits."""

    request_queue_size = 256

    def __init__(
        self,
        host: str,
        target_address: str,
        server_tls: ssl.SSLContext | None = None,
        client_tls: ssl.SSLContext | None = None,
    ) -> None:
        super().__init__((host, 0), RequestHandler)
        if server_tls:
            self.socket = server_tls.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        self.address = f"{host}:{self.server_port}"
        self._target_address = target_address
        self._client_tls = client_tls
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def __exit__(self, *exception: object) -> None:
        self.shutdown()
        self.server_close()

    def handle_error(self, request: object, client_address: object) -> None:
        """Killed clients and abandoned requests reset their connections."""

    @abstractmethod
    def compute_reply(self, request: Request) -> Reply | None:
        """None closes the connection."""

    def forward_request(self, request: Request) -> tuple[int, bytes]:
        return self.forward_with_etag(request)[:2]

    def forward_with_etag(self, request: Request) -> tuple[int, bytes, dict[str, str]]:
        return send_request(self._target_address, request, self._client_tls, TIMEOUT_SECONDS)
