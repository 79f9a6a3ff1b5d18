"""All hosts change one file and one directory of shards, by edits and merges that race, fail or are killed.

Each target has four slices. An edit gives two of them its stamp, so the stamps of all four name the state that it made.
"""

import contextlib
import errno
import math
import mmap
import os
import random
import signal
from collections.abc import Callable
from pathlib import Path

import sparsefs
from checker import layout
from checker.child_processes import start_child, wait_for_children
from checker.content import CELL_BYTES, GARBAGE_STAMP, decode_first_stamp, encode_cells
from checker.errors import FaultLog
from checker.host import Host
from checker.records import Call
from checker.report import Report
from checker.workloads.editor import check_count

PROGRESS_KIND = "edit"
TARGETS = ("file", "tree")
SLICE_COUNT = 4
SLICE_CELLS = 10_001  # The slices of the file share pages.
SLICE_BYTES = SLICE_CELLS * CELL_BYTES
INITIAL_STATE = [2**32 - 1] * SLICE_COUNT
# A fenced host loses its edit, and a dead mount leaves a plain directory.
EDIT_FAULT_ERRORS = ["ENOENT", "ESTALE", "ETIMEDOUT", "EINVAL", "EXDEV"]


class AbortedEditError(Exception):
    pass


def _encode_slice(index: int, stamp: int) -> bytes:
    return encode_cells(index * SLICE_CELLS, (index + 1) * SLICE_CELLS, stamp)


def create_files(path: Path, worker_count: int) -> None:
    slices = [_encode_slice(index, stamp) for index, stamp in enumerate(INITIAL_STATE)]
    (path / "file").write_bytes(b"".join(slices))
    (path / "tree").mkdir()
    for index, data in enumerate(slices):
        (path / "tree" / str(index)).write_bytes(data)


def _read_state(target: str, path: Path | str, directory: int | None = None) -> list[int]:
    """Returns the stamp of each slice. A reader of a tree holds its directory, as it must to see one state."""
    if target == "file":
        data = layout.read_file(path, directory)
    else:
        tree = os.open(path, os.O_PATH, dir_fd=directory)
        try:
            data = b"".join(layout.read_file(str(index), tree) for index in range(SLICE_COUNT))
        finally:
            os.close(tree)
    stamps = [decode_first_stamp(data[index * SLICE_BYTES :]) for index in range(SLICE_COUNT)]
    is_whole = data == b"".join(_encode_slice(index, stamp) for index, stamp in enumerate(stamps))
    return stamps if is_whole else [GARBAGE_STAMP] * SLICE_COUNT


def _read_target(host: Host, directory: int, target: str) -> None:
    # The directory that a slow reader holds may be collected after two further edits.
    expected_errors = ["ENOENT", "ESTALE"] if target == "tree" else []
    with host.recorder.record_call("read_state", target=target, expected_errors=expected_errors) as result:
        result["state"] = _read_state(target, target, directory)


def _make_writer(path: Path, index: int, stamp: int, generator: random.Random) -> Callable[[], None]:
    """Returns the body of a worker that never syncs or closes, and may be killed once it has finished, as in a pool."""
    path, offset = (path / str(index), 0) if path.is_dir() else (path, index * SLICE_BYTES)
    uses_mapping, is_killed = generator.random() < 0.4, generator.random() < 0.5

    def write_slice() -> None:
        descriptor = os.open(path, os.O_RDWR)
        if uses_mapping:
            mapping = mmap.mmap(descriptor, 0)
            mapping[offset : offset + SLICE_BYTES] = _encode_slice(index, stamp)
        else:
            check_count(os.pwrite(descriptor, _encode_slice(index, stamp), offset), SLICE_BYTES)
        os.kill(os.getpid(), signal.SIGKILL) if is_killed else os._exit(0)

    return write_slice


def _wait_for_workers(pids: list[int]) -> None:
    """Like wait_for_children(), and a failed page fault is an I/O error."""
    exit_codes = [os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT) for pid in pids]
    if not any(info.si_code != os.CLD_EXITED and info.si_status == signal.SIGBUS for info in exit_codes):
        return wait_for_children(pids)
    for pid in pids:
        os.waitpid(pid, 0)
    raise OSError(errno.EIO, "a worker got SIGBUS")


def _record_intent(host: Host, stamp: int, target: str, base: list[int], indexes: list[int]) -> None:
    """A separate call, so that the states of an edit that never returns are known."""
    state = [stamp if index in indexes else base[index] for index in range(SLICE_COUNT)]
    with host.recorder.record_call("intend", stamp=stamp, target=target, base=base, state=state):
        pass


def _edit_target(host: Host, stamp: int, target: str, indexes: list[int], generator: random.Random) -> None:
    with sparsefs.edit(host.get_path(f"transactions/{target}")) as copy:
        _record_intent(host, stamp, target, _read_state(target, copy), indexes)
        _wait_for_workers([start_child(_make_writer(copy, index, stamp, generator)) for index in indexes])
        if generator.random() < 0.15:
            raise AbortedEditError


def _merge_clones(host: Host, stamp: int, indexes: list[int]) -> None:
    path = host.get_path("transactions/file")
    clones = [path.with_name(f"{stamp}-{index}") for index in indexes]
    try:
        for clone in clones:
            sparsefs.clone(path, clone)
        _record_intent(host, stamp, "file", _read_state("file", clones[0]), indexes)
        for clone, index in zip(clones, indexes, strict=True):
            # Only the merge can report a failed close.
            descriptor = os.open(clone, os.O_WRONLY)
            try:
                check_count(os.pwrite(descriptor, _encode_slice(index, stamp), index * SLICE_BYTES), SLICE_BYTES)
            finally:
                with contextlib.suppress(OSError):
                    os.close(descriptor)
        sparsefs.merge(path, clones)
    finally:
        for clone in clones:
            with contextlib.suppress(OSError):
                clone.unlink()


def run_iteration(host: Host, directory: int, generator: random.Random) -> None:
    target, indexes = generator.choice(TARGETS), generator.sample(range(SLICE_COUNT), 2)
    stamp = host.recorder.allocate_id()
    arguments = {"id": stamp, "expected_errors": ["conflict", "aborted"], "fault_errors": EDIT_FAULT_ERRORS}
    with contextlib.suppress(OSError), host.recorder.record_call("edit", target=target, **arguments) as result:
        try:
            if target == "file" and generator.random() < 0.3:
                _merge_clones(host, stamp, indexes)
            else:
                _edit_target(host, stamp, target, indexes, generator)
        except sparsefs.UnknownOutcomeError:
            result["is_unknown"] = True
            raise
        except sparsefs.ConflictError:
            raise OSError("conflict") from None
        except AbortedEditError:
            raise OSError("aborted") from None
        except OSError as error:
            result["message"] = str(error)
            raise
    _read_target(host, directory, target)


def audit(host: Host, directory: int, audited: set[object], is_final: bool) -> None:
    for target in TARGETS:
        _read_target(host, directory, target)


def _check_target(calls: list[Call], clock_skew: float, report: Report) -> None:
    edits = {call["id"]: call for call in calls if call["kind"] == "edit"}
    # By the state that it makes. The base of an edit is a read too.
    intents = {tuple(call["state"]): call for call in calls if call["kind"] == "intend"}
    reads = [call for call in calls if call["kind"] == "read_state" and not call["error"]]
    reads += [{**call, "state": call["base"], "start": edits[call["stamp"]]["start"]} for call in intents.values()]
    published = {state for state, intent in intents.items() if not edits[intent["stamp"]]["error"]}
    for read in (read for read in reads if read["state"] != INITIAL_STATE):
        intent = intents.get(tuple(read["state"]))
        edit = edits[intent["stamp"]] if intent else None
        if not edit or (edit["error"] not in (None, "UNFINISHED") and not edit.get("is_unknown")):
            report.add_violation("transaction", f"call {read['id']} saw {read['state']}, which no edit has published")
        elif read["end"] + clock_skew < intent["start"]:
            report.add_violation("transaction", f"call {read['id']} saw edit {edit['id']} before its publication")
        else:
            published.add(tuple(read["state"]))
    successors: dict[tuple[int, ...], Call] = {}
    for intent in (intents[state] for state in published):
        if (other := successors.setdefault(tuple(intent["base"]), intent)) is not intent:
            report.add_violation("transaction", f"edits {other['stamp']} and {intent['stamp']} replaced the same state")
    # When each state had certainly been replaced: by then a later one was acknowledged or seen.
    seen_times = {state: edits[intent["stamp"]] for state, intent in intents.items()}
    seen_times = {state: math.inf if edit["error"] else edit["end"] for state, edit in seen_times.items()}
    for read in reads:
        seen_times[tuple(read["state"])] = min(seen_times.get(tuple(read["state"]), math.inf), read["end"])
    chain = [tuple(INITIAL_STATE)]
    while chain[-1] in successors:
        chain.append(tuple(successors[chain[-1]]["state"]))
    replacement_times, time = {}, math.inf
    for state in reversed(chain):
        replacement_times[state], time = time, min(time, seen_times.get(state, math.inf))
    for read in reads:
        if replacement_times.get(tuple(read["state"]), math.inf) + clock_skew < read["start"]:
            report.add_violation("close-to-open", f"transactions: call {read['id']} saw a replaced state")
    report.counts["transactions published"] += len(published)


def check_calls(calls: list[Call], faults: FaultLog, clock_skew: float, report: Report) -> None:
    for target in TARGETS:
        _check_target([call for call in calls if call.get("target") == target], clock_skew, report)
