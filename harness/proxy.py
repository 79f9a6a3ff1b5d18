"""A TCP proxy that partitions a node."""

import asyncio
import contextlib
import ssl
import threading
from collections.abc import Iterator

BUFFER_BYTES = 2**20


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

    def __init__(self, loop: asyncio.AbstractEventLoop, target: str, server_tls: ssl.SSLContext | None = None):
        self._host, self._port = target.rsplit(":", 1)
        self.blocked_directions: set[str] = set()  # "request", "reply"
        self.blocked_count = 0
        start = asyncio.start_server(self._serve_connection, self._host, 0, ssl=server_tls, limit=BUFFER_BYTES)
        self._server = asyncio.run_coroutine_threadsafe(start, loop).result()
        self.address = f"{self._host}:{self._server.sockets[0].getsockname()[1]}"

    def _get_client_tls(self, client_writer: asyncio.StreamWriter) -> ssl.SSLContext | None:
        """Returns the context for the connection to the target that serves `client_writer`."""
        return None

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
            target_reader, target_writer = await asyncio.open_connection(
                self._host, self._port, ssl=self._get_client_tls(writer), limit=BUFFER_BYTES
            )
            await asyncio.gather(
                self._forward_requests(reader, target_writer, writer), self._copy_stream(target_reader, writer, "reply")
            )
