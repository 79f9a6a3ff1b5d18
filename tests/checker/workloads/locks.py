"""All hosts add IDs to one list by read-modify-write under an exclusive lock. No acknowledged update may be lost."""

import contextlib
import errno
import fcntl
import os
import random
import time
from array import array
from pathlib import Path

from checker import layout
from checker.errors import FaultLog
from checker.host import Host
from checker.records import Call, get_process_index
from checker.report import Report

PROGRESS_KIND = "update"
LIST_NAME = "list"
LOCK_FUNCTIONS = {
    "flock": fcntl.flock,
    "fcntl": fcntl.lockf,
    "fcntl_range": lambda descriptor, operation: fcntl.lockf(descriptor, operation, 1),
    # These ranges differ between hosts, so only the writer key and the refusal of a stale commit protect an update.
    "fcntl_own_range": lambda descriptor, operation: fcntl.lockf(descriptor, operation, 1, os.getpid()),
}


def create_files(path: Path, worker_count: int) -> None:
    (path / LIST_NAME).touch()


def run_iteration(host: Host, directory: int, generator: random.Random) -> None:
    session = host.recorder.allocate_id()
    lock_name = generator.choice(list(LOCK_FUNCTIONS))
    release = generator.choice(["unlock", "fsync", "close"])
    with contextlib.ExitStack() as cleanup:
        with host.recorder.record_call("open", session=session):
            descriptor = os.open(LIST_NAME, os.O_RDWR, dir_fd=directory)
            cleanup.callback(os.close, descriptor)
            # If the file changes between this read and the lock, the lock must fail.
            data = layout.read_cells(descriptor) if generator.random() < 0.3 else None
        with host.recorder.record_call("lock", session=session, name=lock_name, expected_errors=["EAGAIN", "ESTALE"]):
            LOCK_FUNCTIONS[lock_name](descriptor, fcntl.LOCK_EX | generator.choice([0, 0, fcntl.LOCK_NB]))
        time.sleep(generator.choice([0, 0.05, 0.3]))
        # A host that has lost its lock must refuse the commit.
        expected_errors = ["ESTALE"] if lock_name == "fcntl_own_range" else []
        with host.recorder.record_call(
            "update", session=session, release=release, fault_errors=["ESTALE"], expected_errors=expected_errors
        ) as result:
            result["reports_discard"] = release != "unlock"
            data = layout.read_cells(descriptor) if data is None else data
            result["index"] = len(data) // 8
            data += array("Q", [result["id"]]).tobytes()
            if os.pwrite(descriptor, data, 0) < len(data):
                raise OSError(errno.EIO, "short write")
            if release == "unlock":
                LOCK_FUNCTIONS[lock_name](descriptor, fcntl.LOCK_UN)
            elif release == "fsync":
                os.fsync(descriptor)
            else:
                cleanup.close()


def audit(host: Host, directory: int, audited: set[object], is_final: bool) -> None:
    if is_final:
        with host.recorder.record_call("read_list") as result:
            result["ids"] = list(array("Q", layout.read_file(LIST_NAME, directory)))


def check_list(rule: str, calls: list[Call], read: Call, clock_skew: float, report: Report) -> None:
    updates = {call["id"]: call for call in calls if call["kind"] == "update"}
    ids = read["ids"]
    if len(set(ids)) != len(ids) or not updates.keys() >= set(ids):
        report.add_violation(rule, "the list has an ID twice, or one that no update wrote")
    for update in updates.values():
        is_acknowledged = not update["error"] and update["end"] + clock_skew < read["start"]
        if is_acknowledged and ids[update["index"] : update["index"] + 1] != [update["id"]]:
            report.add_violation(rule, f"update {update['id']} is not at index {update['index']} of the list")


def check_calls(calls: list[Call], faults: FaultLog, clock_skew: float, report: Report) -> None:
    for read in (call for call in calls if call["kind"] == "read_list" and not call["error"]):
        check_list("locks", calls, read, clock_skew, report)
        hosts = [get_process_index(update_id) for update_id in read["ids"]]
        report.counts["locks: handovers between hosts"] = sum(map(int.__ne__, hosts, hosts[1:]))
