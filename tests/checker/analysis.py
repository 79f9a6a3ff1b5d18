"""Checks merged records against the promises. The rule names are those of docs/verification.md."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from checker.content import CELL_BYTES, GARBAGE_STAMP, Content
from checker.errors import RECOVERY_SECONDS, FaultLog, check_errors
from checker.model import Mutation, Revision, SessionModel
from checker.records import Call, get_process_index, load_calls
from checker.report import Report
from checker.workloads import SESSION_WORKLOAD, WORKLOADS

VISIBILITY_SECONDS = 10


class FileAnalysis:
    """The checks of one hot file. Times of different processes are compared with a tolerance of `clock_skew`."""

    def __init__(self, file: str, calls: list[Call], faults: FaultLog, clock_skew: float, report: Report):
        self._file = file
        self._faults = faults
        self._clock_skew = clock_skew
        self._report = report
        self._calls_by_kind: dict[str, list[Call]] = defaultdict(list)
        calls_by_session: dict[int, list[Call]] = defaultdict(list)
        for call in calls:
            if not call["error"]:
                self._calls_by_kind[call["kind"]].append(call)
            if "session" in call:
                calls_by_session[call["session"]].append(call)
        self._sessions = [SessionModel(calls) for calls in calls_by_session.values() if not calls[0]["error"]]
        self._revisions: dict[int, Revision] = {}
        self._heads: list[Revision] = []
        self._bases: dict[int, list[Content]] = {}  # By session: the contents that it may have opened.
        self._replacement_times: list[float] = []  # When each of _heads had certainly been replaced.

    def _add_violation(self, rule: str, description: str) -> None:
        self._report.add_violation(rule, f"file {self._file}: {description}")

    def run_checks(self) -> None:
        self._load_revisions()
        self._check_listings()
        self._attribute_revisions()
        for session in self._sessions:
            session.mark_synced_heads()
        for session in self._sessions:
            self._check_commits(session)
            self._check_drafts(session)
            self._check_flushes(session)
        self._check_commit_order()
        self._check_contents()
        self._report.counts["sessions"] += len(self._sessions)
        self._report.counts["revisions"] += len(self._revisions)

    def _load_revisions(self) -> None:
        entries: dict[int, Call] = {}
        for listing in self._calls_by_kind["list_history"]:
            for entry in listing["new_entries"]:
                first = entries.setdefault(entry["sequence"], entry)
                if any(first[key] != entry[key] for key in ("size", "host", "was_head", "replaced_sequence")):
                    self._add_violation("durable", f"history entry changed from {first} to {entry}")
        for call in self._calls_by_kind["read_revision"]:
            sequence = call["sequence"]
            revision = self._revisions.setdefault(sequence, Revision(entries[sequence], Content(call["extents"])))
            size = Content(call["extents"]).size
            is_different = any(revision.content.find_differences(call["extents"]))
            if is_different or size != revision.content.size or size * CELL_BYTES != revision.entry["size"]:
                self._add_violation("durable", f"revision {sequence} changed, or differs from its listed size")
        listings = self._calls_by_kind["list_history"]
        for sequence in sorted(entries.keys() - self._revisions.keys()):
            # Few drafts are retained, so one can be trimmed before the auditor reads it.
            if entries[sequence]["was_head"] or sequence in listings[-1]["draft_sequences"]:
                self._add_violation("durable", f"revision {sequence} is listed but was never readable")
        self._revisions = dict(sorted(self._revisions.items()))
        if not self._calls_by_kind["final_audit"]:
            self._add_violation("durable", "the retained revisions were not all readable after the last fault")

    def _check_listings(self) -> None:
        """The heads of every listing must be a contiguous part of one history, but for the newest synced one."""
        sequences = [sequence for sequence, revision in self._revisions.items() if revision.entry["was_head"]]
        for listing in self._calls_by_kind["list_history"]:
            listed = listing["sequences"]
            if len(listed) > 1 and listing["synced_sequences"] == listed[-1:]:
                listed = listed[:-1]
            if not listed:
                continue
            known = sequences[bisect.bisect_left(sequences, listed[-1]) : bisect.bisect_right(sequences, listed[0])]
            if missing := set(known) - set(listed):
                self._add_violation("durable", f"listing {listing['id']} lacks revisions {sorted(missing)}")
            for sequence in known:
                revision = self._revisions[sequence]
                revision.latest_commit_time = min(revision.latest_commit_time, listing["end"])
        if self._calls_by_kind["list_history"] and (listed := self._calls_by_kind["list_history"][-1]["sequences"]):
            self._report.counts["revisions trimmed"] += bisect.bisect_left(sequences, listed[-1])

    def _attribute_revisions(self) -> None:
        sessions_by_marker = {s.mutations[0].stamp: s for s in self._sessions if s.mutations}
        for index, revision in enumerate(self._revisions.values()):
            if revision.content.size == 0 and index == 0:
                continue  # The creation of the file.
            marker = next(revision.content.iterate_extents(), (0, 0, None))[2]
            if session := sessions_by_marker.get(marker):
                revision.cut = session.infer_cut(revision.content)
                session.revisions.append(revision)
            else:
                self._add_violation("exact-revision", f"revision {revision.sequence} has unknown marker {marker}")

    def _check_commits(self, session: SessionModel) -> None:
        for previous, head in itertools.pairwise(session.heads):
            if not (previous.cut <= head.cut if session.has_failed_mutation else previous.cut < head.cut):
                self._add_violation(
                    "exactly-once", f"revision {head.sequence} repeats or reverts revision {previous.sequence}"
                )
        for previous, head in itertools.pairwise([None, *session.heads]):
            base = previous or self._revisions.get(head.entry["base_sequence"], Revision({}, Content()))
            flushes = session.find_possible_flushes(head)
            if session.may_commit_without_flush(head, base):
                head.earliest_commit_time = head.cut_time
                self._report.counts["changes of killed writers committed without a flush"] += not flushes
            elif flushes:
                head.earliest_commit_time = max(head.cut_time, flushes[0]["start"])
                head.latest_request_time = session.find_last_request_time(flushes)
            else:
                self._add_violation("commit-point", f"no flush can have taken the cut of revision {head.sequence}")

    def _check_drafts(self, session: SessionModel) -> None:
        self._report.counts["drafts"] += len(session.drafts)
        self._report.counts["writing sessions without a clean close"] += bool(
            session.mutations and not session.is_closed_cleanly
        )
        for index, draft in enumerate(session.drafts):
            if session.is_closed_cleanly or index > 0:
                self._add_violation("draft", f"draft {draft.sequence} is from a cleanly closed session, or its second")
            elif not session.has_every_acknowledged_mutation(draft):
                self._add_violation("draft", f"draft {draft.sequence} lacks an acknowledged change")

    def _check_flushes(self, session: SessionModel) -> None:
        for flush in session.flushes:
            required = session.get_required_mutations(flush)
            if flush["error"] or not required or (flush["kind"] == "write" and session.has_failed_mutation):
                continue
            revision = next((head for head in session.heads if required <= head.cut), None)
            if revision:
                revision.latest_commit_time = min(revision.latest_commit_time, flush["end"])
            else:
                self._add_violation("flush-commits", f"{flush['kind']} {flush['id']} succeeded without a revision")
            self._report.counts["flushes acknowledged"] += 1
            self._report.counts["flushes concurrent with a write"] += any(
                m.start < flush["start"] < m.end for m in session.mutations
            )

    def _check_commit_order(self) -> None:
        """The heads must form one chain, in an order that agrees with real time and with every listing."""
        self._heads = [revision for revision in self._revisions.values() if revision.entry["was_head"]]
        if not self._heads or self._heads[0].content.size > 0:
            self._heads.insert(0, Revision({"sequence": 0}, Content()))
        for previous, revision in itertools.pairwise(self._heads):
            replaced = revision.entry["replaced_sequence"]
            if previous.sequence not in (0, replaced):
                self._add_violation(
                    "last-commit-wins", f"revision {revision.sequence} replaced {replaced}, not {previous.sequence}"
                )
            self._report.counts["revisions that replaced another base"] += replaced != revision.entry["base_sequence"]
        replacement_time = request_time = math.inf
        for revision in reversed(self._heads):
            self._replacement_times.append(replacement_time)
            if min(replacement_time, request_time) + self._clock_skew < revision.earliest_commit_time:
                self._add_violation("last-commit-wins", f"revision {revision.sequence} precedes an earlier commit")
            replacement_time = min(replacement_time, revision.latest_commit_time)
            request_time = min(request_time, revision.latest_request_time)
        self._replacement_times.reverse()
        for listing in self._calls_by_kind["list_history"]:
            oldest_head = self._heads[self._find_oldest_possible_head(listing["start"])]
            if max(listing["sequences"], default=0) < oldest_head.sequence:
                self._add_violation("durable", f"listing {listing['id']} lacks committed {oldest_head.sequence}")

    def _find_oldest_possible_head(self, time: float) -> int:
        return bisect.bisect_left(self._replacement_times, time - self._clock_skew)

    def _find_possible_heads(self, open_call: Call) -> list[Revision]:
        heads = []
        for index in range(self._find_oldest_possible_head(open_call["start"]), len(self._heads)):
            if self._heads[index].earliest_commit_time > open_call["end"] + self._clock_skew:
                break
            heads.append(self._heads[index])
        return heads

    def _check_contents(self) -> None:
        """Requires for each session one base that explains all its revisions and reads."""
        for session in self._sessions:
            heads = self._find_possible_heads(session.open_call)
            self._bases[session.id] = [head.content for head in heads if not find_mismatch(session, head.content)]
        for session in self._sessions:
            if self._bases[session.id]:
                continue
            self._bases[session.id] = [b for b in self._list_lost_bases(session) if not find_mismatch(session, b)]
            if self._bases[session.id]:
                self._report.counts["sessions on unconfirmed changes that a fault then lost"] += 1
            else:
                self._diagnose_mismatch(session, self._find_possible_heads(session.open_call))

    def _list_lost_bases(self, session: SessionModel) -> Iterator[Content]:
        """Yields the contents that `session` may have opened although they are no revision. It then committed nothing.

        They are the commit of a failed flush that a recovery undid, or the acknowledged changes of a killed session,
        whose background commit a recovery or the crash of their common mount then lost.
        """
        opening, faults = session.open_call, self._faults
        if session.revisions:
            return
        precedes_recovery = faults.may_precede_recovery(opening)
        precedes_crash = faults.has_mount_crash(opening | {"end": opening["end"] + RECOVERY_SECONDS})
        last_writers = {}
        for writer in self._sessions:
            if writer is session or not writer.mutations or writer.open_call["start"] > opening["end"]:
                continue
            last_writers[get_process_index(writer.id)] = writer
            for flush in writer.flushes if precedes_recovery else ():
                if flush["error"] and flush["start"] < opening["end"] and faults.may_precede_recovery(flush):
                    cuts = writer.list_possible_cuts(flush["start"], min(flush["end"], opening["end"]), session)
                    yield from apply_cuts(self._bases[writer.id], cuts)
        for index, writer in last_writers.items():
            is_local = index == get_process_index(session.id)
            if writer.is_killed and not writer.drafts and (precedes_recovery or (precedes_crash and is_local)):
                yield from apply_cuts(self._bases[writer.id], writer.list_possible_cuts(math.inf, math.inf, session))

    def _diagnose_mismatch(self, session: SessionModel, heads: list[Revision]) -> None:
        context = f"session {session.id} at {session.open_call['start']:.3f}, heads {[h.sequence for h in heads]}"
        index = self._find_oldest_possible_head(session.open_call["start"])
        for older in reversed(range(max(0, index - 50), index)):
            if not find_mismatch(session, self._heads[older].content):
                age = session.open_call["start"] - self._replacement_times[older]
                description = f"{context}: opened {self._heads[older].sequence}, replaced {age:.3f} s earlier"
                self._add_violation("close-to-open", description)
                return
        base = heads[-1] if heads else self._heads[index]
        if session.revisions:
            base = self._revisions.get(session.revisions[0].entry["base_sequence"], base)
        rule, mismatch = find_mismatch(session, base.content) or ("close-to-open", "this base was not the head")
        self._add_violation(rule, f"{context}: with base {base.sequence}, {mismatch}")


def apply_cuts(bases: list[Content], cuts: set[frozenset[Mutation]]) -> Iterator[Content]:
    for base, cut in itertools.product(bases, cuts):
        content = base.copy()
        for mutation in sorted(cut, key=lambda mutation: mutation.start):
            mutation.apply_to(content)
        yield content


def find_mismatch(session: SessionModel, base: Content) -> tuple[str, str] | None:
    for revision in session.revisions:
        if mismatch := session.find_revision_mismatch(base, revision):
            return "exact-revision", mismatch
    mismatch = session.find_read_mismatch(base)
    return ("exact-read", mismatch) if mismatch else None


def check_published_file(calls: list[Call], report: Report) -> None:
    publications = {call["id"]: call for call in calls if call["kind"] == "publish"}
    successful = [call for call in publications.values() if not call["error"]]
    publications[0] = {"checksum": 0, "end": -math.inf, "error": None}  # The empty file from the setup.
    for read in (call for call in calls if call["kind"] == "read_published" and not call["error"]):
        source = publications.get(read["stamp"])
        if not source or source["checksum"] != read["checksum"]:
            report.add_violation("atomic-rename", f"read {read['id']} returned content that was never published")
        elif not source["error"] and any(
            source["end"] + 1 < later["start"] and later["end"] + VISIBILITY_SECONDS < read["start"]
            for later in successful
        ):
            report.add_violation("atomic-rename", f"read {read['id']} returned replaced file {read['stamp']}")


def remove_reads_after_shutdown(calls: list[Call], faults: FaultLog) -> list[Call]:
    """A stopping mount discards the changes of living sessions. Their writable handles must then fail.

    A new read-only handle gets a commit instead, and so does fstat, for which the kernel names no handle.
    """
    usable_times = {}  # By writing session: when its changes were last known to exist.
    for call in (call for call in calls if "session" in call and not call["error"]):
        is_own_read = call["kind"] == "read" and not call.get("is_new_handle") and call["session"] in usable_times
        if call["kind"] in ("write", "truncate") or call.get("is_last") or is_own_read:
            usable_times[call["session"]] = call["start"]

    committed_sizes = {(call["file"], entry["size"]) for call in calls for entry in call.get("new_entries", ())}

    def may_show_commit(call: Call) -> bool:
        """A read that spans the discard can mix the changes with the commit, so no revision need equal it."""
        if call["kind"] == "stat":
            return (call["file"], call.get("byte_count")) in committed_sizes
        return all(stamp != GARBAGE_STAMP for _, _, stamp in call.get("extents", ()))

    def may_follow_discard(call: Call) -> bool:
        return (
            (call["kind"] == "stat" or call.get("is_new_handle", False))
            and call["end"] > usable_times.get(call["session"], math.inf)
            and faults.has_mount_shutdown(call)
            and may_show_commit(call)
        )

    return [call for call in calls if not may_follow_discard(call)]


def remove_undone_revisions(calls: list[Call], faults: FaultLog, report: Report) -> list[Call]:
    """A commit is visible before it is confirmed, and a recovery may undo it. If its flush had succeeded, the rule
    `flush-commits` reports that it is missing. `calls` are those of one file.
    """
    listings = [call for call in calls if call["kind"] == "list_history" and not call["error"]]
    first_listings: dict[int, Call] = {}
    for listing in listings:
        for entry in listing["new_entries"]:
            first_listings.setdefault(entry["sequence"], listing)
    undone = set()
    for fault in faults.recoveries:
        later = next((listing for listing in listings if listing["start"] > fault["end"]), None)
        if not later:
            continue
        retained = {*later["sequences"], *later["draft_sequences"]}
        undone |= {
            sequence
            for sequence, listing in first_listings.items()
            if listing["start"] < fault["end"] and faults.may_precede_recovery(listing) and sequence not in retained
            if sequence > min(later["sequences"], default=0)  # Otherwise it was trimmed.
        }
    if undone:
        report.counts["unconfirmed revisions that a recovery undid"] += len(undone)

    def remove_from_listing(call: Call) -> Call:
        if "new_entries" not in call:
            return call
        keys = ("sequences", "draft_sequences", "synced_sequences")
        lists = {key: [sequence for sequence in call[key] if sequence not in undone] for key in keys}
        return call | lists | {"new_entries": [e for e in call["new_entries"] if e["sequence"] not in undone]}

    return [remove_from_listing(call) for call in calls if call.get("sequence") not in undone] if undone else calls


def check_sessions(calls: list[Call], faults: FaultLog, clock_skew: float, report: Report) -> None:
    for file in sorted({call["file"] for call in calls if "file" in call}):
        file_calls = remove_undone_revisions([call for call in calls if call.get("file") == file], faults, report)
        FileAnalysis(file, file_calls, faults, clock_skew, report).run_checks()
    check_published_file(calls, report)
    if not report.counts["revisions"]:
        report.add_violation("progress", "the records contain no revision")


def check_workload(workload: str, calls: list[Call], faults: FaultLog, clock_skew: float, report: Report) -> None:
    WORKLOADS[workload].check_calls(calls, faults, clock_skew, report)
    for call in calls:
        if call.get("mismatch"):
            report.add_violation("exact-read", f"{workload}: {call['kind']} {call['id']}: {call['mismatch']}")
    successful_kinds = {call["kind"] for call in calls if not call["error"]}
    if "final_audit" not in successful_kinds:
        report.add_violation("durable", f"{workload}: the files were not all readable after the last fault")
    if WORKLOADS[workload].PROGRESS_KIND not in successful_kinds:
        report.add_violation("progress", f"{workload}: no {WORKLOADS[workload].PROGRESS_KIND} call succeeded")


def analyze_calls(calls_by_workload: dict[str, list[Call]], faults: list[Call], clock_skew: float) -> Report:
    report = Report()
    fault_log = FaultLog(faults)
    for workload, unsorted_calls in calls_by_workload.items():
        calls = sorted(unsorted_calls, key=lambda call: call["start"])
        if workload == SESSION_WORKLOAD:
            check_sessions(remove_reads_after_shutdown(calls, fault_log), fault_log, clock_skew, report)
        else:
            check_workload(workload, calls, fault_log, clock_skew, report)
        check_errors(workload, calls, fault_log, report)
        report.counts.update(f"calls {workload} {call['kind']}" for call in calls if not call["error"])
    for fault in faults:
        if fault.get("has_fired"):
            report.counts.update(["faults", f"faults {fault['name']}"])
        report.counts["revisions read after the loss of a store disk"] += fault.get("readable_count", 0)
        for path in fault.get("unreadable_paths", ()):
            report.add_violation("redundancy", f"{path} was unreadable after fault {fault['id']}, {fault['name']}")
    if not calls_by_workload:
        report.add_violation("progress", "there are no records")
    return report


def analyze_directory(directory: Path, clock_skew: float) -> Report:
    """Merges every file below `directory` that is named WORKLOAD-*.jsonl or faults.jsonl."""
    calls_by_workload: dict[str, list[Call]] = defaultdict(list)
    for path in sorted(directory.rglob("*.jsonl")):
        calls_by_workload[path.stem.partition("-")[0]] += load_calls(path)
    faults = calls_by_workload.pop("faults", [])
    return analyze_calls(calls_by_workload, faults, clock_skew)
