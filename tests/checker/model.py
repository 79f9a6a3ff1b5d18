"""The reference model of one session: which revisions and reads its recorded mutations permit."""

import math
from dataclasses import dataclass, field

from checker.content import CELL_BYTES, ZERO_STAMP, Content
from checker.records import Call


@dataclass(frozen=True)
class Mutation:
    """A write of cells [low, high), or a truncation to `high` if low is None. end=inf if it was not acknowledged."""

    stamp: int
    start: float
    end: float
    low: int | None
    high: int

    def apply_to(self, content: Content) -> None:
        if self.low is None:
            content.truncate(self.high)
        else:
            content.write(self.low, self.high, self.stamp)


@dataclass
class Revision:
    entry: Call  # From `sparsefs log --json`.
    content: Content
    cut: frozenset[Mutation] = frozenset()  # The mutations of its session that it includes.
    earliest_commit_time: float = -math.inf
    latest_commit_time: float = math.inf
    # When its last possible flush returned. A failed one may still apply, but not over a commit that began later.
    latest_request_time: float = math.inf
    sync_time: float = math.inf  # From then on it is certainly synced.

    @property
    def sequence(self) -> int:
        return self.entry["sequence"]

    @property
    def cut_time(self) -> float:
        """The earliest time at which its cut can have been taken."""
        return max(mutation.start for mutation in self.cut)


def create_mutations(call: Call) -> list[Mutation]:
    """A short write is an acknowledged prefix and an unacknowledged remainder."""
    if call["kind"] == "truncate":
        return [Mutation(call["id"], call["start"], math.inf if call["error"] else call["end"], None, call["size"])]
    low, high = call["range"]
    split = low + call.get("byte_count", 0) // CELL_BYTES
    pieces = [(call["end"], low, split), (math.inf, split, high)]
    return [Mutation(call["id"], call["start"], *piece) for piece in pieces if piece[1] < piece[2]]


def describe_difference(start: int, end: int, expected: int, observed: int) -> str:
    return f"bytes [{start * CELL_BYTES}, {end * CELL_BYTES}) have stamp {observed}, expected {expected}"


@dataclass
class SessionModel:
    calls: list[Call]  # In start order; the first is the open.
    revisions: list[Revision] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.open_call = self.calls[0]
        self.id: int = self.open_call["session"]
        self.mutations = [m for c in self.calls if c["kind"] in ("write", "truncate") for m in create_mutations(c)]
        self.flushes = [call for call in self.calls if call.get("is_flush")]
        self.is_closed_cleanly = any(call.get("is_last") and not call["error"] for call in self.calls)
        self.is_killed = not any(call.get("is_last") and call["end"] < math.inf for call in self.calls)
        self.has_failed_mutation = any(mutation.end == math.inf for mutation in self.mutations)

    def infer_cut(self, content: Content) -> frozenset[Mutation]:
        """Returns the only cut in time that could have produced `content`.

        Its last mutation is the newest visible write, or a later truncation to the observed size. It has every
        mutation acknowledged before that one began. Concurrent mutations are disjoint, so are included if visible.
        """
        stamps = {stamp for _, _, stamp in content.iterate_extents()}
        cut = {
            m
            for m in self.mutations
            if m.stamp in stamps and any(stamp == m.stamp for _, _, stamp in content.iterate_extents(m.low, m.high))
        }
        last_write_start = max(mutation.start for mutation in cut)
        truncations = [m for m in self.mutations if m.low is None and m.high == content.size]
        # Of two truncations to one size, the later is not included if a write before it would be visible.
        cut.update(truncations[:1], (m for m in truncations if not self._has_surviving_write(last_write_start, m)))
        last_start = max(mutation.start for mutation in cut)
        return frozenset(cut.union(m for m in self.mutations if m.end < last_start))

    def _has_surviving_write(self, start: float, truncation: Mutation) -> bool:
        """Whether a write that began after `start` was acknowledged before `truncation`, and is not cut off."""
        mutations = [m for m in self.mutations if start < m.start and m.end < truncation.start] + [truncation]
        return any(
            all(write.low < m.high for m in mutations if m.low is None and m.start > write.start)
            for write in mutations
            if write.low is not None
        )

    def list_possible_cuts(self, start: float, end: float, reader: "SessionModel") -> set[frozenset[Mutation]]:
        """Returns the cuts between `start` and `end` that differ in what `reader` can have observed of them."""
        stamps = {stamp for call in reader.calls for _, _, stamp in call.get("extents", ())}
        candidates = [m for m in self.mutations if m.start < end]
        certain = {m for m in candidates if m.end < start or m.stamp in stamps}
        cuts = set()
        for cut in (certain | {m} for m in candidates):  # One more mutation may have changed the size.
            last_start = max(mutation.start for mutation in cut)
            cuts.add(frozenset(cut.union(m for m in candidates if m.end < last_start)))
        return cuts

    def get_required_mutations(self, flush: Call) -> set[Mutation]:
        return {m for m in self.mutations if m.end < flush["start"] or (m.stamp == flush["id"] and m.end < math.inf)}

    @property
    def heads(self) -> list[Revision]:
        return [revision for revision in self.revisions if revision.entry["was_head"]]

    @property
    def drafts(self) -> list[Revision]:
        return [revision for revision in self.revisions if not revision.entry["was_head"]]

    def _find_first_excluded_end(self, revision: Revision) -> float:
        return min((m.end for m in self.mutations if m not in revision.cut), default=math.inf)

    def has_every_acknowledged_mutation(self, revision: Revision) -> bool:
        return self._find_first_excluded_end(revision) == math.inf

    def find_possible_flushes(self, head: Revision) -> list[Call]:
        """Returns the flushes, failed ones too, that were running at some instant at which `head` was the content."""
        first_excluded_end = self._find_first_excluded_end(head)
        return [call for call in self.flushes if call["start"] < first_excluded_end and head.cut_time < call["end"]]

    def find_last_request_time(self, flushes: list[Call]) -> float:
        """Bounds when the commit of one of `flushes` was sent. Later flushes repeat a failed one until one succeeds."""
        end_time = max(flush["end"] for flush in flushes)
        if not any(flush["error"] for flush in flushes):
            return end_time
        end_times = [flush["end"] for flush in self.flushes if flush["end"] >= end_time and not flush["error"]]
        return min(end_times, default=max(flush["end"] for flush in self.flushes))

    def mark_synced_heads(self) -> None:
        for flush in self.flushes:
            if flush["kind"] == "close" or flush["error"] or (flush["kind"] == "write" and self.has_failed_mutation):
                continue
            required = self.get_required_mutations(flush)
            heads = [head for head in self.heads if required <= head.cut and head.cut_time < flush["end"]]
            if required and len(heads) == 1:
                heads[0].sync_time = min(heads[0].sync_time, flush["end"])

    def _is_checkpoint_edit(self, head: Revision, base: Revision) -> bool:
        """False if that depends on an fsync or a truncation whose effect is unknown."""
        if base.sync_time < head.cut_time:
            return any((m.high if m.low is None else m.low) < base.content.size for m in head.cut - base.cut)
        if head.content.size != base.content.size or any(m.low is None for m in set(self.mutations) - base.cut):
            return False
        differences = base.content.find_differences(head.content.iterate_extents())
        return any(base_stamp != ZERO_STAMP for _, _, base_stamp, _ in differences)

    def may_commit_without_flush(self, head: Revision, base: Revision) -> bool:
        """Tells whether a killed writer or a stopped mount may commit `head`, which builds on `base`."""
        return (
            not self.is_closed_cleanly
            and self.has_every_acknowledged_mutation(head)
            and head.entry["replaced_sequence"] == head.entry["base_sequence"]
            and not self._is_checkpoint_edit(head, base)
        )

    def find_revision_mismatch(self, base: Content, revision: Revision) -> str | None:
        expected = base.copy()
        for mutation in sorted(revision.cut, key=lambda mutation: mutation.start):
            if mutation.end == math.inf and mutation.low is not None:  # An unacknowledged write may leave a prefix.
                _, end, stamp = next(revision.content.iterate_extents(mutation.low, mutation.high))
                if stamp == mutation.stamp:
                    expected.write(mutation.low, end, stamp)
            else:
                mutation.apply_to(expected)
        for difference in expected.find_differences(revision.content.iterate_extents()):
            is_torn = any(m.stamp == difference[2] for m in revision.cut) and any(
                stamp == difference[2] for _, _, stamp in revision.content.iterate_extents()
            )
            return f"revision {revision.sequence}: {describe_difference(*difference)}" + " (torn write)" * is_torn
        if expected.size != revision.content.size:
            return f"revision {revision.sequence}: size is {revision.content.size} cells, expected {expected.size}"
        return None

    def find_read_mismatch(self, base: Content) -> str | None:
        """Checks each read and fstat against `base`, the mutations acknowledged before it and those concurrent."""
        content = base.copy()
        unapplied = sorted(self.mutations, key=lambda mutation: mutation.end, reverse=True)
        for call in self.calls:
            if call["kind"] not in ("read", "stat") or call["error"]:
                continue
            while unapplied and unapplied[-1].end < call["start"]:
                unapplied.pop().apply_to(content)
            concurrent = [mutation for mutation in unapplied if mutation.start < call["end"]]
            if mismatch := _find_observation_mismatch(call, content, concurrent):
                return f"{call['kind']} {call['id']}: {mismatch}"
        return None


def _find_observation_mismatch(call: Call, content: Content, concurrent: list[Mutation]) -> str | None:
    min_size = min([content.size] + [mutation.high for mutation in concurrent if mutation.low is None])
    max_size = max([content.size] + [mutation.high for mutation in concurrent])
    if call["kind"] == "stat":
        observed_end = call["byte_count"] / CELL_BYTES
        min_end, max_end = min_size, max_size
    else:
        low, high = call["range"]
        observed_end = call["extents"][-1][1] if call["extents"] else low
        min_end, max_end = (max(low, min(high, size)) for size in (min_size, max_size))
        for start, end, expected, stamp in content.find_differences(call["extents"]):
            is_truncated = stamp == ZERO_STAMP and start >= min_size
            is_concurrent_write = any(mutation.stamp == stamp for mutation in concurrent)
            if not is_truncated and not is_concurrent_write:
                return describe_difference(start, end, expected, stamp)
    if not min_end <= observed_end <= max_end:
        return f"ends at cell {observed_end}, expected {min_end} to {max_end}"
    return None
