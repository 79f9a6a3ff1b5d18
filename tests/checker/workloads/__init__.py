"""Single-threaded workloads with oracles of their own, for what the session model cannot express.

Each is a module that works in a subdirectory of its name, and defines:

    PROGRESS_KIND                                     the kind of call whose success shows that a host makes progress
    create_files(path, worker_count)
    run_iteration(host, directory, generator)         may raise OSError, once it has recorded it
    audit(host, directory, audited, is_final)         one pass on the auditor's mount; the set `audited` outlives it
    check_calls(calls, faults, clock_skew, report)    `calls` are those of all hosts, in start order

A call that compares its own result records a difference as `mismatch`, which violates the rule `exact-read`.
"""

from checker.workloads import (
    drafts,
    edits,
    locks,
    mappings,
    policies,
    readers,
    removals,
    rotation,
    saves,
    snapshots,
    transactions,
    writers,
)

SESSION_WORKLOAD = "sessions"
WORKLOADS = {
    "drafts": drafts,
    "edits": edits,
    "locks": locks,
    "mappings": mappings,
    "policies": policies,
    "readers": readers,
    "removals": removals,
    "rotation": rotation,
    "saves": saves,
    "snapshots": snapshots,
    "transactions": transactions,
    "writers": writers,
}
WORKLOAD_NAMES = [SESSION_WORKLOAD, *WORKLOADS]
