"""An HTTP proxy in front of a MinIO server that records requests and injects S3's failures."""

import ssl
from collections.abc import Callable

from harness.http_proxy import HttpProxy, Reply, Request
from harness.minio_server import MinioServer


def format_error_document(code: str) -> bytes:
    return f"<?xml version='1.0'?><Error><Code>{code}</Code><Message>injected</Message></Error>".encode()


class S3Proxy(HttpProxy):
    """`intercept` returns the reply to a request, or None to forward it."""

    def __init__(self, minio: MinioServer, tls_context: ssl.SSLContext | None = None) -> None:
        self.requests: list[Request] = []
        self.intercept: Callable[[Request], Reply | None] = lambda request: None
        super().__init__("127.0.0.1", minio.address, tls_context)
        self.endpoint = f"{'https' if tls_context else 'http'}://{self.address}"

    def compute_reply(self, request: Request) -> Reply:
        self.requests.append(request)
        return self.intercept(request) or self.forward_with_etag(request)
