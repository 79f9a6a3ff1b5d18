"""Each host edits a file of its own, one job after another. A head is what a flush or a killed job may save."""

import bisect
import contextlib
import itertools
import math
import multiprocessing
import os
import random
import signal
from collections import defaultdict
from multiprocessing.synchronize import Event
from pathlib import Path

from checker import layout
from checker.errors import Discard, FaultLog, check_discard_errors
from checker.host import Host
from checker.records import Call, get_time
from checker.report import Report
from checker.system_calls import exit_with_parent
from checker.workloads.editor import MIN_FILE_BYTES, Editor, compute_checksum

PROGRESS_KIND = "save"
FIRST_CHANGE_KINDS = ("write_header", "truncating_open", "change")  # One of these precedes every other change.
INITIAL_CONTENT = b"\x01" * MIN_FILE_BYTES


def create_files(path: Path, worker_count: int) -> None:
    for index in range(worker_count):
        (path / f"file-{index}").write_bytes(INITIAL_CONTENT)


def run_iteration(host: Host, directory: int, generator: random.Random) -> None:
    """Starts one or two jobs, and runs them one after the other. So the second process outlives the first."""
    parent_pid = os.getpid()
    context = multiprocessing.get_context("fork")

    def run_editor(start_event: Event, seed: float, process_start: float) -> None:
        exit_with_parent(parent_pid)
        start_event.wait()
        host.recorder.skip_used_ids()
        Editor(host, directory, f"file-{host.index}", random.Random(seed), process_start).run()

    events = [context.Event() for _ in range(generator.choice([1, 2]))]
    processes = [context.Process(target=run_editor, args=(event, generator.random(), get_time())) for event in events]
    for process in processes:
        process.start()
    for event, process in zip(events, processes, strict=True):
        event.set()
        process.join()
    host.recorder.skip_used_ids()
    for process in processes:
        assert process.exitcode in (0, -signal.SIGKILL), f"the editor exited with {process.exitcode}"


def audit(host: Host, directory: int, audited: set[object], is_final: bool) -> None:
    for name in layout.list_directory(directory):
        with host.recorder.record_call("open", name=name) as result:
            result["checksum"] = compute_checksum(layout.read_file(name, directory))
        for entry in reversed(host.list_history(f"edits/{name}")):
            if (name, entry["sequence"]) not in audited:
                with contextlib.suppress(FileNotFoundError):  # The revision was trimmed.
                    with host.recorder.record_call("read_revision", name=name, entry=entry) as result:
                        path = f".sparsefs/revisions/{name}/{entry['sequence']}"
                        result["checksum"] = compute_checksum(layout.read_file(path, directory))
                    audited.add((name, entry["sequence"]))


class VersionAnalysis:
    """The checks of one file. A version is a content that may become the head; its number gives their order."""

    def __init__(self, name: str, calls: list[Call], faults: FaultLog, report: Report):
        self._name = name
        self._calls = calls
        self._faults = faults
        self._report = report
        self._versions = {compute_checksum(INITIAL_CONTENT): 0}
        self._start_times = [0.0]  # By version.
        self._acknowledgments = [(0.0, 0)]  # End time and version.
        self._jobs: dict[int, list[Call]] = defaultdict(list)
        # By ID of a `change` or an `abandon`: whether a kill then makes a draft. None if an fsync's effect is unknown.
        self._is_protected: dict[int, bool | None] = {}
        self._load_versions()

    def _load_versions(self) -> None:
        is_synced: dict[str, bool | None] = defaultdict(bool)  # By checksum.
        base_checksum = ""
        for call in (call for call in self._calls if "session" in call):
            self._jobs[call["session"]].append(call)
            if call.get("is_sync"):
                is_synced[call["checksum"]] = is_synced[call["checksum"]] or not call["error"] or None
            if call["kind"] in ("open", "save") and not call["error"]:
                base_checksum = call["checksum"]
            if "protected_bases" in call:
                outcomes = {"all": True, "synced": is_synced[base_checksum], "none": False}
                self._is_protected[call["id"]] = outcomes[call["protected_bases"]]
            if call["kind"] == "save" or not self._is_protected.get(call["id"], True):
                version = self._versions.setdefault(call["checksum"], len(self._versions))
                if version == len(self._start_times):
                    self._start_times.append(call["start"])
                if call["kind"] == "save" and not call["error"]:
                    self._acknowledgments.append((call["end"], version))

    def _add_violation(self, rule: str, description: str) -> None:
        self._report.add_violation(rule, f"edits/{self._name}: {description}")

    def _list_successful_calls(self, kind: str) -> list[Call]:
        return [call for call in self._calls if call["kind"] == kind and not call["error"]]

    def check_opens(self, clock_skew: float) -> None:
        for call in self._list_successful_calls("open"):
            version = self._versions.get(call["checksum"])
            index = bisect.bisect_left(self._acknowledgments, (call["start"] - clock_skew,))
            if version is None or self._start_times[version] > call["end"] + clock_skew:
                self._add_violation("exact-revision", f"open {call['id']} read content that no flush had saved")
            elif version < self._acknowledgments[max(index - 1, 0)][1]:
                self._add_violation("close-to-open", f"open {call['id']} read a replaced version")

    def check_killed_jobs(self) -> None:
        """Away from faults, a death has exactly one outcome: a commit, or a discard with one error."""
        jobs = list(self._jobs.values())
        change_times = [*(call["start"] for call in self._calls if call["kind"] in FIRST_CHANGE_KINDS), math.inf]
        discards = []
        for job, (next_open, *_) in itertools.pairwise(jobs):
            last_call = job[-1]
            if last_call.get("is_last") and last_call["error"] != "UNFINISHED":
                continue
            is_protected = None
            if last_call["kind"] == "abandon" and not self._faults.may_affect_cluster(
                job[0]["start"], next_open["end"]
            ):
                is_protected = self._is_protected[last_call["id"]]
            if is_protected is False:
                self._report.counts["edits: killed jobs that had to commit"] += 1
                if not next_open["error"] and next_open["checksum"] != last_call["checksum"]:
                    self._add_violation("flush-commits", f"killed job {last_call['session']} was not committed")
            else:
                time = last_call["start"]
                next_write_time = change_times[bisect.bisect_right(change_times, time)]
                discards.append(Discard(time, time, bool(is_protected), next_write_time))
        check_discard_errors(self._calls, discards, self._faults, self._report)

    def check_revisions(self) -> None:
        heads: dict[int, Call] = {}
        abandoned_checksums = {call["checksum"] for call in self._calls if call["kind"] == "abandon"}
        first_reads: dict[int, Call] = {}
        for call in self._list_successful_calls("read_revision"):
            sequence = call["entry"]["sequence"]
            if first_reads.setdefault(sequence, call)["checksum"] != call["checksum"]:
                self._add_violation("durable", f"revision {sequence} changed")
        for sequence, call in first_reads.items():
            if not call["entry"]["was_head"]:
                self._report.counts["edits: exact drafts of killed jobs"] += call["checksum"] in abandoned_checksums
            elif call["checksum"] in self._versions:
                heads[sequence] = call
            elif call["entry"]["size"] > 0 or call["entry"]["replaced_sequence"] > 0:  # Not the file's creation.
                rule = "commit-point" if call["checksum"] in abandoned_checksums else "exact-revision"
                self._add_violation(rule, f"head {sequence} has content that no flush saved")
        self._check_head_order([heads[sequence] for sequence in sorted(heads)])
        self._report.counts["edits: heads"] += len(heads)

    def _check_head_order(self, heads: list[Call]) -> None:
        acknowledged_versions = {version for _, version in self._acknowledgments}
        for previous, head in itertools.pairwise(heads):
            low, high = self._versions[previous["checksum"]], self._versions[head["checksum"]]
            sequence = head["entry"]["sequence"]
            is_adjacent = head["entry"]["replaced_sequence"] == previous["entry"]["sequence"]
            if high <= low:
                self._add_violation("exactly-once", f"head {sequence} repeats or reverts an earlier one")
            elif is_adjacent and acknowledged_versions.intersection(range(low + 1, high)):
                self._add_violation("flush-commits", f"a flush before head {sequence} succeeded without a revision")


def _permit_lost_lock_errors(calls: list[Call]) -> None:
    """If a fault fails the commit of a killed lock holder, a job that has joined its changes cannot commit them."""
    locking_sessions = {call["session"] for call in calls if call["kind"] == "lock" and not call["error"]}
    checksums = {c["checksum"] for c in calls if c["kind"] == "abandon" and c["session"] in locking_sessions}
    checksums -= {c.get("checksum") for c in calls if c["kind"] == "read_revision" and c["entry"]["was_head"]}
    sessions = {c.get("session") for c in calls if c["kind"] == "open" and c.get("checksum") in checksums}
    for call in calls:
        if call["kind"] in ("save", "sync_base") and call["session"] in sessions:
            call["fault_errors"] = ["ESTALE"]
            if not call["error"]:  # The job's later changes do not depend on that lock.
                sessions.remove(call["session"])


def check_calls(calls: list[Call], faults: FaultLog, clock_skew: float, report: Report) -> None:
    _permit_lost_lock_errors(calls)
    for name in sorted({call["name"] for call in calls if "name" in call}):
        analysis = VersionAnalysis(name, [call for call in calls if call.get("name") == name], faults, report)
        analysis.check_opens(clock_skew)
        analysis.check_killed_jobs()
        analysis.check_revisions()
