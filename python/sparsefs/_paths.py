"""Resolves paths by opens. os.path.realpath() uses names that the kernel has cached, which other hosts can change."""

import contextlib
import errno
import os
import stat
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TypeVar

from sparsefs._protocol import ConflictError, StrPath, open_handle, read_mount_id, send_query

_Result = TypeVar("_Result")

_MAX_SYMLINK_COUNT = 40
_MAX_LOCATION_COUNT = 3
_MAX_REOPEN_COUNT = 10


def _is_path_of(path: str, descriptor: int) -> bool:
    with contextlib.suppress(FileNotFoundError, NotADirectoryError), open_handle(path, os.O_PATH) as found:
        return os.path.sameopenfile(found, descriptor)
    return False


def _read_directory_path(directory: int, opened_path: Path) -> Path:
    """After another host's rename, the kernel has the old path of an open directory until the mount locates it."""
    with contextlib.suppress(OSError):
        if _is_path_of(path := os.path.realpath(opened_path), directory):
            return Path(path)
    location_count = 0
    while not _is_path_of(path := os.readlink(f"/proc/self/fd/{directory}"), directory):
        if location_count == _MAX_LOCATION_COUNT:
            raise ConflictError(errno.ESTALE, "The directory no longer has this path", path)
        location_count += 1
        with open_handle(".", directory=directory) as descriptor:
            send_query(descriptor, {"command": "edit", "action": "locate"}, path)
    return Path(path)


@contextlib.contextmanager
def open_parent(path: StrPath) -> Iterator[tuple[int, Path]]:
    """Finds the entry that an open with O_CREAT would use. Yields an O_PATH descriptor of its parent, and its path.

    Refuses a mount point, because the mount would change what that covers.
    """
    remaining = Path(os.fsdecode(path))
    parent, parent_path = None, Path()
    with contextlib.ExitStack() as stack:
        for _ in range(_MAX_SYMLINK_COUNT):
            if remaining.name in ("", ".."):
                with open_handle(remaining, os.O_PATH, directory=parent) as directory:
                    remaining = _read_directory_path(directory, parent_path / remaining)
            parent = stack.enter_context(open_handle(remaining.parent, os.O_PATH | os.O_DIRECTORY, directory=parent))
            parent_path /= remaining.parent
            with (
                contextlib.suppress(FileNotFoundError),
                open_handle(remaining.name or ".", os.O_PATH | os.O_NOFOLLOW, directory=parent) as entry,
            ):
                if stat.S_ISLNK(os.fstat(entry).st_mode):
                    remaining = Path(os.readlink("", dir_fd=entry))
                    continue
                if not remaining.name or read_mount_id(entry) != read_mount_id(parent):
                    raise OSError(errno.EINVAL, "Is a mount point, and an edit needs its parent", os.fsdecode(path))
            yield parent, _read_directory_path(parent, parent_path) / remaining.name
            return
    raise OSError(errno.ELOOP, os.strerror(errno.ELOOP), os.fsdecode(path))


def run_on_current_file(path: StrPath, function: Callable[[int], _Result]) -> _Result:
    """Calls `function` with a descriptor of `path`, and again if it fails and another host has replaced that file."""
    failed_inode, failure = None, OSError()
    for _ in range(_MAX_REOPEN_COUNT):
        with open_handle(path) as descriptor:
            inode = os.fstat(descriptor).st_ino
            if inode == failed_inode:
                break
            try:
                return function(descriptor)
            except OSError as error:
                if error.errno not in (errno.ENOENT, errno.EIO):
                    raise
                failed_inode, failure = inode, error
    raise failure
