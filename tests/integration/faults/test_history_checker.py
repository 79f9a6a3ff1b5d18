"""The short run of the history checker, and tests of its oracle on synthetic histories."""

import pytest

from checker.analysis import analyze_calls
from checker.content import CELL_BYTES, GARBAGE_STAMP, decode_cells, encode_cells
from checker.faults import SHORT_RUN_FAULTS
from checker.runner import SHORT_FAULT_SECONDS, run_check
from checker.testbed import TestbedOptions
from harness.cluster import BINARY

SECOND_HOST = 1 << 26


def test_promises_hold_under_faults(tmp_path):
    options = TestbedOptions(BINARY, tmp_path / "records", tmp_path, worker_count=2)
    report = run_check(options, SHORT_RUN_FAULTS, SHORT_FAULT_SECONDS, duration=0)
    assert not report.violations, report.format_text()
    assert report.counts["faults"] == len(SHORT_RUN_FAULTS)
    assert report.counts["revisions"] >= 8


def test_decoding_detects_each_inverted_byte_and_a_wrong_offset():
    data = encode_cells(5, 9, 77) + encode_cells(9, 11, 0) + encode_cells(11, 12, 78)
    extents = [(5, 9, 77), (9, 11, 0), (11, 12, 78)]
    assert decode_cells(data, 5) == extents
    assert decode_cells(data, 6) == [(6, 13, GARBAGE_STAMP)]
    for index in range(len(data)):
        assert decode_cells(data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :], 5) != extents


def create_call(call_id, kind, start, end=None, **fields):
    return {"id": call_id, "kind": kind, "file": "f", "start": start, "end": end or start + 1, "error": None, **fields}


def create_write(call_id, session, start, end, low, high):
    byte_count = (high - low) * CELL_BYTES
    return create_call(call_id, "write", start, end, session=session, range=(low, high), byte_count=byte_count)


def create_valid_history():
    """Host 0 commits twice, once during a write. Host 1 opens between the commits, and commits last."""
    other = SECOND_HOST
    calls = [
        create_call(1, "open", 0, session=1),
        create_write(2, 1, 2, 3, 0, 1),
        create_write(3, 1, 4, 5, 1, 10),
        create_write(4, 1, 6, 12, 4, 8),
        create_call(5, "fsync", 7, 9, session=1, is_flush=True),
        create_call(6, "read", 13, session=1, range=(2, 20), extents=[(2, 4, 3), (4, 8, 4), (8, 10, 3)]),
        create_call(7, "close", 15, session=1, is_flush=True, is_last=True),
        create_call(other, "open", 10, session=other),
        create_write(other + 1, other, 12, 13, 0, 1),
        create_call(other + 2, "close", 20, session=other, is_flush=True, is_last=True),
    ]
    revisions = [
        [(0, 1, 2), (1, 10, 3)],
        [(0, 1, 2), (1, 4, 3), (4, 8, 4), (8, 10, 3)],
        [(0, 1, other + 1), (1, 10, 3)],
    ]
    return {call["id"]: call for call in calls}, revisions


def find_violated_rules(calls, revisions):
    entries, audit = [], []
    for sequence, extents in enumerate(revisions, 1):
        entry = {"sequence": sequence, "size": extents[-1][1] * CELL_BYTES, "host": "", "was_head": True}
        entries.insert(0, entry | {"base_sequence": sequence - 1, "replaced_sequence": sequence - 1})
        audit.append(create_call(100 + sequence, "read_revision", 101, sequence=sequence, extents=extents))
    audit.append(create_call(99, "final_audit", 99))
    audit.append(create_call(100, "list_history", 100, sequences=[e["sequence"] for e in entries], new_entries=entries))
    return {rule for rule, _ in analyze_calls([*calls.values(), *audit], clock_skew=0).violations}


def test_oracle_accepts_a_valid_history():
    assert find_violated_rules(*create_valid_history()) == set()


@pytest.mark.parametrize(
    ("rule", "start", "end", "replacement"),
    [
        ("exact-revision", 0, 1, [[(0, 1, 2), (1, 4, 3), (4, 6, 4), (6, 10, 3)]]),  # A torn write.
        ("exact-revision", 2, 3, [[(0, 1, SECOND_HOST + 1), (1, 9, 3), (9, 10, 0)]]),  # An unfilled hole.
        ("exact-revision", 2, 3, [[(0, 1, SECOND_HOST + 1), (1, 4, 3), (4, 6, 4), (6, 10, 3)]]),  # Two bases.
        ("flush-commits", 1, 2, []),
        ("exactly-once", 2, 2, [[(0, 1, 2), (1, 10, 3)]]),
        ("commit-point", 0, 0, [[(0, 1, 2)]]),
    ],
)
def test_oracle_rejects_wrong_revisions(rule, start, end, replacement):
    calls, revisions = create_valid_history()
    revisions[start:end] = replacement
    assert rule in find_violated_rules(calls, revisions)


def test_oracle_rejects_commits_out_of_real_time_order():
    calls, revisions = create_valid_history()
    assert "last-commit-wins" in find_violated_rules(calls, [revisions[0], revisions[2], revisions[1]])


@pytest.mark.parametrize(
    ("target", "start", "expected_rules"),
    [("mount-0", 14, set()), ("mount-1", 14, {"last-commit-wins"}), ("mount-0", 25, {"last-commit-wins"})],
)
def test_oracle_takes_only_a_shutdown_of_the_same_mount_for_a_commit_point(target, start, expected_rules):
    """Host 0 fails its close after host 1 has committed, so only a shutdown explains its earlier revision."""
    calls, revisions = create_valid_history()
    del calls[5]
    calls[7].update(start=30, end=31, error="ENOTCONN")
    calls[SECOND_HOST].update(start=1, end=2)
    calls[8] = create_call(8, "fault", start, name="restart_nodes:mount:1", targets=[target])
    assert find_violated_rules(calls, [revisions[1], [(0, 1, SECOND_HOST + 1)]]) == expected_rules


@pytest.mark.parametrize(
    ("rule", "call_id", "changes"),
    [
        ("exact-read", 6, {"extents": [(2, 10, 3)]}),  # Lacks the host's own write.
        ("exact-read", 6, {"extents": [(2, 4, 3), (4, 8, 4)]}),  # A false EOF.
        ("errors", 5, {"error": "ESTALE"}),
    ],
)
def test_oracle_rejects_wrong_results(rule, call_id, changes):
    calls, revisions = create_valid_history()
    calls[call_id].update(changes)
    assert find_violated_rules(calls, revisions) == {rule}


def test_oracle_rejects_an_open_of_a_replaced_revision():
    calls, revisions = create_valid_history()
    calls[8] = create_call(8, "open", 30, session=8)
    calls[9] = create_call(9, "read", 32, session=8, range=(0, 1), extents=[(0, 1, 2)])
    assert find_violated_rules(calls, revisions) == {"close-to-open"}
