"""One edit by all the ranks of a job."""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Protocol

from sparsefs._edits import create_edit, join_edit, resolve_path
from sparsefs._protocol import StrPath


class ProcessGroup(Protocol):
    """The collective operations that edit_distributed() needs. The module `torch.distributed` has them."""

    def get_rank(self) -> int: ...

    def get_world_size(self) -> int: ...

    def all_gather_object(self, object_list: list[Any], value: Any, /) -> object: ...


@contextlib.contextmanager
def _run_step(group: ProcessGroup, step: str) -> Iterator[dict[str, Any]]:
    """Raises on every rank if the block raises on one. Otherwise the dictionary receives the items of every rank."""
    values: dict[str, Any] = {}
    failure: BaseException | None = None
    try:
        yield values
    except Exception as error:
        failure = error
    # Another exception may not survive pickling.
    is_portable = failure is None or type(failure).__module__ in ("builtins", "sparsefs._protocol")
    reported = failure if isinstance(failure, OSError) and is_portable else failure and RuntimeError(repr(failure))
    replies: list[Any] = [None] * group.get_world_size()
    try:
        group.all_gather_object(replies, (step, reported, values))
    finally:
        if failure is not None:
            raise failure
    for rank, (other_step, other_failure, other_values) in enumerate(replies):
        if other_step != step:
            raise RuntimeError(f"rank {rank} is at step {other_step!r} of an edit, and this rank at {step!r}")
        if isinstance(other_failure, OSError):
            raise other_failure
        if other_failure is not None:
            raise RuntimeError(f"rank {rank} has failed the edit: {other_failure}")
        values.update(other_values)


@contextlib.contextmanager
def edit_distributed(
    path: StrPath, group: ProcessGroup, *, replace: bool = False, is_directory: bool = False
) -> Iterator[Path]:
    """Like edit(), for all ranks of `group` together. It publishes once, if the block succeeds on every rank.

    For a file, each rank gets its own working copy, and their changes are merged as by merge(). For a directory, all
    get the same one, and each must write its own files. `is_directory` says that a new `path` is one. The ranks must
    have one user ID. On return, the edit is visible to every rank; an error is raised on every rank.
    """
    rank = group.get_rank()
    with contextlib.ExitStack() as stack:
        with _run_step(group, "start") as started:
            if rank == 0:
                handle = stack.enter_context(create_edit(path, replace))
                reply = handle.send_action("start", part_count=1 if is_directory else group.get_world_size())
                if is_directory:
                    handle.get_working_copy().mkdir(exist_ok=True)
                started.update(id=handle.edit_id, path=handle.relative_path, part_count=reply["part_count"])
        with _run_step(group, f"join {started['id']}"):
            if rank != 0:
                handle = stack.enter_context(join_edit(resolve_path(path), started["id"], started["path"]))
        part_index = rank % started["part_count"]
        with _run_step(group, f"write {handle.edit_id}"):
            yield handle.get_working_copy(part_index)
            handle.send_action("sync", part=part_index)
        with _run_step(group, f"publish {handle.edit_id}"):
            if rank == 0:
                handle.publish()
