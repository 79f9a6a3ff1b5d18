"""All hosts append to one log and update one list, with no locks. The directories' policies must prevent any loss."""

import contextlib
import errno
import itertools
import os
import random
import time
from array import array
from pathlib import Path

from checker import layout
from checker.errors import FaultLog
from checker.host import Host
from checker.records import Call
from checker.report import Report
from checker.workloads.locks import check_list

PROGRESS_KIND = "flush_rows"
LOG_PATH = "logs/log"
LIST_PATH = "checkpoints/list"
UNSYNCED_PATH = "checkpoints/unsynced"
SYNCED_ID = 2**64 - 1  # Of the only save of that file that is synced. No call has it, and no byte is that of a hole.
POLICIES = {
    "logs": ["commit=always", "conflict=append"],
    "checkpoints": ["commit=fsync", "conflict=refuse", "visibility=open"],
}


def create_files(path: Path, worker_count: int) -> None:
    for name in (LOG_PATH, LIST_PATH, UNSYNCED_PATH):
        (path / name).parent.mkdir(exist_ok=True)
        (path / name).touch()
    with (path / UNSYNCED_PATH).open("wb", buffering=0) as file:
        _write_id(file.fileno(), SYNCED_ID)
        os.fsync(file)


def _write_id(descriptor: int, call_id: int) -> None:
    if os.write(descriptor, array("Q", [call_id])) < 8:
        raise OSError(errno.EIO, "short write")


def _append_rows(host: Host, directory: int, generator: random.Random) -> None:
    session = host.recorder.allocate_id()
    with contextlib.ExitStack() as cleanup:
        with host.recorder.record_call("open", session=session):
            descriptor = os.open(LOG_PATH, os.O_WRONLY | os.O_APPEND, dir_fd=directory)
            cleanup.callback(os.close, descriptor)
        fields = {"session": session, "file": LOG_PATH, "reports_discard": False}
        for _ in range(generator.randint(1, 6)):
            with host.recorder.record_call("append_row", session=session) as result:
                _write_id(descriptor, result["id"])
            time.sleep(generator.choice([0, 0, 0.1, 1]))  # Some rows are left to the periodic commit.
            if generator.random() < 0.4:
                # The next flush repeats a failed one.
                with contextlib.suppress(OSError), host.recorder.record_call("flush_rows", **fields):
                    os.fsync(descriptor)
        with host.recorder.record_call("flush_rows", **fields):
            cleanup.close()


def _update_list(host: Host, directory: int, generator: random.Random) -> None:
    session = host.recorder.allocate_id()
    with contextlib.ExitStack() as cleanup:
        with host.recorder.record_call("open", session=session):
            cleanup.callback(os.close, os.open(LIST_PATH, os.O_RDONLY, dir_fd=directory))
        time.sleep(generator.choice([0, 1]))  # That reader must not hide what is committed meanwhile.
        with host.recorder.record_call("read_head", session=session) as result:
            descriptor = os.open(LIST_PATH, os.O_RDWR | os.O_APPEND, dir_fd=directory)
            cleanup.callback(os.close, descriptor)
            index = result["id_count"] = len(layout.read_cells(descriptor)) // 8
        time.sleep(generator.choice([0, 0.5]))
        fields = {"session": session, "file": LIST_PATH, "reports_discard": False, "expected_errors": ["ESTALE"]}
        with host.recorder.record_call("update", index=index, **fields) as result:
            _write_id(descriptor, result["id"])
            os.fsync(descriptor)


def _close_without_sync(host: Host, directory: int, generator: random.Random) -> None:
    with host.recorder.record_call("close_unsynced") as result, contextlib.ExitStack() as cleanup:
        descriptor = os.open(UNSYNCED_PATH, os.O_WRONLY | os.O_TRUNC, dir_fd=directory)
        cleanup.callback(os.close, descriptor)
        _write_id(descriptor, result["id"])


def run_iteration(host: Host, directory: int, generator: random.Random) -> None:
    generator.choices([_append_rows, _update_list, _close_without_sync], [3, 5, 1])[0](host, directory, generator)


def audit(host: Host, directory: int, audited: set[object], is_final: bool) -> None:
    if is_final:
        for kind, path in {"read_log": LOG_PATH, "read_list": LIST_PATH, "read_unsynced": UNSYNCED_PATH}.items():
            with host.recorder.record_call(kind) as result:
                result["ids"] = list(array("Q", layout.read_file(path, directory)))


def _check_log(calls: list[Call], ids: list[int], report: Report) -> None:
    rows = {call["id"]: call for call in calls if call["kind"] == "append_row"}
    indexes = {row_id: index for index, row_id in enumerate(ids)}
    if len(indexes) != len(ids) or not rows.keys() >= indexes.keys():
        report.add_violation("policy", "the log has a row twice, or one that no host wrote")
    flush_times = {c["session"]: c["start"] for c in calls if c["kind"] == "flush_rows" and not c["error"]}
    for row in rows.values():
        if not row["error"] and row["end"] <= flush_times.get(row["session"], 0) and row["id"] not in indexes:
            report.add_violation("policy", f"the log lacks flushed row {row['id']}")
    for previous, row in itertools.pairwise(sorted(rows.values(), key=lambda row: row["id"])):
        follows_previous = indexes.get(previous["id"], len(ids)) < indexes.get(row["id"], len(ids) + 1)
        if previous["session"] == row["session"] and not follows_previous:
            report.add_violation("policy", f"row {row['id']} is in the log, but not after row {previous['id']}")


def _check_visibility(calls: list[Call], clock_skew: float, report: Report) -> None:
    updates = [call for call in calls if call["kind"] == "update" and not call["error"]]
    for read in (call for call in calls if call["kind"] == "read_head" and not call["error"]):
        if any(u["end"] + clock_skew < read["start"] and u["index"] >= read["id_count"] for u in updates):
            report.add_violation("policy", f"open {read['id']} missed an acknowledged update")


def check_calls(calls: list[Call], faults: FaultLog, clock_skew: float, report: Report) -> None:
    _check_visibility(calls, clock_skew, report)
    for call in (call for call in calls if not call["error"]):
        if call["kind"] == "read_log":
            _check_log(calls, call["ids"], report)
        elif call["kind"] == "read_list":
            check_list("policy", calls, call, clock_skew, report)
        elif call["kind"] == "read_unsynced" and call["ids"] != [SYNCED_ID]:
            report.add_violation("policy", f"the writes {call['ids']} became the head with no fsync")
