"""`sparsefs merge`, and edits by several ranks."""

import os
import subprocess
import threading

import pytest

import sparsefs
from support.edits import PausedEdit, patch_bytes, read_tree, write_at, write_tree
from support.file_model import MIB, TIMEOUT_SECONDS, Mapping, generate_bytes, run_concurrently
from support.jobs import Job


def make_clones(testbed, count):
    """Returns their paths, alternately on the local and the remote host."""
    for index in range(count):
        testbed.cluster.run("clone", testbed.local / "model", testbed.local / f"part{index}")
    return [(testbed.remote if index % 2 else testbed.local) / f"part{index}" for index in range(count)]


def run_merge(testbed, count, *options):
    clones = [testbed.local / f"part{index}" for index in range(count)]
    return testbed.cluster.run("merge", testbed.local / "model", *clones, *options, check=False)


class ThreadGroup:
    """The collective operations of ranks that are threads."""

    def __init__(self, rank, barrier, values):
        self.rank, self.barrier, self.values = rank, barrier, values

    def get_rank(self):
        return self.rank

    def get_world_size(self):
        return len(self.values)

    def all_gather_object(self, object_list, value):
        self.values[self.rank] = value
        self.barrier.wait(TIMEOUT_SECONDS)
        object_list[:] = self.values
        self.barrier.wait(TIMEOUT_SECONDS)


def run_ranks(testbed, rank_count, name, write_part, **options):
    """Calls write_part(rank, copy) in one edit on two hosts, and returns each rank's exception or None."""
    barrier, values = threading.Barrier(rank_count), [None] * rank_count

    def run_rank(rank):
        path = (testbed.remote if rank % 2 else testbed.local) / name
        try:
            with sparsefs.edit_distributed(path, ThreadGroup(rank, barrier, values), **options) as copy:
                write_part(rank, copy)
        except Exception as error:
            return error

    return run_concurrently(run_rank, range(rank_count))


def test_disjoint_changes_become_one_revision_and_move_no_data(testbed):
    base = testbed.publish_file(size=16 * MIB)
    writes = [(index * 3 * MIB + 17, generate_bytes(2 * MIB)) for index in range(4)]
    for clone, write in zip(make_clones(testbed, 4), writes, strict=True):
        write_at(clone, *write)
    counts = testbed.local.get_counter("store_sent_bytes"), testbed.local.get_fetched_bytes()
    assert run_merge(testbed, 4).returncode == 0
    assert testbed.local.get_counter("store_sent_bytes") - counts[0] < 65536
    assert testbed.local.get_fetched_bytes() - counts[1] < 65536
    testbed.assert_history(base, patch_bytes(base, *writes))
    assert "has moved" in run_merge(testbed, 4).stderr


def test_clone_shares_the_extent_tree_and_is_complete_at_once_on_its_host(testbed):
    base = testbed.publish_file()
    (clone,) = make_clones(testbed, 1)
    assert clone.stat().st_size == len(base) and clone.read_bytes() == base
    assert [entry.revision for entry in sparsefs.log(clone)] == [sparsefs.log(testbed.local / "model")[0].revision]
    assert testbed.local.get_counter("store_sent_bytes") == 0


def test_only_two_different_changes_of_one_byte_conflict(testbed):
    (testbed.local / "model").write_bytes(b"..........")
    first, second = make_clones(testbed, 2)
    first.write_bytes(b"a.a..=....")
    second.write_bytes(b".b...=..b.")
    write_at(first, 8, b"a")
    result = run_merge(testbed, 2)
    assert result.returncode == 1 and '"part0"' in result.stderr and "offset 8" in result.stderr
    testbed.assert_history(b"..........")
    write_at(first, 8, b".")
    assert run_merge(testbed, 2).returncode == 0
    testbed.assert_history(b"..........", b"aba..=..b.")


@pytest.mark.parametrize("replace", [False, True])
def test_moved_head_is_refused_unless_it_is_to_be_replaced(testbed, replace):
    base = testbed.publish_file()
    for index, clone in enumerate(make_clones(testbed, 2)):
        write_at(clone, index, b"x")
    write_at(testbed.remote / "model", 9, b"remote")
    assert run_merge(testbed, 2, *(["--replace"] if replace else [])).returncode == (0 if replace else 1)
    testbed.assert_head(patch_bytes(base, (0, b"xx") if replace else (9, b"remote")))


def test_files_that_are_no_clones_of_the_head_are_refused(testbed):
    base = testbed.publish_file()
    testbed.publish_file("other")
    (testbed.local / "plain").write_bytes(base)
    sparsefs.clone(testbed.local / "other", testbed.local / "foreign")
    sparsefs.clone(testbed.local / "model", testbed.local / "old")
    write_at(testbed.local / "model", 0, b"x")
    sparsefs.clone(testbed.local / "model", testbed.local / "new")
    for names in [["plain"], ["foreign"], ["model"], ["missing"], ["."], ["old", "new"], ["new", "plain"]]:
        for replace in [False, True]:
            with pytest.raises(OSError):
                sparsefs.merge(testbed.local / "model", [testbed.local / name for name in names], replace=replace)
    testbed.assert_history(base, patch_bytes(base, (0, b"x")))


def test_clone_whose_rank_was_killed_is_refused(testbed):
    base = testbed.publish_file()
    make_clones(testbed, 2)
    testbed.local, testbed.remote = testbed.remote, testbed.local
    job = Job(testbed, "part1")
    job.run_statements("fd = os.open(path, os.O_WRONLY); os.pwrite(fd, b'half', 0)")
    job.kill_process()
    for _ in range(2):  # On the host of the rank, and on another.
        assert "not committed" in run_merge(testbed, 2).stderr
        testbed.local, testbed.remote = testbed.remote, testbed.local
    testbed.assert_history(base)


def test_clone_that_was_closed_without_fsync_is_refused_under_that_policy(testbed):
    base = testbed.publish_file()
    testbed.cluster.run("policy", "set", testbed.local.directory, "commit=fsync")
    write_at(make_clones(testbed, 2)[1], 0, b"unsynced")
    assert "not committed" in run_merge(testbed, 2).stderr
    testbed.assert_history(base)


def test_publication_waits_for_a_mapping_on_another_host(testbed):
    base = testbed.publish_file()
    edit = PausedEdit(testbed, testbed.local / "model")
    with open(edit.get_path_on(testbed.local, testbed.remote), "r+b") as file:
        mapping = Mapping(file.fileno(), MIB)
    with mapping:
        mapping.store(7, b"stored")
        edit.end_command()
        with pytest.raises(subprocess.TimeoutExpired):
            edit.process.wait(1)
    assert edit.wait_for_exit() == 0, edit.error
    testbed.assert_history(base, patch_bytes(base, (7, b"stored")))


def test_ranks_merge_interleaved_stores_to_mappings_that_stay_open(testbed):
    base = testbed.publish_file(size=MIB)
    writes = [(index * 5001, generate_bytes(5001)) for index in range(64)]
    mappings = []

    def store_slices(rank, copy):
        with open(copy, "r+b") as file:
            mappings.append(mapping := testbed.child_stack.enter_context(Mapping(file.fileno(), MIB)))
        for write in writes[rank::4]:
            mapping.store(*write)

    assert run_ranks(testbed, 4, "model", store_slices) == [None] * 4
    testbed.assert_history(base, patch_bytes(base, *writes))


def test_ranks_create_one_file(testbed):
    def write_slice(rank, copy):
        if rank != 2:
            copy.touch()
            write_at(copy, 2 * rank, b"%d" % rank)

    assert run_ranks(testbed, 4, "model", write_slice) == [None] * 4
    testbed.assert_history(b"0\x001\0\0\x003")


@pytest.mark.parametrize("is_new", [False, True])
def test_ranks_share_the_working_copy_of_a_directory(testbed, is_new):
    if not is_new:
        write_tree(testbed.local / "tree", {"0": b"old"})
    errors = run_ranks(
        testbed, 4, "tree", lambda rank, copy: (copy / str(rank)).write_bytes(b"new"), is_directory=is_new
    )
    assert errors == [None] * 4
    assert read_tree(testbed.cold / "tree") == dict.fromkeys("0123", b"new")


@pytest.mark.parametrize(("failure", "error_type"), [("exception", RuntimeError), ("conflict", sparsefs.ConflictError)])
def test_failure_of_one_rank_is_raised_on_all_and_changes_nothing(testbed, failure, error_type):
    (testbed.local / "model").write_bytes(b"....")

    def write_byte(rank, copy):
        write_at(copy, 0 if failure == "conflict" else rank, b"%d" % rank)
        if failure == "exception" and rank == 3:
            raise RuntimeError("out of memory")

    assert [type(error) for error in run_ranks(testbed, 4, "model", write_byte)] == [error_type] * 4
    testbed.assert_history(b"....")


def test_two_hosts_that_write_one_working_copy_fail_the_edit(testbed):
    base = testbed.publish_file()
    edit = PausedEdit(testbed, testbed.local / "model")
    remote_writer = testbed.open_file(edit.get_path_on(testbed.local, testbed.remote), expected=base)
    remote_writer.write(0, b"remote")
    write_at(edit.path, 9, b"local")
    with pytest.raises(OSError):
        remote_writer.close()
    assert edit.finish() == 1 and "not committed" in edit.error
    testbed.assert_history(base)


def test_more_parts_than_one_transaction_has_conditions(testbed):
    base = testbed.publish_file(size=MIB)
    writes = [(index * 100, os.urandom(100)) for index in range(130)]

    def make_part(index):
        sparsefs.clone(testbed.local / "model", testbed.local / f"part{index}")
        write_at(testbed.local / f"part{index}", *writes[index])

    run_concurrently(lambda start: [make_part(index) for index in range(start, 130, 10)], range(10))
    assert run_merge(testbed, 130).returncode == 0
    testbed.assert_history(base, patch_bytes(base, *writes))


@pytest.mark.parametrize("truncating_ranks", [{0}, {0, 1}], ids=["first rank", "every rank"])
def test_rank_that_truncates_its_copy_does_not_zero_an_unchanged_slice(testbed, truncating_ranks):
    base = testbed.publish_file(size=2 * MIB)

    def write_slice(rank, copy):
        if rank in truncating_ranks:
            with copy.open("wb") as file:
                file.truncate(len(base))
        write_at(copy, rank * MIB, base[rank * MIB :][:MIB])

    errors = run_ranks(testbed, 2, "model", write_slice)
    assert [type(error) for error in errors] == [sparsefs.ConflictError] * 2
    testbed.assert_history(base)


@pytest.mark.parametrize("size", [MIB, 4 * MIB])
def test_ranks_may_resize_their_copies(testbed, size):
    base = testbed.publish_file(size=2 * MIB)

    def write_slice(rank, copy):
        os.truncate(copy, size)
        write_at(copy, 4 * rank, b"rank")

    assert run_ranks(testbed, 2, "model", write_slice) == [None] * 2
    testbed.assert_head(patch_bytes(base, (0, b"rankrank"))[:size].ljust(size, b"\0"))
