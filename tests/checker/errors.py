"""Which calls may fail: those near a fault, and those that report a discard of acknowledged changes."""

import math
import re
from collections import defaultdict
from dataclasses import dataclass

from checker.records import AUDITOR_INDEX, Call, get_process_index
from checker.report import Report

RECOVERY_SECONDS = 30  # Calls may still fail this long after a fault ends.
UNCONFIRMED_SECONDS = 2  # An update can be visible this long before the metadata log has it.
RECOVERY_FAULT_NAMES = ("erase_etcd_disks", "restore_old_etcd_disks", "fork_recovery")
# These excuse no error: the cluster works without one server, and a killed worker has its own rule.
TOLERATED_FAULT_PATTERN = re.compile(
    "kill_worker|hand_over|(kill|pause)_log_writer|drain_node|add_and_remove_node|collect_concurrently"
    "|((kill|pause|partition|restart)_nodes|corrupt_payloads|fail_requests|cut_power):(store|meta|maintenance):1$"
)
FAULT_ERRORS = {"EIO", "ENOSPC", "ENOTCONN", "ECONNABORTED", "UNFINISHED"}
DISCARD_ERRORS = {*FAULT_ERRORS, "ESTALE"}
DESCRIPTOR_CALL_KINDS = {"write", "read", "truncate", "stat", "fsync", "close"}  # Of the workload `sessions`.


class FaultLog:
    """If no fault was recorded, as on separate machines, one is possible at any time."""

    def __init__(self, faults: list[Call]):
        self._is_recorded = bool(faults)
        self.worker_kills = [fault for fault in faults if fault["name"].startswith("kill_worker")]
        self.recoveries = [fault for fault in faults if fault["name"].startswith(RECOVERY_FAULT_NAMES)]
        self._cluster_faults = [fault for fault in faults if not TOLERATED_FAULT_PATTERN.match(fault["name"])]

    def may_affect_cluster(self, start: float, end: float) -> bool:
        return not self._is_recorded or any(
            fault["start"] < end and start < fault["end"] + RECOVERY_SECONDS for fault in self._cluster_faults
        )

    def may_precede_recovery(self, call: Call) -> bool:
        """Whether `call` may have made or seen an unconfirmed update, which a recovery then undid."""
        return any(
            fault["start"] - UNCONFIRMED_SECONDS < call["end"] and call["start"] < fault["end"]
            for fault in self.recoveries
        )

    def may_have_killed(self, call: Call) -> bool:
        return any(call["start"] < kill["end"] + RECOVERY_SECONDS for kill in self.worker_kills)

    def _has_mount_fault(self, call: Call, name_pattern: str) -> bool:
        """Whether such a fault hit the mount of `call` while it ran. The records do not name the auditor's mount."""
        index = get_process_index(call["id"])
        return any(
            re.match(name_pattern, fault["name"])
            and fault["start"] < call["end"]
            and call["start"] < fault["end"]
            and (index == AUDITOR_INDEX or f"mount-{index}" in fault["targets"])
            for fault in self._cluster_faults
        )

    def has_mount_crash(self, call: Call) -> bool:
        return not self._is_recorded or self._has_mount_fault(call, "(kill_nodes|cut_power):.*mount")

    def has_mount_shutdown(self, call: Call) -> bool:
        return self._has_mount_fault(call, "restart_nodes:mount|stop_busy_mount")


@dataclass
class Discard:
    """A writer was killed between `start` and `end`, and its changes may have become a draft."""

    start: float
    end: float
    is_certain: bool = False
    next_write_time: float = math.inf

    def exempts_call(self, call: Call) -> bool:
        return call.get("process_start", -math.inf) > self.end and self.next_write_time < call["start"]


def is_close(call: Call) -> bool:
    return (
        call["kind"] == "close"
        or call.get("release") == "close"
        or (call["kind"] == "save" and not call.get("is_sync"))
    )


def may_look_up_path(call: Call) -> bool:
    return "file" not in call or call["kind"] not in DESCRIPTOR_CALL_KINDS


def is_unexplained_eio(call: Call, faults: FaultLog) -> bool:
    return call["error"] == "EIO" and not faults.may_affect_cluster(call["start"], call["end"])


def mark_discard_error(call: Call, report: Report) -> None:
    call["is_discard_error"] = True
    report.counts["errors that reported a discard"] += 1


def check_discard_errors(calls: list[Call], discards: list[Discard], faults: FaultLog, report: Report) -> None:
    """Sets `is_discard_error` in the calls that report each discard: the closes of one session, then one other call.

    `calls` are those of one file on one host.
    An fsync, a rename and a writer's close have `reports_discard`. It is False if the call may not have reached the
    file, so that its success proves nothing.
    """
    flushes = [call for call in calls if "reports_discard" in call]
    for discard, successor in zip(discards, [*discards[1:], None], strict=False):
        end_time = math.inf  # By then the error was reported, or there was none.
        is_required = discard.is_certain
        failed_close: Call | None = None
        for call in flushes:
            if call["end"] < discard.start or discard.exempts_call(call) or call.get("is_discard_error"):
                continue
            if call["start"] > min(end_time, successor.end if successor else math.inf):
                break
            if faults.may_affect_cluster(discard.start, call["end"]) or call["error"] == "UNFINISHED":
                is_required = False
            if is_unexplained_eio(call, faults) and not is_close(call):
                mark_discard_error(call, report)
                break
            if is_unexplained_eio(call, faults) and (failed_close or call).get("session") == call.get("session"):
                mark_discard_error(call, report)
                failed_close = call
            if failed_close and is_close(call):
                continue
            if not call["error"] and call["reports_discard"] and call["start"] > discard.end:
                end_time = min(end_time, call["end"])
                if is_required:
                    report.add_violation("errors", f"{call['kind']} {call['id']} did not report a discard")


def check_worker_kills(calls: list[Call], faults: FaultLog, report: Report) -> None:
    """For the workloads whose processes die only by a fault. A successor may start before such a death is complete."""
    calls_by_file: dict[tuple[int, str | None], list[Call]] = defaultdict(list)
    for call in calls:
        if "process_start" not in call:
            calls_by_file[get_process_index(call["id"]), call.get("file")].append(call)
    for (index, _), file_calls in calls_by_file.items():
        kills = [kill for kill in faults.worker_kills if kill.get("worker_index") == index]
        check_discard_errors(file_calls, [Discard(kill["start"], kill["end"]) for kill in kills], faults, report)


def may_cause_discard_error(call: Call) -> bool:
    if call["error"] == "ESTALE" and not is_close(call):
        return "process_start" in call  # The process that saw it is exempt, and only `edits` has another.
    # The close that follows a failed `append_row` is not recorded.
    is_flush = "reports_discard" in call or call["kind"] in ("close", "append_row")
    return is_flush and call["error"] in DISCARD_ERRORS


def check_failed_sessions(calls: list[Call], faults: FaultLog, report: Report) -> None:
    """A failed flush may end in a discard, which the file's next fsync or rename on that host reports."""
    files_by_session = {call["session"]: call["file"] for call in calls if "session" in call and "file" in call}
    failures_by_file: dict[tuple[int, str | None], list[Call]] = defaultdict(list)
    for call in calls:
        session = call.get("session")
        failures = failures_by_file[get_process_index(call["id"]), call.get("file", files_by_session.get(session))]
        is_sync = "reports_discard" in call and not is_close(call)
        if is_sync and failures and is_unexplained_eio(call, faults):
            if not call.get("is_discard_error"):
                mark_discard_error(call, report)
            failures.clear()
        elif not call["error"] and call.get("reports_discard"):
            # A close proves only that the changes of its own session's failed fsync were not discarded.
            for failure in [failure for failure in failures if failure["end"] < call["start"]]:
                if is_sync or (failure.get("session") == session and not is_close(failure)):
                    failures.remove(failure)
        if may_cause_discard_error(call) and not (is_sync and call.get("is_discard_error")):
            failures.append(call)


def list_unconfirmed_creations(workload: str, calls: list[Call], faults: FaultLog) -> set[int]:
    """Returns the sessions whose new file a recovery may have removed, because no close had confirmed it."""
    if workload not in ("saves", "drafts"):
        return set()
    sessions = {c["session"] for c in calls if c["kind"] in ("open", "create") and faults.may_precede_recovery(c)}
    return sessions - {call["session"] for call in calls if call["kind"] == "close_unchecked" and not call["error"]}


def check_errors(workload: str, calls: list[Call], faults: FaultLog, report: Report) -> None:
    """Apart from discard errors, a call may fail only with an I/O error, in a session that overlaps a fault."""
    check_worker_kills(calls, faults, report)
    check_failed_sessions(calls, faults, report)
    session_starts = {call.get("session"): call["start"] for call in calls if call["kind"] == "open"}
    session_starts.pop(None, None)
    unconfirmed_sessions = list_unconfirmed_creations(workload, calls, faults)
    for call in calls:
        if not call["error"] or call["kind"] == "final_audit":
            continue
        report.counts[f"errors {workload} {call['kind']} {call['error']}"] += 1
        if call["error"] in call.get("expected_errors", ()) or call.get("is_discard_error"):
            continue
        if get_process_index(call["id"]) == AUDITOR_INDEX and call["error"] in ("ENOENT", "EAGAIN"):
            continue  # The file was renamed or the revision trimmed.
        if call["error"] == "EROFS" and faults.has_mount_shutdown(call):
            continue  # A mount that is shutting down refuses new changes.
        if call["error"] in ("EINTR", "ENOMEM") and may_look_up_path(call) and faults.has_mount_crash(call):
            continue  # Any other error of a running lookup would make the kernel detach bind mounts.
        if call["error"] == "ENOENT" and call.get("session") in unconfirmed_sessions:
            continue
        if call["error"] == "UNFINISHED" and faults.may_have_killed(call):
            continue
        is_explained = faults.may_affect_cluster(session_starts.get(call.get("session"), call["start"]), call["end"])
        if call["error"] not in {*FAULT_ERRORS, *call.get("fault_errors", ())} or not is_explained:
            description = f"{workload}: {call['kind']} {call['id']} at {call['start']:.3f}: {call['error']}"
            report.add_violation("errors", description)
