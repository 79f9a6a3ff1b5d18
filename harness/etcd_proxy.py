"""A proxy that loses or delays the replies and requests of commits."""

import asyncio
import contextlib
import http.client
import json
import random
import re
import ssl
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

from harness.etcd_protocol import decode_grpc_body, has_succeeded, is_commit_transaction
from harness.http_proxy import Request, create_tls_contexts, send_request
from harness.proxy import Proxy

COPY_TIMEOUT_SECONDS = 30
HTTP2_PREFACE_SIZE = 24
HTTP2_FRAME_HEADER_SIZE = 9
HTTP2_DATA_FRAME = 0
HTTP2_END_STREAM = 1

type Transaction = dict[str, Any]
# Consecutive bytes of a connection, and the transaction that they complete; an empty one if they complete none.
type RequestParts = AsyncIterator[tuple[bytes, Transaction]]


async def read_grpc_requests(reader: asyncio.StreamReader) -> RequestParts:
    yield await reader.readexactly(HTTP2_PREFACE_SIZE), {}
    body = b""
    while True:
        header = await reader.readexactly(HTTP2_FRAME_HEADER_SIZE)
        payload = await reader.readexactly(int.from_bytes(header[:3]))
        frame_type, flags = header[3:5]
        transaction = {}
        if frame_type == HTTP2_DATA_FRAME:
            body += payload
            if flags & HTTP2_END_STREAM:
                transaction, body = decode_grpc_body("TxnRequest", body), b""
        yield header + payload, transaction


async def read_gateway_requests(reader: asyncio.StreamReader) -> RequestParts:
    while True:
        header = await reader.readuntil(b"\r\n\r\n")
        length = re.search(rb"content-length: *(\d+)", header, re.IGNORECASE)
        body = await reader.readexactly(int(length[1]) if length else 0)
        yield header + body, json.loads(body or b"{}")


def is_http2(writer: asyncio.StreamWriter) -> bool:
    return bool(writer.get_extra_info("ssl_object").selected_alpn_protocol() == "h2")


class EtcdProxy(Proxy):
    """Terminates TLS with the test cluster's own certificate, to recognize commits in gRPC and in the JSON of 0.2.0."""

    def __init__(self, loop: asyncio.AbstractEventLoop, target: str, tls_files: dict[str, Path]):
        self.commit_fault: str | None = None  # "drop_reply" or "delay_request"
        self.commit_fault_count = 0
        server_tls, self._http2_client_tls = create_tls_contexts(tls_files)
        for context in (server_tls, self._http2_client_tls):
            context.set_alpn_protocols(["h2"])
        _, self._gateway_client_tls = create_tls_contexts(tls_files)
        super().__init__(loop, target, server_tls)

    def _get_client_tls(self, client_writer: asyncio.StreamWriter) -> ssl.SSLContext:
        return self._http2_client_tls if is_http2(client_writer) else self._gateway_client_tls

    async def _forward_requests(
        self, reader: asyncio.StreamReader, target_writer: asyncio.StreamWriter, client_writer: asyncio.StreamWriter
    ) -> None:
        read_requests = read_grpc_requests if is_http2(target_writer) else read_gateway_requests
        with contextlib.closing(target_writer), contextlib.suppress(OSError, asyncio.IncompleteReadError):
            async for data, transaction in read_requests(reader):
                if self.commit_fault and is_commit_transaction(transaction) and random.random() < 0.6:
                    await self._inject_commit_fault(transaction, client_writer)
                    return
                await self._send(target_writer, data, "request")

    async def _send_copy(self, transaction: Transaction, timeout_seconds: float) -> bool:
        """Sends `transaction` on a connection of its own, and returns whether it is known to have succeeded."""
        request = Request("POST", "/v3/kv/txn", {}, json.dumps(transaction).encode())
        try:
            status, body, _ = await asyncio.to_thread(
                send_request, f"{self._host}:{self._port}", request, self._gateway_client_tls, timeout_seconds
            )
        except (OSError, http.client.HTTPException):
            return False
        return status == 200 and has_succeeded(json.loads(body))

    async def _inject_commit_fault(self, transaction: Transaction, client_writer: asyncio.StreamWriter) -> None:
        """The client sees its connection fail: after etcd applied the commit, or before a late copy reaches etcd."""
        is_delayed = self.commit_fault == "delay_request"
        if is_delayed:
            client_writer.transport.abort()
            await asyncio.sleep(random.choice([0, 0.02, 0.2, 2]))
        is_applied = await self._send_copy(transaction, COPY_TIMEOUT_SECONDS)
        self.commit_fault_count += is_delayed or is_applied
        await asyncio.sleep(random.choice([0, 0.5]))  # Lets other hosts commit before the retry.
        client_writer.transport.abort()
