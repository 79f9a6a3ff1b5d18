"""TCP proxies that partition a node, and that lose or delay the replies and requests of commits."""

import asyncio
import base64
import contextlib
import json
import random
import re
import ssl
import threading
from collections.abc import Iterator
from pathlib import Path

from harness.http_proxy import create_tls_contexts

BUFFER_BYTES = 2**20
HISTORY_KEY_PATTERN = re.compile(rb"/history/")


@contextlib.contextmanager
def run_event_loop() -> Iterator[asyncio.AbstractEventLoop]:
    loop = asyncio.new_event_loop()
    loop.set_exception_handler(lambda *_: None)  # Killed peers abort handshakes and connections all the time.
    thread = threading.Thread(target=loop.run_forever, daemon=True)
    thread.start()

    async def cancel_tasks() -> None:
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    try:
        yield loop
    finally:
        asyncio.run_coroutine_threadsafe(cancel_tasks(), loop).result()
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()


class Proxy:
    """Listens on a free port of the target's host. A blocked direction holds its bytes, as TCP does in a partition."""

    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        target: str,
        server_tls: ssl.SSLContext | None = None,
        client_tls: ssl.SSLContext | None = None,
    ):
        self._host, self._port = target.rsplit(":", 1)
        self._client_tls = client_tls
        self.blocked_directions: set[str] = set()  # "request", "reply"
        self.blocked_count = 0
        start = asyncio.start_server(self._serve_connection, self._host, 0, ssl=server_tls, limit=BUFFER_BYTES)
        self._server = asyncio.run_coroutine_threadsafe(start, loop).result()
        self.address = f"{self._host}:{self._server.sockets[0].getsockname()[1]}"

    async def _connect(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        return await asyncio.open_connection(self._host, self._port, ssl=self._client_tls, limit=BUFFER_BYTES)

    async def _send(self, writer: asyncio.StreamWriter, data: bytes, direction: str) -> None:
        self.blocked_count += direction in self.blocked_directions
        while direction in self.blocked_directions:
            await asyncio.sleep(0.05)
        writer.write(data)
        await writer.drain()

    async def _copy_stream(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, direction: str) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(BUFFER_BYTES):
                await self._send(writer, data, direction)

    async def _forward_requests(
        self, reader: asyncio.StreamReader, target_writer: asyncio.StreamWriter, client_writer: asyncio.StreamWriter
    ) -> None:
        await self._copy_stream(reader, target_writer, "request")

    async def _serve_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            target_reader, target_writer = await self._connect()
            await asyncio.gather(
                self._forward_requests(reader, target_writer, writer), self._copy_stream(target_reader, writer, "reply")
            )


def is_commit_request(body: bytes) -> bool:
    """Tells whether an etcd request is a transaction that appends to a file's history."""
    operations = json.loads(body or b"{}").get("success", [])
    if operations and "request_txn" in operations[0]:
        operations = operations[0]["request_txn"].get("success", [])
    puts = [operation.get("request_put") or operation.get("requestPut") for operation in operations]
    return any(HISTORY_KEY_PATTERN.search(base64.b64decode(put["key"])) for put in puts if put)


class EtcdProxy(Proxy):
    """Terminates TLS with the test cluster's own certificate, to recognize commits among the HTTP requests."""

    def __init__(self, loop: asyncio.AbstractEventLoop, target: str, tls_files: dict[str, Path]):
        self.commit_fault: str | None = None  # "drop_reply" or "delay_request"
        self.commit_fault_count = 0
        super().__init__(loop, target, *create_tls_contexts(tls_files))

    async def _forward_requests(
        self, reader: asyncio.StreamReader, target_writer: asyncio.StreamWriter, client_writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(target_writer), contextlib.suppress(OSError, asyncio.IncompleteReadError):
            while True:
                header = await reader.readuntil(b"\r\n\r\n")
                length = re.search(rb"content-length: *(\d+)", header, re.IGNORECASE)
                body = await reader.readexactly(int(length[1]) if length else 0)
                if self.commit_fault and is_commit_request(body) and random.random() < 0.6:
                    await self._inject_commit_fault(header + body, client_writer)
                    return
                await self._send(target_writer, header + body, "request")

    async def _inject_commit_fault(self, request: bytes, client_writer: asyncio.StreamWriter) -> None:
        """The client sees its connection fail: after etcd applied the commit, or before a late copy reaches etcd."""
        is_delayed = self.commit_fault == "delay_request"
        if is_delayed:
            client_writer.transport.abort()
            await asyncio.sleep(random.choice([0, 0.02, 0.2, 2]))
        reader, writer = await self._connect()
        with contextlib.closing(writer):
            writer.write(request)
            reply = await reader.readuntil(b"}")
            with contextlib.suppress(TimeoutError):
                reply += await asyncio.wait_for(reader.read(BUFFER_BYTES), 0.05)
        transaction_count = 1 + request.count(b'"request_txn"')
        self.commit_fault_count += is_delayed or reply.count(b'"succeeded":true') == transaction_count
        await asyncio.sleep(random.choice([0, 0.5]))  # Lets other hosts commit before the retry.
        client_writer.transport.abort()
