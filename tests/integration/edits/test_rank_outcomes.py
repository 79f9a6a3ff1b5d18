"""All ranks of edit_distributed() get the same true outcome."""

import base64
import json
import mmap
import os
import subprocess
import sys
import threading

import pytest

import sparsefs
from harness.processes import wait_until
from sparsefs import _edits
from support.edits import PYTHON_ENVIRONMENT, read_tree, write_at, write_tree
from support.file_model import TIMEOUT_SECONDS, run_concurrently
from support.interceptors import use_intercepted_mount


class SaveError(BaseException):
    """Like the CheckpointException of PyTorch, it is no Exception."""


class Group:
    """The collectives of ranks that are threads. As in a real group, the n-th call of each rank is paired."""

    def __init__(self, rank_count):
        self.barrier, self.values = threading.Barrier(rank_count), [None] * rank_count
        self.local = threading.local()
        self.before_collective = self.after_collective = lambda rank, step: None

    def get_rank(self):
        return self.local.rank

    def get_world_size(self):
        return len(self.values)

    def all_gather_object(self, object_list, value):
        step = value[0].split()[0]
        self.before_collective(self.local.rank, step)
        self.values[self.local.rank] = value
        self.barrier.wait(TIMEOUT_SECONDS)
        object_list[:] = self.values
        self.barrier.wait(TIMEOUT_SECONDS)
        self.after_collective(self.local.rank, step)

    def run_ranks(self, testbed, function):
        """Returns function(rank, host) for each rank. The odd ones are on the remote host."""

        def run_rank(rank):
            self.local.rank = rank
            return function(rank, testbed.remote if rank % 2 else testbed.local)

        return run_concurrently(run_rank, range(len(self.values)))


def save_step(group, host, step, before_write=lambda: None):
    """Returns the type of the exception, or None."""
    try:
        with sparsefs.edit_distributed(host / "tree", group, is_directory=True) as copy:
            before_write()
            (copy / str(group.get_rank())).write_bytes(b"%d" % step)
    except BaseException as error:
        return type(error)


def assert_step(testbed, step, rank_count=2):
    assert read_tree(testbed.cold / "tree") == {str(rank): b"%d" % step for rank in range(rank_count)}


@pytest.mark.parametrize("failing_rank", [0, 1])
@pytest.mark.parametrize("fails_first", [True, False])
def test_failure_of_any_type_keeps_the_ranks_in_step(testbed, failing_rank, fails_first):
    group, has_failed, has_succeeded = Group(2), threading.Event(), threading.Event()
    group.before_collective = lambda rank, step: step == "write" and has_succeeded.set()

    def run_block():
        if group.get_rank() == failing_rank:
            assert fails_first or has_succeeded.wait(TIMEOUT_SECONDS)
            raise SaveError
        # The failing rank must raise while this one is still in the block, as in one of the job's collectives.
        assert not fails_first or has_failed.wait(TIMEOUT_SECONDS)

    def run_rank(rank, host):
        error_type = save_step(group, host, 1, run_block)
        has_failed.set()
        return error_type, (host / "tree").exists(), save_step(group, host, 2)

    assert group.run_ranks(testbed, run_rank) == [
        (SaveError if rank == failing_rank else RuntimeError, False, None) for rank in range(2)
    ]
    assert_step(testbed, 2)


def test_rank_that_skips_a_collective_does_not_shift_later_edits(testbed):
    group, interruptions = Group(2), [KeyboardInterrupt()]

    def interrupt_once(rank, step):
        if (rank, step) == (1, "write") and interruptions:
            raise interruptions.pop()

    group.before_collective = interrupt_once
    outcomes = group.run_ranks(testbed, lambda rank, host: [save_step(group, host, step) for step in (1, 2)])
    assert outcomes == [[RuntimeError, None], [KeyboardInterrupt, None]]
    assert_step(testbed, 2)


@pytest.mark.parametrize(("failing_step", "expected_step"), [("join", 1), ("publish", 2), ("refresh", 2)])
def test_failure_of_the_group_is_an_unknown_outcome_once_the_edit_may_be_published(
    testbed, failing_step, expected_step
):
    write_tree(testbed.local / "tree", {"0": b"1", "1": b"1"})
    group = Group(2)

    def fail_collective(rank, step):
        if step == failing_step:
            raise RuntimeError("connection closed by peer")

    group.after_collective = fail_collective
    error_type = RuntimeError if expected_step == 1 else sparsefs.UnknownOutcomeError
    assert group.run_ranks(testbed, lambda rank, host: save_step(group, host, 2)) == [error_type] * 2
    assert_step(testbed, expected_step)


@pytest.mark.parametrize("is_before_publication", [True, False])
def test_collective_that_fails_on_one_rank_gives_no_false_outcome(testbed, is_before_publication):
    write_tree(testbed.local / "tree", {"0": b"1", "1": b"1"})
    group, has_raised, has_published = Group(2), threading.Event(), threading.Event()

    def fail_on_rank_1(rank, step):
        if (rank, step) == (1, "write"):
            assert is_before_publication or has_published.wait(TIMEOUT_SECONDS)
            raise RuntimeError("timeout")
        if step == "write" and is_before_publication:
            assert has_raised.wait(TIMEOUT_SECONDS)

    def run_rank(rank, host):
        error_type = save_step(group, host, 2)
        has_raised.set()
        group.barrier.abort()
        return error_type

    group.after_collective = fail_on_rank_1
    group.before_collective = lambda rank, step: step == "publish" and has_published.set()
    expected = [OSError, RuntimeError] if is_before_publication else [sparsefs.UnknownOutcomeError] * 2
    assert group.run_ranks(testbed, run_rank) == expected
    assert_step(testbed, 1 if is_before_publication else 2)


def test_every_rank_sees_the_new_directory_at_once(testbed):
    write_tree(testbed.local / "tree", {"0": b"1", "1": b"1", "removed": b"1"})
    group = Group(2)

    def run_rank(rank, host):
        def change_tree():
            for name in ["0", "1", "removed"]:
                (host / "tree" / name).stat()

        with sparsefs.edit_distributed(host / "tree", group) as copy:
            (copy / str(rank)).write_bytes(b"22")
            (copy / "removed").unlink(missing_ok=True)
            group.before_collective = lambda rank, step: (rank, step) == (1, "write") and change_tree()
        return [(host / "tree" / name).stat().st_size for name in "01"], (host / "tree/removed").exists()

    assert group.run_ranks(testbed, run_rank) == [([2, 2], False)] * 2


@pytest.mark.parametrize("is_replaced", [False, True])
def test_rank_with_a_mapping_of_the_old_revision_sees_the_new_one(testbed, is_replaced):
    (testbed.local / "model").write_bytes(b"00")
    group = Group(2)

    def run_rank(rank, host):
        with open(host / "model", "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
            group.all_gather_object([], ("barrier",))
            if is_replaced and rank == 0:
                (host / "temporary").write_bytes(b"00")
                (host / "temporary").replace(host / "model")
            with sparsefs.edit_distributed(host / "model", group) as copy:
                write_at(copy, 2 * rank, b"11")
            return (host / "model").stat().st_size, (host / "model").read_bytes(), mapping[:]

    assert group.run_ranks(testbed, run_rank) == [(4, b"1111", b"00")] * 2


def test_sync_of_a_rank_commits_its_open_shard_and_lists_no_directory(testbed):
    # The data directory of an earlier test's mount may record a discard, for which the sync lists the part.
    config = {"mount.data_directory": str(testbed.cluster.directory / "rank")}
    interceptor, listed_keys = use_intercepted_mount(testbed, config), []

    def record_listings(body, forward):
        ranges = [operation.get("request_range", {}) for operation in json.loads(body or "{}").get("success", [])]
        keys = [base64.b64decode(request["key"]) for request in ranges if request.get("range_end")]
        listed_keys.extend(key for key in keys if key.startswith(b"sparsefs/entry/"))
        return forward()

    write_tree(testbed.remote / "tree", {"nested/shard": b"old"})
    testbed.open_file(testbed.local / "log", os.O_WRONLY | os.O_CREAT).write(0, b"unsynced")
    with _edits.create_edit(testbed.remote / "tree", replace=False) as edit:
        edit.send_action("start")
        with _edits.join_edit(testbed.local / "tree", edit.edit_id, edit.relative_path) as rank:
            testbed.open_file(rank.get_working_copy() / "nested/shard", expected=b"old").write(0, b"new")
            with interceptor.use_rule(record_listings):
                rank.send_action("sync")
            assert (edit.get_working_copy() / "nested/shard").read_bytes() == b"new"
    assert listed_keys == []
    assert (testbed.remote / "log").read_bytes() == b""


TORCH_RANK_SOURCE = """
import os, sys
import torch, torch.distributed.checkpoint as checkpoint
import sparsefs

path, rendezvous_path, rank = sys.argv[1], sys.argv[2], int(sys.argv[3])
torch.distributed.init_process_group("gloo", init_method="file://" + rendezvous_path, rank=rank, world_size=2)
try:
    with sparsefs.edit_distributed(path, torch.distributed, is_directory=True) as copy:
        if rank == 1:
            raise ValueError
        checkpoint.save({"weight": torch.ones(10)}, checkpoint_id=copy)
except BaseException as error:
    os._exit(2 if isinstance(error, ValueError) else 3)
"""


def test_torch_rank_that_fails_before_the_save_ends_the_job(testbed, tmp_path):
    pytest.importorskip("torch", reason="runs in `make test-torch`")
    processes = [
        subprocess.Popen(
            [sys.executable, "-c", TORCH_RANK_SOURCE, host / "tree", tmp_path / "rendezvous", str(rank)],
            env={**PYTHON_ENVIRONMENT, "GLOO_SOCKET_IFNAME": "lo"},
        )
        for rank, host in enumerate([testbed.local, testbed.remote])
    ]
    for process in processes:
        testbed.child_stack.callback(process.kill)
    assert [process.wait(120) for process in processes] == [3, 2]
    assert not (testbed.cold / "tree").exists()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/failed-rank-hangs-distributed-edit.md")
def test_rank_that_fails_after_another_has_left_the_block_raises_at_once(testbed):
    group, has_succeeded, failing_rank_states = Group(3), threading.Event(), []

    def record_collective(rank, step):
        if (rank, step) == (0, "write"):
            has_succeeded.set()
        if (rank, step) == (1, "write"):
            failing_rank_states.append("waiting")

    def run_block():
        if group.get_rank() == 1:
            has_succeeded.wait(TIMEOUT_SECONDS)
            raise SaveError
        if group.get_rank() == 2:  # As in a collective of ranks 1 and 2 alone.
            wait_until(lambda: failing_rank_states, "the failure of rank 1")

    def run_rank(rank, host):
        save_step(group, host, 1, run_block)
        if rank == 1:
            failing_rank_states.append("raised")

    group.before_collective = record_collective
    group.run_ranks(testbed, run_rank)
    assert failing_rank_states[0] == "raised"
