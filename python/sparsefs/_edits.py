"""The client's side of an edit. The mount has all the logic; docs/transactions.md describes the protocol."""

import base64
import contextlib
import errno
import os
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from sparsefs._paths import open_parent, run_on_current_file
from sparsefs._protocol import StrPath, UnknownOutcomeError, open_handle, send_query

# That many names of any length fit into one query.
_NAMES_PER_QUERY = 40


def _encode_name(path: Path) -> str:
    return base64.b64encode(os.fsencode(path.name)).decode()


def resolve_path(path: StrPath) -> Path:
    """Returns the absolute path of the entry that an edit of `path` changes."""
    with open_parent(path) as (_, target):
        return target


@dataclass(frozen=True)
class Edit:
    """One process's handle of an edit. The edit lives while `lease` is open."""

    target: Path
    edit_id: int
    relative_path: str
    lease: int

    def get_working_copy(self, part_index: int = 0) -> Path:
        return self.target.parent / self.relative_path / str(part_index) / self.target.name

    def send_action(self, action: str, path: StrPath | None = None, **fields: object) -> Any:
        """Sends the query on a handle of `path`, or else on the lease."""
        request = {"command": "edit", "action": action, "edit": self.edit_id, **fields}
        if path is None:
            return send_query(self.lease, request, self.target)

        def send_on_handle(descriptor: int) -> Any:
            if os.fstat(descriptor).st_dev != os.fstat(self.lease).st_dev:
                raise OSError(errno.EXDEV, f"Not on the mount of {self.target}", os.fsdecode(path))
            return send_query(descriptor, request, path)

        return run_on_current_file(path, send_on_handle)

    def publish(self) -> None:
        try:
            self.send_action("publish")
        except (TimeoutError, ConnectionError) as error:
            raise UnknownOutcomeError(error.errno, error.strerror, str(self.target)) from error


@contextlib.contextmanager
def join_edit(target: Path, edit_id: int, relative_path: str) -> Iterator[Edit]:
    with open_handle(target.parent / relative_path / "lease") as lease:
        yield Edit(target, edit_id, relative_path, lease)


@contextlib.contextmanager
def create_edit(path: StrPath, replace: bool) -> Iterator[Edit]:
    with open_parent(path) as (parent, target), contextlib.ExitStack() as stack:
        request = {"command": "edit", "action": "create", "names": [_encode_name(target)], "replace": replace}
        try:
            descriptor = stack.enter_context(open_handle(".", directory=parent))
        except PermissionError as error:
            request["parent"] = os.fstat(parent).st_ino
            try:
                descriptor = stack.enter_context(open_handle(target.name, directory=parent))
            except FileNotFoundError:
                raise PermissionError(error.errno, error.strerror, str(target.parent)) from None
        reply = send_query(descriptor, request, target)
    creator_pid = os.getpid()
    with join_edit(target, reply["edit"], reply["path"]) as handle:
        try:
            yield handle
        finally:
            # Otherwise maintenance sees that the lease is closed.
            if os.getpid() == creator_pid:
                with contextlib.suppress(OSError):
                    handle.send_action("end")


@contextlib.contextmanager
def edit(path: StrPath, *, replace: bool = False, source: StrPath | None = None) -> Iterator[Path]:
    """Yields a working copy of `path`, and publishes it whole unless the block raises an exception.

    `path` is a file, a directory or a new name. The block must wait for its workers, and flush or close its buffered
    files. If `path` has changed meanwhile, ConflictError is raised, unless `replace` is set. With `source`, the working
    copy is a clone of that file, directory, revision or snapshot.
    """
    creator_pid = os.getpid()
    with create_edit(path, replace) as handle:
        handle.send_action("start" if source is None else "start_from", source)
        yield handle.get_working_copy()
        # A forked worker leaves the block too.
        if os.getpid() == creator_pid:
            handle.publish()


def merge(target: StrPath, clones: Iterable[StrPath], *, replace: bool = False) -> None:
    """Commits the changes of `clones`, which are clones of the head of `target`, as one revision.

    Raises ConflictError if two of them change one byte differently, or if the head has moved and `replace` is not set.
    """
    names_by_directory: dict[Path, list[str]] = {}
    # The mount looks the names up in parallel.
    for path in (Path(os.fsdecode(clone)) for clone in clones):
        names_by_directory.setdefault(path.parent, []).append(_encode_name(path))
    if not names_by_directory:
        raise ValueError("clones is empty")
    with create_edit(target, replace) as handle:
        handle.send_action("start", part_count=0)
        for directory, names in names_by_directory.items():
            for start in range(0, len(names), _NAMES_PER_QUERY):
                handle.send_action("add_clones", directory, names=names[start : start + _NAMES_PER_QUERY])
        handle.publish()


def clone(source: StrPath, target: StrPath) -> None:
    """Copies the committed state of a file, directory, revision or snapshot to the new name `target`.

    It moves no data, and `target` appears whole or not at all.
    """
    exists_error = FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), os.fsdecode(target))
    # Unlike lstat(), an open does not use a cached name.
    with contextlib.suppress(FileNotFoundError), open_handle(target, os.O_PATH | os.O_NOFOLLOW):
        raise exists_error
    with create_edit(target, replace=False) as handle:
        if not handle.send_action("start_from", source)["is_new"]:
            raise exists_error
        handle.publish()
