"""Each host takes a snapshot of a tree, removes the tree, and restores it while collection runs."""

import contextlib
import os
import random
import time
from pathlib import Path

from checker import layout
from checker.content import encode_cells
from checker.errors import FaultLog
from checker.host import Host
from checker.records import Call
from checker.report import Report
from checker.workloads.editor import describe_mismatch

PROGRESS_KIND = "read_restored"
SHARD_COUNT = 3  # One for each kind of data in content.py.
SHARD_CELLS = 30_000


def create_files(path: Path, worker_count: int) -> None:
    """Each iteration creates its own tree. The tree and its snapshot have one ID as their name."""


def _generate_shard(tree_id: int, index: int) -> bytes:
    return encode_cells(0, SHARD_CELLS, tree_id + index)


def _compare_tree(path: str, directory: int, tree_id: int) -> str | None:
    expected = b"".join(_generate_shard(tree_id, index) for index in range(SHARD_COUNT))
    actual = b"".join(layout.read_file(f"{path}/{index}", directory) for index in range(SHARD_COUNT))
    return describe_mismatch(expected, actual)


def _remove_tree(host: Host, directory: int, tree_id: int) -> None:
    with host.recorder.record_call("remove_tree", session=tree_id):
        for index in range(SHARD_COUNT):
            os.unlink(f"{tree_id}/{index}", dir_fd=directory)
        os.rmdir(str(tree_id), dir_fd=directory)


def run_iteration(host: Host, directory: int, generator: random.Random) -> None:
    tree_id = host.recorder.allocate_id()
    path = host.get_path(f"snapshots/{tree_id}")
    with host.recorder.record_call("open", session=tree_id):
        os.mkdir(str(tree_id), dir_fd=directory)
        for index in range(SHARD_COUNT):
            layout.create_file(f"{tree_id}/{index}", directory, _generate_shard(tree_id, index))
    with host.recorder.record_call("create_snapshot", session=tree_id):
        host.run_program("snapshot", "create", path, tree_id)
    _remove_tree(host, directory, tree_id)
    time.sleep(generator.uniform(0, 6))  # Up to three collections.
    with host.recorder.record_call("read_restored", session=tree_id) as result:
        host.run_program("restore", path, tree_id)
        result["mismatch"] = _compare_tree(str(tree_id), directory, tree_id)
    if generator.random() < 0.3:
        _remove_tree(host, directory, tree_id)
        return  # The final audit reads this snapshot.
    with contextlib.ExitStack() as cleanup:
        with host.recorder.record_call("delete_snapshot", session=tree_id):
            descriptor = os.open(f"{tree_id}/.sparsefs/snapshots/{tree_id}/0", os.O_RDONLY, dir_fd=directory)
            cleanup.callback(os.close, descriptor)
            host.run_program("snapshot", "delete", path, tree_id)
        _remove_tree(host, directory, tree_id)
        time.sleep(generator.uniform(0, 4))
        with host.recorder.record_call("read_deleted", session=tree_id) as result:
            result["mismatch"] = describe_mismatch(_generate_shard(tree_id, 0), layout.read_cells(descriptor))


def audit(host: Host, directory: int, audited: set[object], is_final: bool) -> None:
    if not is_final:
        return
    with host.recorder.record_call("list_snapshots"):
        snapshots = host.query_program("snapshot", "list", host.get_path("snapshots"))
    for snapshot in snapshots:
        with host.recorder.record_call("read_snapshot", tree_id=int(snapshot["name"])) as result:
            result["mismatch"] = _compare_tree(snapshot["path"], directory, int(snapshot["name"]))


def check_calls(calls: list[Call], faults: FaultLog, clock_skew: float, report: Report) -> None:
    read_ids = {call["tree_id"] for call in calls if call["kind"] == "read_snapshot" and not call["error"]}
    deletions = {call["session"]: call for call in calls if call["kind"] == "delete_snapshot"}
    for tree_id in (call["session"] for call in calls if call["kind"] == "create_snapshot" and not call["error"]):
        if tree_id not in deletions and tree_id not in read_ids:
            report.add_violation("snapshot", f"snapshot {tree_id} was not deleted, and the final audit lacks it")
        deletion = deletions.get(tree_id)
        if deletion and not deletion["error"] and tree_id in read_ids and not faults.may_precede_recovery(deletion):
            report.add_violation("snapshot", f"snapshot {tree_id} exists after its deletion")
