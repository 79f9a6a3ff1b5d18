"""An HTTP proxy in front of a MinIO server that records requests and injects S3's failures."""

import contextlib
import http.client
import threading
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness.minio_server import TIMEOUT_SECONDS


@dataclass
class Request:
    method: str
    target: str
    headers: dict
    body: bytes


def format_error_document(code):
    return f"<?xml version='1.0'?><Error><Code>{code}</Code><Message>injected</Message></Error>".encode()


class ProxyHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        request = Request(self.command, self.path, dict(self.headers), body)
        self.server.requests.append(request)
        status, content = self.server.intercept(request) or self.server.forward_request(request)
        with contextlib.suppress(ConnectionError):
            self.send_response(status)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

    do_GET = do_PUT = do_POST = handle_request

    def log_message(self, *arguments):
        pass


class S3Proxy(ThreadingHTTPServer):
    """`intercept` takes a Request, and returns (status, body), or None to forward the request."""

    request_queue_size = 256

    def __init__(self, minio, tls_context=None):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket, server_side=True)
        self.endpoint = f"{'https' if tls_context else 'http'}://127.0.0.1:{self.server_port}"
        self.requests = []
        self.intercept = lambda request: None
        self._upstream_address = minio.address
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def __exit__(self, *exception):
        self.shutdown()
        self.server_close()

    def forward_request(self, request):
        connection = http.client.HTTPConnection(self._upstream_address, timeout=TIMEOUT_SECONDS)
        with contextlib.closing(connection):
            connection.request(request.method, request.target, request.body, request.headers)
            response = connection.getresponse()
            return response.status, response.read()
