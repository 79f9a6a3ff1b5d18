"""Each rule of the history checker's session model must reject a synthetic history that breaks it."""

import math

import pytest

from checker.analysis import analyze_calls
from checker.content import CELL_BYTES, GARBAGE_STAMP, decode_cells, encode_cells

SECOND_HOST = 1 << 26
FAILED = {"error": "EIO"}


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


def find_violated_rules(calls, revisions, draft_sequences=(), faults=(), base_sequences=None):
    entries, audit, head_sequence = [], [], 0
    for sequence, extents in enumerate(revisions, 1):
        was_head = sequence not in draft_sequences
        entry = {"sequence": sequence, "size": extents[-1][1] * CELL_BYTES, "host": "", "was_head": was_head}
        base_sequence = (base_sequences or {}).get(sequence, head_sequence)
        entries.insert(0, entry | {"base_sequence": base_sequence, "replaced_sequence": head_sequence})
        audit.append(create_call(100 + sequence, "read_revision", 101, sequence=sequence, extents=extents))
        head_sequence = sequence if was_head else head_sequence
    sequences = [entry["sequence"] for entry in entries if entry["was_head"]]
    audit.append(create_call(99, "final_audit", 99))
    listing = {"sequences": sequences, "draft_sequences": [], "synced_sequences": [], "new_entries": entries}
    audit.append(create_call(100, "list_history", 100, **listing))
    report = analyze_calls({"sessions": [*calls.values(), *audit]}, list(faults), clock_skew=0)
    return {rule for rule, _ in report.violations}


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


@pytest.mark.parametrize(("close_time", "expected_rules"), [(22, set()), (15, {"last-commit-wins"})])
def test_failed_commit_may_replace_a_newer_one_only_if_a_later_flush_repeats_it(close_time, expected_rules):
    calls, revisions = create_valid_history()
    calls[5].update(FAILED)
    calls[7].update(FAILED, start=close_time, end=close_time + 1)
    other_revision = [(0, 1, SECOND_HOST + 1)]
    assert find_violated_rules(calls, [other_revision, revisions[0]], base_sequences={2: 0}) == expected_rules


@pytest.mark.parametrize(("draft_sequences", "expected_rules"), [([2], set()), ([], {"commit-point"})])
def test_overwrite_by_a_killed_writer_may_only_be_a_draft(draft_sequences, expected_rules):
    calls, revisions = create_valid_history()
    calls[4].update(start=10)
    del calls[7]
    assert find_violated_rules(calls, revisions, draft_sequences) == expected_rules


def test_append_by_a_killed_writer_may_be_a_head():
    calls, revisions = create_valid_history()
    calls[4] = create_write(4, 1, 10, 12, 10, 14)
    del calls[6], calls[7]
    revisions[1] = [(0, 1, 2), (1, 10, 3), (10, 14, 4)]
    assert find_violated_rules(calls, revisions) == set()


@pytest.mark.parametrize(
    ("flush_kind", "write_end", "expected_rules"),
    [("close", 14, set()), ("fsync", 14, {"commit-point"}), ("close", 10, {"commit-point"})],
)
def test_killed_overwrite_may_be_a_head_only_if_it_resizes_an_unsynced_base(flush_kind, write_end, expected_rules):
    calls, revisions = create_valid_history()
    calls[4] = create_write(4, 1, 10, 12, 4, write_end)
    calls[5].update(kind=flush_kind)
    del calls[6], calls[7]
    revisions[1] = [(0, 1, 2), (1, 4, 3), (4, write_end, 4)]
    assert find_violated_rules(calls, revisions) == expected_rules


def test_append_by_a_killed_writer_may_not_replace_a_newer_commit():
    calls, revisions = create_valid_history()
    calls[4] = create_write(4, 1, 10, 12, 10, 14)
    del calls[6], calls[7]
    revisions = [revisions[0], revisions[2], [(0, 1, 2), (1, 10, 3), (10, 14, 4)]]
    assert find_violated_rules(calls, revisions, base_sequences={3: 1}) == {"commit-point"}


@pytest.mark.parametrize(
    ("worker_index", "errors", "expected_rules"),
    [
        (0, [None, None], set()),
        (0, ["EIO", None], set()),
        (0, ["EIO", "EIO"], {"errors"}),
        (0, [None, "EIO"], {"errors"}),
        (1, ["EIO", None], {"errors"}),
    ],
)
def test_killed_worker_explains_only_an_error_of_the_next_flush_on_its_host(worker_index, errors, expected_rules):
    calls, revisions = create_valid_history()
    fault = create_call(200, "fault", 30, name="kill_worker:mount", worker_index=worker_index)
    calls[8] = create_call(8, "open", 32, session=8)
    for index, error in enumerate(errors):
        calls[9 + index] = create_call(9 + index, "fsync", 34 + 2 * index, session=8, reports_discard=True, error=error)
    assert find_violated_rules(calls, revisions, faults=[fault]) == expected_rules


@pytest.mark.parametrize(
    ("failed_kind", "errors", "expected_rules"),
    [("close", ["EIO", None], set()), ("close", ["EIO", "EIO"], {"errors"}), ("stat", ["EIO", None], {"errors"})],
)
def test_failed_close_explains_only_an_error_of_the_next_fsync(failed_kind, errors, expected_rules):
    calls, revisions = create_valid_history()
    fault = create_call(200, "fault", 30, name="partition_nodes:mount")
    calls[8] = create_call(8, "open", 30, session=8)
    calls[9] = create_call(9, failed_kind, 32, session=8, error="EIO")
    calls[10] = create_call(10, "open", 100, session=10)
    for index, error in enumerate(errors):
        calls[11 + index] = create_call(
            11 + index, "fsync", 102 + 2 * index, session=10, reports_discard=True, error=error
        )
    assert find_violated_rules(calls, revisions, faults=[fault]) == expected_rules


def test_failed_fsync_does_not_explain_a_head_with_later_writes():
    calls, revisions = create_valid_history()
    calls[8] = create_call(8, "fsync", 9.2, 9.5, session=1, is_flush=True) | FAILED
    calls[4].update(start=10)
    del calls[7]
    assert find_violated_rules(calls, revisions) == {"commit-point"}


def test_close_by_a_forked_child_does_not_explain_a_head():
    calls, revisions = create_valid_history()
    calls[5].update(kind="fork", is_flush=False)
    assert find_violated_rules(calls, revisions) == {"commit-point"}


@pytest.mark.parametrize(("close_end", "expected_rules"), [(16, {"last-commit-wins"}), (20.5, set())])
def test_failed_close_may_not_apply_over_a_commit_that_began_after_it(close_end, expected_rules):
    calls, revisions = create_valid_history()
    calls[7].update(FAILED, end=close_end)
    assert find_violated_rules(calls, [revisions[0], revisions[2], revisions[1]]) == expected_rules


@pytest.mark.parametrize(("stamp", "expected_rules"), [(3, set()), (4, {"exact-read"})])
def test_open_after_a_failed_close_gets_the_head_and_not_the_draft(stamp, expected_rules):
    calls, revisions = create_valid_history()
    calls[7].update(FAILED)
    calls[8] = create_call(8, "open", 17, session=8)
    calls[9] = create_call(9, "read", 18, session=8, range=(4, 8), extents=[(4, 8, stamp)])
    assert find_violated_rules(calls, revisions, [2]) == expected_rules


def test_oracle_rejects_wrong_drafts():
    calls, revisions = create_valid_history()
    assert find_violated_rules(calls, [*revisions, revisions[1]], [4]) == {"draft"}  # After a clean close.
    calls[7].update(FAILED)
    assert find_violated_rules(calls, [*revisions, revisions[1]], [2, 4]) == {"draft"}  # Twice.
    assert find_violated_rules(calls, [revisions[0], revisions[0], revisions[2]], [2]) == {"draft"}  # Incomplete.
    torn = [(0, 1, 2), (1, 4, 3), (4, 6, 4), (6, 10, 3)]
    assert find_violated_rules(calls, [revisions[0], torn, revisions[2]], [2]) == {"exact-revision"}


def test_oracle_rejects_a_revision_that_is_unreadable_after_the_loss_of_a_disk():
    fault = create_call(200, "fault", 0, math.inf, name="erase_disk:store:2", unreadable_paths=["fixed/7"])
    assert find_violated_rules(*create_valid_history(), faults=[fault]) == {"redundancy"}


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


@pytest.mark.parametrize(
    ("read_fields", "close_fields", "fault_fields", "expected_rules"),
    [
        ({"kind": "stat"}, FAILED, {}, set()),
        ({"is_new_handle": True}, FAILED, {}, set()),
        ({}, FAILED, {}, {"exact-read"}),
        ({"kind": "stat"}, {}, {}, {"exact-read"}),
        ({"kind": "stat"}, FAILED, {"name": "fence_host"}, {"exact-read"}),
        ({"kind": "stat"}, FAILED, {"targets": ["mount-1"]}, {"exact-read"}),
        ({"kind": "stat", "byte_count": 0}, FAILED, {}, {"exact-read"}),
        ({"is_new_handle": True, "extents": [(2, 10, GARBAGE_STAMP)]}, FAILED, {}, {"exact-read"}),
    ],
)
def test_only_a_discard_at_a_shutdown_hides_acknowledged_writes(
    read_fields, close_fields, fault_fields, expected_rules
):
    calls, revisions = create_valid_history()
    calls[4] = create_write(4, 1, 6, 12, 4, 12)
    revisions[1] = [(0, 1, 2), (1, 4, 3), (4, 12, 4)]
    calls[6].update({"byte_count": 10 * CELL_BYTES, "extents": [(2, 10, 3)]} | read_fields)  # The first revision.
    calls[7].update(close_fields)
    faults = [create_call(1, "fault", 12, 17, name="stop_busy_mount", targets=["mount-0"]) | fault_fields]
    assert find_violated_rules(calls, revisions, faults=faults) == expected_rules


@pytest.mark.parametrize(
    ("flush_error", "fault_name", "expected_rules"),
    [
        ("EIO", "erase_etcd_disks:meta:all", set()),
        ("EIO", "kill_nodes:meta:all", {"exact-read"}),
        (None, "erase_etcd_disks:meta:all", {"exact-read", "flush-commits"}),
    ],
)
def test_only_a_recovery_may_undo_a_visible_commit_and_only_if_its_flush_failed(
    flush_error, fault_name, expected_rules
):
    calls, revisions = create_valid_history()
    reader = SECOND_HOST + 10
    later_calls = [
        create_call(20, "open", 30, session=20),
        create_write(21, 20, 32, 33, 0, 1),
        create_call(22, "close", 34, 40, session=20, is_flush=True, is_last=True, error=flush_error),
        create_call(reader, "open", 35, session=reader),
        create_call(reader + 1, "read", 37, session=reader, range=(0, 1), extents=[(0, 1, 21)]),
    ]
    calls |= {call["id"]: call for call in later_calls}
    fault = create_call(0, "fault", 36, 50, name=fault_name, targets=[])
    assert find_violated_rules(calls, revisions, faults=[fault]) == expected_rules


def add_reader(calls, session, start, extents):
    calls[session] = create_call(session, "open", start, session=session)
    calls[session + 1] = create_call(session + 1, "read", start + 2, session=session, range=(0, 20), extents=extents)


def create_unconfirmed_write(calls):
    """Host 0 overwrites cells 0 to 5 of the last revision."""
    calls[8] = create_call(8, "open", 30, session=8)
    calls[9] = create_write(9, 8, 32, 33, 0, 1)
    calls[10] = create_write(10, 8, 34, 35, 1, 5)


LOST_BASE_CASES = [
    ([(0, 1, 9), (1, 5, 10), (5, 10, 3)], set()),
    ([(0, 1, 9), (1, 3, 10), (3, 10, 3)], {"exact-read"}),  # A torn write.
    ([(0, 1, 9), (1, 10, 3)], {"exact-read"}),  # An acknowledged write is missing.
    ([(0, 1, 9), (1, 5, 10), (5, 10, 0)], {"exact-read"}),  # An unfilled hole.
    ([(0, 1, 9), (1, 5, 10), (5, 8, 4), (8, 10, 3)], {"exact-read"}),  # Another base.
]


@pytest.mark.parametrize(("extents", "expected_rules"), LOST_BASE_CASES)
def test_reader_before_a_recovery_may_see_only_the_exact_commit_of_a_failed_flush(extents, expected_rules):
    calls, revisions = create_valid_history()
    create_unconfirmed_write(calls)
    calls[11] = create_call(11, "close", 36, 45, session=8, is_flush=True, is_last=True) | FAILED
    add_reader(calls, SECOND_HOST + 10, 37, extents)
    fault = create_call(200, "fault", 39, 44, name="erase_etcd_disks:meta:all")
    assert find_violated_rules(calls, revisions, faults=[fault]) == expected_rules


@pytest.mark.parametrize(("extents", "expected_rules"), LOST_BASE_CASES)
def test_reader_before_a_mount_crash_may_see_only_the_exact_changes_of_a_killed_session(extents, expected_rules):
    calls, revisions = create_valid_history()
    create_unconfirmed_write(calls)
    add_reader(calls, 20, 37, extents)
    fault = create_call(200, "fault", 41, 44, name="kill_nodes:mount:1", targets=["mount-0"])
    assert find_violated_rules(calls, revisions, faults=[fault]) == expected_rules


@pytest.mark.parametrize(
    ("reader", "crashed_mount", "is_closed"),
    [
        (20, "mount-1", False),
        (SECOND_HOST + 10, "mount-0", False),
        (SECOND_HOST + 10, "mount-1", False),
        (20, "mount-0", True),
    ],
)
def test_uncommitted_changes_are_visible_only_after_a_kill_on_the_mount_that_crashes(reader, crashed_mount, is_closed):
    calls, revisions = create_valid_history()
    create_unconfirmed_write(calls)
    if is_closed:
        calls[11] = create_call(11, "close", 35.5, 36, session=8, is_flush=True, is_last=True) | FAILED
    add_reader(calls, reader, 37, LOST_BASE_CASES[0][0])
    fault = create_call(200, "fault", 41, 44, name="kill_nodes:mount:1", targets=[crashed_mount])
    assert "exact-read" in find_violated_rules(calls, revisions, faults=[fault])


@pytest.mark.parametrize(
    ("name", "expected_rules"),
    [("kill_nodes:store:1", {"errors"}), ("pause_nodes:meta:1", {"errors"}), ("pause_nodes:meta:2", set())],
)
def test_fault_of_one_server_explains_no_error(name, expected_rules):
    calls, revisions = create_valid_history()
    calls[8] = create_call(8, "open", 31, session=8) | FAILED
    assert (
        find_violated_rules(calls, revisions, faults=[create_call(200, "fault", 30, 33, name=name)]) == expected_rules
    )


@pytest.mark.parametrize(("revision_count", "expected_rules"), [(2, set()), (1, {"flush-commits"})])
def test_two_truncations_to_one_size_belong_to_their_own_revisions(revision_count, expected_rules):
    calls = [
        create_call(1, "open", 0, session=1),
        create_write(2, 1, 2, 3, 0, 10),
        create_call(3, "truncate", 4, session=1, size=8),
        create_call(4, "fsync", 6, session=1, is_flush=True),
        create_write(5, 1, 8, 9, 4, 9),
        create_call(6, "truncate", 10, session=1, size=8),
        create_call(7, "close", 12, session=1, is_flush=True, is_last=True),
    ]
    revisions = [[(0, 8, 2)], [(0, 4, 2), (4, 8, 5)]][:revision_count]
    assert find_violated_rules({call["id"]: call for call in calls}, revisions) == expected_rules
