"""Holds uncommitted writes in a process of its own.

Every child of the test process closes the descriptors that it inherits, and that close would commit the writes.
"""

import errno
import hashlib
import multiprocessing
import os


def _write_and_wait(path, data, connection):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    assert os.write(descriptor, data) == len(data)
    connection.send(None)
    should_read = connection.recv()
    try:
        digest = hashlib.sha256(os.pread(descriptor, os.fstat(descriptor).st_size, 0)).digest() if should_read else None
        os.fsync(descriptor)
        os.close(descriptor)
        connection.send(digest)
    except OSError as error:
        connection.send(errno.errorcode[error.errno])


class DetachedWriter:
    """On entry, the file is open and `data` is written at offset 0."""

    def __init__(self, path, data):
        context = multiprocessing.get_context("spawn")
        self._connection, child_connection = context.Pipe()
        self._process = context.Process(target=_write_and_wait, args=(path, data, child_connection), daemon=True)

    def __enter__(self):
        self._process.start()
        self._receive_reply()
        return self

    def __exit__(self, exception_type, exception, traceback):
        self._process.kill()
        self._process.join(60)

    def commit(self, *, should_read=False):
        """Syncs and closes. Returns the name of an errno, or with `should_read` the SHA-256 of what it read first."""
        self._connection.send(should_read)
        return self._receive_reply()

    def _receive_reply(self):
        assert self._connection.poll(120), "the writer process did not reply within 120 s"
        return self._connection.recv()
