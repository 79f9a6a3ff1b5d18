"""The commits of a file or directory, as they happen. The mount has all the logic."""

import base64
import contextlib
import errno
import math
import os
import time
from collections import deque
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from sparsefs._history import ByteRange
from sparsefs._protocol import NOT_MOUNTED_MESSAGE, StrPath, open_handle, read_mount_id, send_query

_RETRY_DELAY_SECONDS = 0.2
_PERMANENT_OPEN_ERRORS = (errno.EACCES, errno.EPERM, errno.ELOOP, errno.ENOTDIR, errno.EMFILE)


@dataclass(frozen=True)
class Commit:
    """A revision that `path` has received, by a commit or a rename."""

    path: Path
    sequence: int
    size: int
    ranges: list[ByteRange]
    """Where it may differ from revision `previous_sequence`. With `needs_full_read`, the whole file."""
    previous_sequence: int | None
    needs_full_read: bool
    """The file is new, or the revision that the reader has is unknown or no longer retained."""
    cursor: int
    """The `since` that continues after this commit. In the watch of a file it equals `sequence`."""
    _resolved_path: Path = field(default=Path(), repr=False, compare=False)

    @property
    def revision_path(self) -> Path:
        """Has exactly this revision while it is retained, even if this host holds `path` open."""
        path = self._resolved_path
        return path.parent / ".sparsefs" / "revisions" / path.name / str(self.sequence)


def _find_query_directory(target: Path) -> Path:
    """A handle of the file would hold the host at its revision, and one of its parent would miss an edit of that."""
    directory = target if target.is_dir() else None
    mount_id = read_mount_id(target)
    for parent in target.parents:
        if read_mount_id(parent) != mount_id:
            break
        if os.access(parent, os.R_OK):
            directory = parent
    if directory is None:
        raise OSError(errno.EINVAL, "Has no readable directory above it on its mount", str(target))
    return directory


class Watch:
    """An iterator over the commits of a path, and a context manager that closes it. For one thread."""

    def __init__(self, path: StrPath, since: int | None, timeout: float | None) -> None:
        self._path = Path(os.fsdecode(path))
        self._timeout = math.inf if timeout is None else timeout
        self._handles = contextlib.ExitStack()
        self._descriptor: int | None = None
        self._is_closed = False
        self._commits: deque[Commit] = deque()
        self._target = Path(os.path.realpath(self._path))
        self._directory = _find_query_directory(self._target)
        self._query: dict[str, Any] = {
            "command": "watch",
            "names": [
                base64.b64encode(os.fsencode(name)).decode() for name in self._target.relative_to(self._directory).parts
            ],
            "position": {} if since is None else {"since": since},
        }
        try:
            self._fetch_commits()
        except OSError:
            self.close()
            raise

    def __enter__(self) -> "Watch":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __iter__(self) -> "Watch":
        return self

    def __next__(self) -> Commit:
        deadline = time.monotonic() + self._timeout
        while not self._commits:
            if self._is_closed:
                raise StopIteration
            try:
                self._fetch_commits()
            except OSError as error:
                is_transient = self._is_transient(error)
                self._close_directory()
                if not is_transient:
                    raise
                time.sleep(_RETRY_DELAY_SECONDS)
            if not self._commits and time.monotonic() >= deadline:
                raise TimeoutError(errno.ETIMEDOUT, f"No commit within timeout={self._timeout}", str(self._path))
        return self._commits.popleft()

    def close(self) -> None:
        self._is_closed = True
        self._commits.clear()
        self._close_directory()

    def _is_transient(self, error: OSError) -> bool:
        """While the mount restarts, the directory can be missing, or be that of another filesystem."""
        if self._descriptor is None:
            return error.errno not in _PERMANENT_OPEN_ERRORS
        is_unanswered = isinstance(error, ConnectionError) or error.strerror == NOT_MOUNTED_MESSAGE
        return is_unanswered or error.errno in (errno.EIO, errno.ESTALE, errno.ETIMEDOUT)

    def _close_directory(self) -> None:
        self._descriptor = None
        self._handles.close()

    def _fetch_commits(self) -> None:
        if self._descriptor is None:
            self._descriptor = self._handles.enter_context(open_handle(self._directory, os.O_DIRECTORY))
        reply = send_query(self._descriptor, self._query, self._path)
        commits = [self._decode_event(event) for event in reply["events"]]
        self._query["position"] = reply["position"]
        self._commits.extend(commits)

    def _decode_event(self, event: dict[str, Any]) -> Commit:
        relative_path = os.fsdecode(base64.b64decode(event["path"])).lstrip("/")
        return Commit(
            path=self._path / relative_path,
            sequence=event["sequence"],
            size=event["size"],
            ranges=[ByteRange(entry["offset"], entry["length"]) for entry in event["ranges"]],
            previous_sequence=event["previous_sequence"],
            needs_full_read=event["needs_full_read"],
            cursor=event["cursor"],
            _resolved_path=self._target / relative_path,
        )


def watch(path: StrPath, since: int | None = None, timeout: float | None = None) -> Watch:
    """Returns the commits of the file `path`, or of the files below that directory, from this call on or after `since`.

    The iteration waits through restarts of the mount and outages of the cluster. It raises TimeoutError after about
    `timeout` seconds without a commit, and can then go on.
    """
    return Watch(path, since, timeout)
