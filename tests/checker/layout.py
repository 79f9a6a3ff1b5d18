"""The files that the workers and the auditor share on the filesystem under test."""

import errno
import os
from pathlib import Path

from checker.content import CELL_BYTES, MAX_FILE_CELLS

WORK_DIRECTORY = "history-check"
PUBLISHED_NAME = "published"
# Each hot file and the names it can have. Workers rename a file with two names from one to the other.
HOT_FILES = {"fixed": ("fixed",), "renamed": ("renamed-a", "renamed-b")}
# A worker commits a file at most this many times per auditor pass, so no revision is trimmed before it is audited.
COMMITS_PER_PASS = 5


def get_progress_name(file: str) -> str:
    return f"progress-{file}"


def get_required_retention(worker_count: int) -> int:
    """Returns keep_revisions: a revision must survive the commits of three passes, and those already in flight."""
    return worker_count * (3 * COMMITS_PER_PASS + 5)


def create_hot_files(directory: Path) -> None:
    for file, names in HOT_FILES.items():
        (directory / names[0]).touch()
        (directory / get_progress_name(file)).touch()
    (directory / PUBLISHED_NAME).touch()


def open_work_directory(mountpoint: Path, subdirectory: str) -> int:
    """Returns a directory descriptor. Paths relative to it cannot reach a later mount or the underlying directory."""
    root = os.open(mountpoint, os.O_PATH)
    try:
        if os.fstat(root).st_dev == mountpoint.parent.stat().st_dev:
            raise OSError(errno.ENOTCONN, f"{mountpoint} is not mounted")
        return os.open(f"{WORK_DIRECTORY}/{subdirectory}", os.O_PATH, dir_fd=root)
    finally:
        os.close(root)


def list_directory(directory: int) -> list[str]:
    descriptor = os.open(".", os.O_RDONLY, dir_fd=directory)
    try:
        return sorted(os.listdir(descriptor))
    finally:
        os.close(descriptor)


def read_bytes(descriptor: int, start: int, end: int) -> bytes:
    """Reads until `end` or EOF. The kernel reports an error in the middle of a read as a short count, so continue."""
    data = b""
    while start + len(data) < end and (piece := os.pread(descriptor, end - start - len(data), start + len(data))):
        data += piece
    return data


def read_cells(descriptor: int, start: int = 0, end: int = MAX_FILE_CELLS + 1) -> bytes:
    return read_bytes(descriptor, start * CELL_BYTES, end * CELL_BYTES)


def create_file(path: str, directory: int, data: bytes) -> None:
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o644, dir_fd=directory), "wb") as file:
        file.write(data)


def read_file(path: Path | str, directory: int | None = None) -> bytes:
    descriptor = os.open(path, os.O_RDONLY, dir_fd=directory)
    try:
        return read_cells(descriptor)
    finally:
        os.close(descriptor)
