"""The query interface of a mount: two ioctls that carry JSON. Both sides ignore the fields that they do not know."""

import contextlib
import ctypes
import errno
import json
import os
import secrets
from collections.abc import Iterator
from typing import Any

StrPath = str | bytes | os.PathLike[str] | os.PathLike[bytes]
NOT_MOUNTED_MESSAGE = "Not on a sparsefs mount"


class ConflictError(OSError):
    """The target has changed since the edit began, or two parts contradict each other. Nothing was published."""


class UnknownOutcomeError(OSError):
    """The cluster or the mount failed during the publication. The target has the whole edit, or none of it."""


class _Message(ctypes.Structure):
    _fields_ = [("offset", ctypes.c_uint64), ("length", ctypes.c_uint64), ("text", ctypes.c_char * 16000)]


_QUERY_IOCTL = 1 << 30 | ctypes.sizeof(_Message) << 16 | 0xB701
_READ_REPLY_IOCTL = 3 << 30 | ctypes.sizeof(_Message) << 16 | 0xB702
_WRITE_TOKEN_ATTRIBUTE = "system.sparsefs.write_token"
# A handover of the mount loses a token.
_MAX_TOKEN_COUNT = 3
_ERROR_NUMBERS = {
    "invalid_argument": errno.EINVAL,
    "not_found": errno.ENOENT,
    "exists": errno.EEXIST,
    "too_large": errno.EFBIG,
    "no_space": errno.ENOSPC,
    "permission_denied": errno.EACCES,
    "read_only": errno.EROFS,
    "unsupported": errno.EOPNOTSUPP,
    "unavailable": errno.ETIMEDOUT,
}
# Unlike fcntl.ioctl() with a large buffer, it lets other threads run.
_libc = ctypes.CDLL(None, use_errno=True)


@contextlib.contextmanager
def open_handle(path: StrPath, flags: int = 0, *, directory: int | None = None) -> Iterator[int]:
    descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK | flags, dir_fd=directory)
    try:
        yield descriptor
    finally:
        # A read-only handle has nothing to lose, and its error after a crash of the mount must not hide another.
        with contextlib.suppress(OSError):
            os.close(descriptor)


def read_mount_id(file: StrPath | int) -> str:
    handle = contextlib.nullcontext(file) if isinstance(file, int) else open_handle(file, os.O_PATH)
    with handle as descriptor, open(f"/proc/self/fdinfo/{descriptor}") as lines:
        return next(line for line in lines if line.startswith("mnt_id:"))


def _call_ioctl(descriptor: int, command: int, message: _Message, path: str) -> None:
    if _libc.ioctl(descriptor, ctypes.c_ulong(command), ctypes.byref(message)) == 0:
        return
    error_number = ctypes.get_errno()
    if error_number in (errno.ENOTTY, errno.ENOSYS, errno.EINVAL):
        raise OSError(errno.EINVAL, NOT_MOUNTED_MESSAGE, path)
    raise ConnectionError(error_number, os.strerror(error_number), path)


def _exchange_messages(descriptor: int, request: dict[str, Any], path: str) -> Any:
    text = json.dumps(request).encode()
    message = _Message(0, len(text), text)
    _call_ioctl(descriptor, _QUERY_IOCTL, message, path)
    reply = bytearray()
    while True:
        message.offset = len(reply)
        _call_ioctl(descriptor, _READ_REPLY_IOCTL, message, path)
        if message.length == 0:
            return json.loads(reply)
        reply += message.text[: message.length]


def send_query(descriptor: int, request: dict[str, Any], path: StrPath) -> Any:
    """Returns the result of `request` on an open file or directory. `path` is only for errors."""
    name = os.fsdecode(path)
    reply = _exchange_messages(descriptor, request, name)
    for _ in range(_MAX_TOKEN_COUNT):
        if "needs_write_token" not in reply:
            break
        token = secrets.token_hex(16)
        os.setxattr(descriptor, _WRITE_TOKEN_ATTRIBUTE, token.encode())
        reply = _exchange_messages(descriptor, {**request, "write_token": token}, name)
    if "result" in reply:
        return reply["result"]
    if request["command"] in ("edit", "watch") and "code" not in reply:
        operation = "An edit" if request["command"] == "edit" else "A watch"
        message = f"{operation} needs a mount of sparsefs 0.5.0 or later ({reply['error']})"
        raise OSError(errno.EOPNOTSUPP, message, name)
    if reply.get("code") == "conflict":
        raise ConflictError(errno.ESTALE, reply["error"], name)
    raise OSError(_ERROR_NUMBERS.get(reply.get("code"), errno.EIO), reply["error"], name)
