"""Stands in front of a mount's peer port, and changes the blocks that the mount sends."""

import asyncio
import contextlib
import socket
import ssl
import threading
import tomllib
from pathlib import Path
from typing import Self

MIN_CORRUPTED_SIZE = 32768  # Lookups have smaller responses.


class CorruptingProxy:
    """Flips the first byte of each large response. It uses the certificate of the config file at `config_path`."""

    def __init__(self, listen_address: tuple[str, int], target_address: tuple[str, int], config_path: Path) -> None:
        self.corruption_count = 0
        self._target_address = target_address
        files = {key: config_path.parent / path for key, path in tomllib.loads(config_path.read_text())["tls"].items()}
        server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self._client_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._client_context.check_hostname = False
        for context in (server_context, self._client_context):
            context.load_cert_chain(files["certificate_file"], files["key_file"])
            context.load_verify_locations(files["ca_file"])
        self._is_stopped = threading.Event()
        serving = self._serve(socket.create_server(listen_address), server_context)
        self._thread = threading.Thread(target=asyncio.run, args=(serving,))
        self._thread.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._is_stopped.set()
        self._thread.join()

    async def _serve(self, listener: socket.socket, context: ssl.SSLContext) -> None:
        server = await asyncio.start_server(self._forward_messages, sock=listener, ssl=context)
        await asyncio.to_thread(self._is_stopped.wait)
        server.close()

    async def _forward_messages(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError, EOFError, asyncio.CancelledError), contextlib.closing(writer):
            target_reader, target_writer = await asyncio.open_connection(
                *self._target_address, ssl=self._client_context
            )
            with contextlib.closing(target_writer):
                while True:
                    target_writer.writelines(await read_message(reader))
                    header, body = await read_message(target_reader)
                    if len(body) >= MIN_CORRUPTED_SIZE:
                        body = bytes([body[0] ^ 1]) + body[1:]
                        self.corruption_count += 1
                    writer.write(header + body)


async def read_message(reader: asyncio.StreamReader) -> tuple[bytes, bytes]:
    """Returns the header and the body of an HTTP message that has a content-length."""
    header = await reader.readuntil(b"\r\n\r\n")
    return header, await reader.readexactly(int(header.partition(b"content-length:")[2].split()[0]))
