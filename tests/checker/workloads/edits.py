"""Each host edits a file of its own, one job after another. Every head must be what some flush was asked to save."""

import bisect
import contextlib
import itertools
import multiprocessing
import os
import random
import signal
from pathlib import Path

from checker import layout
from checker.host import Host
from checker.records import Call
from checker.report import Report
from checker.system_calls import exit_with_parent
from checker.workloads.editor import MIN_FILE_BYTES, Editor, compute_checksum

PROGRESS_KIND = "save"
INITIAL_CONTENT = b"\x01" * MIN_FILE_BYTES


def create_files(path: Path, worker_count: int) -> None:
    for index in range(worker_count):
        (path / f"file-{index}").write_bytes(INITIAL_CONTENT)


def run_iteration(host: Host, directory: int, generator: random.Random) -> None:
    parent_pid, seed = os.getpid(), generator.random()

    def run_editor() -> None:
        exit_with_parent(parent_pid)
        Editor(host, directory, f"file-{host.index}", random.Random(seed)).run()

    process = multiprocessing.get_context("fork").Process(target=run_editor)
    process.start()
    process.join()
    host.recorder.skip_used_ids()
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
    """The checks of one file. A version is a content that a flush was asked to save; its number gives their order."""

    def __init__(self, name: str, calls: list[Call], report: Report):
        self._name = name
        self._calls = calls
        self._report = report
        self._versions = {compute_checksum(INITIAL_CONTENT): 0}
        self._start_times = [0.0]  # By version.
        self._acknowledgments = [(0.0, 0)]  # End time and version.
        for save in (call for call in calls if call["kind"] == "save"):
            version = self._versions.setdefault(save["checksum"], len(self._versions))
            if version == len(self._start_times):
                self._start_times.append(save["start"])
            if not save["error"] and not save.get("is_unacknowledged"):
                self._acknowledgments.append((save["end"], version))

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


def check_calls(calls: list[Call], clock_skew: float, report: Report) -> None:
    for name in sorted({call["name"] for call in calls if "name" in call}):
        analysis = VersionAnalysis(name, [call for call in calls if call.get("name") == name], report)
        analysis.check_opens(clock_skew)
        analysis.check_revisions()
