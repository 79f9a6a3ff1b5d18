"""One edit by all the ranks of a job."""

import contextlib
import errno
import json
import logging
import os
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Protocol

from sparsefs._edits import Edit, create_edit, join_edit, resolve_path
from sparsefs._protocol import ConflictError, StrPath, UnknownOutcomeError, open_handle, send_query

_START_STEP = "start"
_MAX_START_COUNT = 3
_MAX_MESSAGE_LENGTH = 500
_OS_ERROR_TYPES = {"ConflictError": ConflictError, "UnknownOutcomeError": UnknownOutcomeError}


class ProcessGroup(Protocol):
    """The collective operations that edit_distributed() needs. The module `torch.distributed` has them."""

    def get_rank(self) -> int: ...

    def get_world_size(self) -> int: ...

    def all_gather_object(self, object_list: list[Any], value: Any, /) -> object: ...


# The exception of a rank in a form that survives pickling and JSON, or None after a success.
_Report = dict[str, Any] | None


def _encode_failure(group: ProcessGroup, failure: BaseException | None) -> _Report:
    if failure is None:
        return None
    report = {"rank": group.get_rank(), "message": repr(failure)[:_MAX_MESSAGE_LENGTH]}
    if isinstance(failure, OSError) and isinstance(failure.errno, int):
        report.update(type=type(failure).__name__, errno=failure.errno, message=str(failure)[:_MAX_MESSAGE_LENGTH])
    return report


def _decode_failure(report: dict[str, Any]) -> Exception:
    message = f"rank {report['rank']} has failed the edit: {report['message']}"
    if "errno" not in report:
        return RuntimeError(message)
    return _OS_ERROR_TYPES.get(report["type"], OSError)(report["errno"], message)


def _gather_reports(group: ProcessGroup, step: str, failure: BaseException | None, value: object) -> list[Any]:
    """Returns the (report, value) of each rank."""
    for _ in range(_MAX_START_COUNT if step == _START_STEP else 1):
        replies: list[Any] = [None] * group.get_world_size()
        group.all_gather_object(replies, (step, _encode_failure(group, failure), value))
        steps = [reply[0] for reply in replies]
        # Otherwise some ranks are still in the previous edit. They raise, and the repetition meets their next call.
        if set(steps) == {step}:
            return [reply[1:] for reply in replies]
    raise RuntimeError(f"the ranks are at different steps of an edit: {sorted(set(steps))}")


def _report_failure(group: ProcessGroup, step: str, failure: BaseException) -> None:
    """The caller raises `failure`, which an error of the collective must not hide."""
    logging.getLogger("sparsefs").warning("rank %d waits for the other ranks after %r", group.get_rank(), failure)
    with contextlib.suppress(Exception):
        _gather_reports(group, step, failure, None)


def _raise_first_failure(replies: list[Any]) -> None:
    for report, _ in replies:
        if report is not None:
            raise _decode_failure(report)


@contextlib.contextmanager
def _run_step(
    group: ProcessGroup, step: str, may_be_published: Callable[[], bool] = lambda: False
) -> Iterator[dict[str, Any]]:
    """Raises on every rank if the block raises on one. Otherwise the dictionary receives the items of rank 0.

    `may_be_published` says whether the outcome is unknown after a failure of the collective itself, or after an
    exception that is not from the mount, such as KeyboardInterrupt.
    """
    values: dict[str, Any] = {}
    try:
        yield values
    except BaseException as error:
        is_unknown = not isinstance(error, OSError) and may_be_published()
        _report_failure(group, step, UnknownOutcomeError(errno.EIO, repr(error)) if is_unknown else error)
        raise
    try:
        replies = _gather_reports(group, step, None, values)
    except Exception as error:
        if may_be_published():
            raise UnknownOutcomeError(errno.EIO, f"The process group has failed: {error!r}") from error
        raise
    _raise_first_failure(replies)
    values.update(replies[0][1])


def _vote(handle: Edit, ballot: str, report: _Report) -> _Report:
    """Returns the first report that any rank has sent for `ballot`. Raises FileNotFoundError if it is too late."""
    request = {"command": "vote", "edit": handle.edit_id, "ballot": ballot, "value": json.dumps(report)}
    first_report: _Report = json.loads(send_query(handle.lease, request, handle.target)["value"])
    return first_report


def _check_mount_can_vote(handle: Edit) -> None:
    try:
        _vote(handle, "join", None)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        message = "A distributed edit needs a mount of a later release than sparsefs 0.5.0"
        raise OSError(errno.EOPNOTSUPP, message, str(handle.target)) from error


def _leave_block(group: ProcessGroup, handle: Edit, step: str, failure: BaseException | None) -> None:
    """Without `failure`, it returns only if the ranks will meet at `step`. With one, it tells the other ranks.

    A rank that has failed may have skipped collectives in which the others wait, and another collective would be paired
    with those. So the first rank to leave the block decides through the mount. After a failure, no rank runs a further
    collective. After a success, which shows that those of the block are over, all do.
    """
    try:
        first_report = _vote(handle, "block", _encode_failure(group, failure))
    except FileNotFoundError as error:
        if failure is None:
            raise RuntimeError("another rank has ended the edit") from error
        return
    except OSError as error:
        # If the others skip this collective, it meets the start of their next edit.
        _report_failure(group, step, failure or error)
        if failure is None:
            raise
        return
    if failure is None and first_report is not None:
        raise _decode_failure(first_report)
    if failure is not None and first_report is None:
        _report_failure(group, step, failure)


def _prevent_publication(group: ProcessGroup, handle: Edit) -> bool:
    """A collective can fail on this rank and succeed on rank 0. Returns False if that may publish."""
    with contextlib.suppress(OSError):
        return _vote(handle, "publish", _encode_failure(group, RuntimeError("its collective has failed"))) is not None
    return False


def _publish_edit(handle: Edit) -> None:
    if report := _vote(handle, "publish", None):
        raise OSError(errno.EIO, str(_decode_failure(report)), str(handle.target))
    handle.publish()


def _refresh_target(target: Path) -> None:
    """Makes this host's next call see the publication. An open does that, unless a reader has the old revision."""
    try:
        with open_handle(target) as descriptor:
            send_query(descriptor, {"command": "refresh"}, target)
    except (FileNotFoundError, PermissionError):
        pass
    except OSError as error:
        raise UnknownOutcomeError(error.errno, f"Published, but not yet visible: {error}", str(target)) from error


@contextlib.contextmanager
def edit_distributed(
    path: StrPath, group: ProcessGroup, *, replace: bool = False, is_directory: bool = False
) -> Iterator[Path]:
    """Like edit(), for all ranks of `group` together. It publishes once, if the block succeeds on every rank.

    For a file, each rank gets its own working copy, and their changes are merged as by merge(). For a directory, all
    get the same one, and each must write its own files. `is_directory` says that a new `path` is one. The ranks must
    have one user ID. On return, the edit is visible to every rank; an error is raised on every rank. If the group
    fails once the publication may have begun, that error is UnknownOutcomeError.
    """
    rank, process_id = group.get_rank(), os.getpid()
    with contextlib.ExitStack() as stack:
        with _run_step(group, _START_STEP) as started:
            if rank == 0:
                handle = stack.enter_context(create_edit(path, replace))
                reply = handle.send_action("start", part_count=1 if is_directory else group.get_world_size())
                if is_directory:
                    handle.get_working_copy().mkdir(exist_ok=True)
                started.update(id=handle.edit_id, path=handle.relative_path, part_count=reply["part_count"])
        with _run_step(group, f"join {started['id']}"):
            if rank != 0:
                handle = stack.enter_context(join_edit(resolve_path(path), started["id"], started["path"]))
            _check_mount_can_vote(handle)
        part_index = rank % started["part_count"]
        write_step = f"write {handle.edit_id}"
        try:
            yield handle.get_working_copy(part_index)
        except BaseException as error:
            if os.getpid() == process_id:
                _leave_block(group, handle, write_step, error)
            raise
        # A forked worker leaves the block too.
        if os.getpid() != process_id:
            return
        _leave_block(group, handle, write_step, None)
        with _run_step(group, write_step, lambda: rank != 0 and not _prevent_publication(group, handle)):
            handle.send_action("sync", part=part_index)
        with _run_step(group, f"publish {handle.edit_id}", lambda: True):
            if rank == 0:
                _publish_edit(handle)
        with _run_step(group, f"refresh {handle.edit_id}", lambda: True):
            if rank != 0:
                _refresh_target(handle.target)
