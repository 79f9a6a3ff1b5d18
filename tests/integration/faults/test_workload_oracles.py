"""Each rule of the history checker's single-threaded workloads must reject a synthetic history that breaks it."""

import pytest

from checker.analysis import analyze_calls
from checker.errors import FaultLog, check_errors
from checker.report import Report
from checker.workloads.editor import describe_mismatch
from checker.workloads.transactions import INITIAL_STATE


def create_call(call_id, kind, **fields):
    """Each call runs from `call_id` for half a second."""
    return {"id": call_id, "kind": kind, "start": call_id, "end": call_id + 0.5, "error": None, **fields}


def create_edit(call_id, kind, session, **fields):
    return create_call(call_id, kind, name="f", session=session, **fields)


def create_save(call_id, session, checksum, **fields):
    """The process starts with its session."""
    fields |= {"checksum": checksum, "reports_discard": True, "process_start": session}
    return create_edit(call_id, "save", session, **fields)


def create_head(sequence, checksum):
    entry = {"sequence": sequence, "replaced_sequence": sequence - 1, "size": 1, "was_head": True}
    return create_call(20 + sequence, "read_revision", name="f", entry=entry, checksum=checksum)


def create_transaction(call_id, base, state, **fields):
    return [
        create_call(call_id, "edit", target="file", end=call_id + 1.5, **fields),
        create_call(call_id + 1, "intend", target="file", stamp=call_id, base=base, state=state),
    ]


JOB_RULES = {"drafts": "draft-publication", "mappings": "mapped-stores", "writers": "shared-save"}
JOB_HISTORY = [
    create_call(1, "publish", session=100, method="msync", length=4),
    create_call(2, "publish", session=100, method="fsync", length=8, is_complete=True, error="EIO"),
    create_call(3, "publish", session=200, method="fsync", length=8),
    create_call(4, "remove_job", job_id=200),
    create_call(20, "read_job", job_id=100, size=8, correct_length=4),
]
WRONG_JOB_CHANGES = [
    {20: {"correct_length": 3}},
    {2: {"error": None}},
    {2: {"error": None}, 20: {"size": 9, "correct_length": 8}},
    {4: {"job_id": 300}},
    {1: {"method": "rename"}, 20: {"is_temporary": True}},
]
VALID_HISTORIES = {
    **dict.fromkeys(JOB_RULES, JOB_HISTORY),
    "saves": [
        create_call(1, "replace", name="f", checksum="first"),
        create_call(2, "replace", name="f", checksum="failed", error="EIO"),
        create_call(3, "read_checkpoint", name="f", size=1, checksum="first"),
        create_call(4, "replace", name="f", checksum="second"),
        create_call(5, "read_checkpoint", name="f", size=1, checksum="second"),
    ],
    "edits": [
        create_save(1, 1, "first"),
        create_save(2, 1, "failed", error="EIO", is_last=True),
        create_edit(3, "open", 3, checksum="first"),
        create_save(4, 3, "second"),
        create_edit(5, "load", 3, mismatch=None),
        create_edit(6, "abandon", 3, checksum="abandoned", protected_bases="all"),
        create_edit(7, "open", 7, checksum="second"),
        create_edit(8, "write_header", 7),
        create_save(9, 7, "third"),
        create_save(10, 7, "third", is_last=True),
        create_head(1, "first"),
        create_head(2, "second"),
    ],
    "locks": [
        create_call(1, "update", index=0),
        create_call(2, "update", index=1, error="ESTALE", fault_errors=["ESTALE"]),
        create_call(3, "update", index=1),
        create_call(4, "lock", error="EAGAIN", expected_errors=["EAGAIN"]),
        create_call(20, "read_list", ids=[1, 3]),
    ],
    "rotation": [
        create_call(1, "write_latest", generation=100),
        create_call(2, "rotate"),
        create_call(3, "rotate", error="ENOENT", expected_errors=["ENOENT"]),
        create_call(4, "write_latest", generation=200),
        create_call(5, "rotate"),
        create_call(20, "read_rotated", files=[[2, 100, 1], [5, 200, 4]]),
    ],
    "removals": [
        create_call(1, "open_remote", name="a"),
        create_call(2, "remove", name="a"),
        create_call(3, "use_removed", mismatch=None),
        create_call(4, "open_remote", name="b"),
        create_call(5, "list", names=["b"]),
    ],
    "policies": [
        create_call(1, "append_row", session=1),
        create_call(2, "flush_rows", session=1),
        create_call(3, "append_row", session=1),
        create_call(4, "update", index=0),
        create_call(5, "read_head", id_count=1),
        create_call(20, "read_log", ids=[1]),
        create_call(21, "read_list", ids=[4]),
        create_call(22, "read_unsynced", ids=[2**64 - 1]),
    ],
    "readers": [
        create_call(1, "publish_id"),
        create_call(2, "publish_id"),
        create_call(3, "read_id", host_index=0, published_id=2),
    ],
    "transactions": [
        *create_transaction(1, INITIAL_STATE, [1, 0]),
        *create_transaction(3, [1, 0], [1, 3], error="EIO"),
        create_call(5, "read_state", target="file", state=[1, 0]),
        *create_transaction(6, [1, 0], [6, 0], error="EIO", is_unknown=True),
        create_call(8, "read_state", target="file", state=[6, 0]),
        create_call(9, "read_state", target="file", state=[6, 0]),
    ],
    "snapshots": [
        create_call(1, "create_snapshot", session=100),
        create_call(2, "read_restored", mismatch=None),
        create_call(3, "create_snapshot", session=200),
        create_call(4, "delete_snapshot", session=200),
        create_call(20, "read_snapshot", tree_id=100),
        create_call(21, "read_snapshot", tree_id=300),
    ],
}


def find_violated_rules(workload, changes_by_id, faults=()):
    calls = [*VALID_HISTORIES[workload], create_call(99, "final_audit")]
    calls = [call | changes_by_id.get(call["id"], {}) for call in calls]
    return {rule for rule, _ in analyze_calls({workload: calls}, list(faults), clock_skew=0).violations}


@pytest.mark.parametrize("workload", VALID_HISTORIES)
def test_oracle_accepts_a_valid_history_only_with_a_final_audit(workload):
    assert find_violated_rules(workload, {}) == set()
    assert find_violated_rules(workload, {99: {"error": "EIO"}}) == {"durable"}


@pytest.mark.parametrize(
    ("workload", "rule", "changes_by_id"),
    [
        *((workload, rule, changes) for workload, rule in JOB_RULES.items() for changes in WRONG_JOB_CHANGES),
        ("saves", "whole-save", {5: {"size": 0, "checksum": "empty"}}),
        ("saves", "whole-save", {3: {"checksum": "second"}}),
        ("saves", "close-to-open", {5: {"checksum": "first"}}),
        ("edits", "exact-read", {5: {"mismatch": "1 wrong byte"}}),
        ("edits", "exact-revision", {22: {"checksum": "unknown"}}),
        ("edits", "exact-revision", {7: {"checksum": "abandoned"}}),  # An open sees what a killed job wrote.
        ("edits", "exact-revision", {3: {"checksum": "second"}}),  # Before its flush.
        ("edits", "commit-point", {22: {"checksum": "abandoned"}}),
        ("edits", "close-to-open", {7: {"checksum": "first"}}),
        ("edits", "close-to-open", {7: {"checksum": "failed"}}),  # A late retry.
        ("edits", "exactly-once", {22: {"checksum": "first"}}),
        ("edits", "flush-commits", {2: {"error": None}, 3: {"checksum": "failed"}}),
        ("edits", "durable", {22: create_head(1, "second")}),
        ("locks", "locks", {20: {"ids": [1, 2]}}),  # A host that lost its lock overwrites the next holder's update.
        ("locks", "locks", {3: {"index": 0}, 20: {"ids": [3]}}),  # The next holder reads an old revision.
        ("locks", "locks", {20: {"ids": [1, 3, 3]}}),
        ("locks", "errors", {4: {"error": "ENOLCK"}}),
        ("locks", "progress", {1: {"error": "EIO"}, 3: {"error": "EIO"}}),
        ("rotation", "rotation", {4: {"generation": 100}}),  # A write to the rotated copy.
        ("rotation", "rotation", {3: {"error": None}}),  # Two hosts win one rename.
        ("rotation", "rotation", {5: {"error": "ENOENT", "expected_errors": ["ENOENT"]}}),
        ("rotation", "rotation", {20: {"files": [[2, 100, 1], [5, 100, 1]]}}),  # A commit reaches another file.
        ("rotation", "flush-commits", {20: {"files": [[2, 100, 0], [5, 200, 4]]}}),
        ("policies", "policy", {20: {"ids": []}}),
        ("policies", "policy", {20: {"ids": [1, 1]}}),
        ("policies", "policy", {20: {"ids": [3, 1]}}),
        ("policies", "policy", {21: {"ids": []}}),
        ("policies", "policy", {22: {"ids": [6]}}),
        ("policies", "policy", {5: {"id_count": 0}}),
        ("snapshots", "snapshot", {20: {"tree_id": 400}}),
        ("snapshots", "snapshot", {21: {"tree_id": 200}}),
        ("transactions", "transaction", {9: {"state": [6, 3]}}),  # Parts of two edits.
        ("transactions", "transaction", {9: {"state": [1, 3]}}),  # A failed edit.
        ("transactions", "transaction", {3: {"error": None, "end": 20}}),  # A lost update.
        ("transactions", "transaction", {7: {"start": 8.7, "end": 8.8}}),  # A read before its edit.
        ("transactions", "close-to-open", {5: {"state": INITIAL_STATE}}),
        ("transactions", "close-to-open", {9: {"state": [1, 0]}}),
        ("readers", "close-to-open", {3: {"published_id": 1}}),
        ("readers", "exact-read", {3: {"published_id": 0}}),
        ("removals", "removal", {4: {"name": "a"}}),
        ("removals", "removal", {5: {"names": ["a"]}}),
        ("removals", "exact-read", {3: {"mismatch": "1 wrong byte"}}),
    ],
)
def test_oracle_rejects_a_wrong_history(workload, rule, changes_by_id):
    assert find_violated_rules(workload, changes_by_id) == {rule}


@pytest.mark.parametrize(("fault_id", "expected_rules"), [(1, set()), (50, {"errors"})])
def test_lock_may_be_lost_only_near_a_fault(fault_id, expected_rules):
    assert find_violated_rules("locks", {}, [create_call(fault_id, "fault", name="fence_host")]) == expected_rules


@pytest.mark.parametrize(
    ("fault_id", "role", "index", "expected_rules"),
    [(4, "mount", 0, set()), (4, "mount", 1, {"errors"}), (1, "mount", 0, {"errors"}), (4, "store", 0, {"errors"})],
)
def test_call_may_be_interrupted_only_by_the_crash_of_a_mount(fault_id, role, index, expected_rules):
    crash = create_call(fault_id, "fault", name=f"kill_nodes:{role}:1", targets=[f"{role}-{index}"])
    faults = [create_call(1, "fault", name="fence_host"), crash]
    assert find_violated_rules("locks", {4: {"error": "EINTR"}}, faults) == expected_rules


@pytest.mark.parametrize("kind", ["write", "read", "truncate", "stat", "fsync", "close", "open", "rename"])
def test_crash_of_a_mount_interrupts_no_call_on_a_descriptor(kind):
    crash = create_call(1, "fault", name="kill_nodes:mount:1", targets=["mount-0"])
    report = Report()
    check_errors("sessions", [create_call(1, kind, file="model", error="ENOMEM")], FaultLog([crash]), report)
    assert bool(report.violations) == (kind not in ("open", "rename"))


RESIZED = {"protected_bases": "synced"}
COMMITTED = {"checksum": "abandoned"}
SURVIVOR = {"process_start": 0}
FAILED = {"error": "EIO"}
SYNC = {"is_sync": True}


@pytest.mark.parametrize(
    ("changes_by_id", "expected_rules"),
    [
        ({}, set()),
        ({6: RESIZED, 7: COMMITTED}, set()),
        ({6: RESIZED}, {"flush-commits"}),
        ({4: {"is_sync": True}, 6: RESIZED}, set()),
        ({4: {"is_sync": True}, 6: RESIZED, 7: COMMITTED}, {"exact-revision"}),
        ({4: {"is_sync": True}, 6: {"protected_bases": "none"}}, {"flush-commits"}),
        ({9: FAILED}, {"errors"}),  # A restarted job that has written.
        ({8: {"kind": "read"}, 9: FAILED}, set()),
        ({8: {"kind": "read"}}, {"errors"}),
        ({9: SURVIVOR | FAILED, 10: SURVIVOR}, set()),
        ({9: SURVIVOR, 10: SURVIVOR}, {"errors"}),
        ({9: SURVIVOR | FAILED | SYNC, 10: SURVIVOR | FAILED | SYNC}, {"errors"}),
        ({9: SURVIVOR | FAILED | SYNC, 10: SURVIVOR | FAILED}, {"errors"}),
        ({9: SURVIVOR | FAILED, 10: SURVIVOR | FAILED | SYNC}, set()),
        ({9: SURVIVOR | FAILED, 10: SURVIVOR | SYNC}, {"errors"}),  # A close does not use up the error.
        ({6: RESIZED, 7: COMMITTED, 9: SURVIVOR | FAILED}, {"errors"}),  # Nothing was discarded.
    ],
)
def test_killed_job_has_exactly_one_outcome_away_from_faults(changes_by_id, expected_rules):
    faults = [create_call(90, "fault", name="fence_host")]
    changes_by_id = {2: {"checksum": "first", "error": None}} | changes_by_id
    assert find_violated_rules("edits", changes_by_id, faults) == expected_rules


@pytest.mark.parametrize(("head_checksum", "is_violation"), [("abandoned", True), ("second", False)])
def test_successor_of_a_killed_lock_holder_may_get_estale_only_if_that_commit_failed(head_checksum, is_violation):
    changes_by_id = {5: {"kind": "lock"}, 6: RESIZED, 7: COMMITTED, 9: {"error": "ESTALE"}}
    rules = find_violated_rules("edits", changes_by_id | {22: {"checksum": head_checksum}})
    assert ("errors" in rules) == is_violation


def test_lost_lock_excuses_no_estale_after_a_successful_flush():
    changes_by_id = {5: {"kind": "lock"}, 6: RESIZED, 7: COMMITTED, 10: {"error": "ESTALE"}}
    assert "errors" in find_violated_rules("edits", changes_by_id)


@pytest.mark.parametrize(
    ("flushes", "is_violation"),
    [
        ([("close", "EIO")], False),
        ([("close", "ESTALE")], False),
        ([("fsync", "EIO")], False),
        ([("close", "EIO"), ("close", None)], False),
        ([("close", None)], True),
        ([("fsync", "ESTALE")], True),
        ([("fsync", "EIO"), ("close", None)], True),
        ([("close", "EIO"), ("fsync", None)], True),
    ],
)
def test_late_eio_needs_a_possible_discard(flushes, is_violation):
    fields = {"reports_discard": True, "fault_errors": ["ESTALE"]}
    calls = [
        create_call(call_id, "update", session=1, release=release, error=error, **fields)
        for call_id, (release, error) in enumerate(flushes, 1)
    ]
    calls.append(create_call(90, "update", session=90, release="fsync", error="EIO", **fields))
    report = analyze_calls({"locks": calls}, [create_call(1, "fault", name="fence_host")], clock_skew=0)
    assert ("errors" in dict(report.violations)) == is_violation


def test_comparison_reports_wrong_bytes_and_a_wrong_length():
    assert describe_mismatch(b"abcd", b"abcd") is None
    assert describe_mismatch(b"abcd", b"aXcX", 10) == "2 wrong bytes from offset 11 to 13"
    assert describe_mismatch(b"abcd", b"abc") == "3 bytes at offset 0, expected 4"
