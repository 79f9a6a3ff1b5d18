"""Edits beside kills, crashes, outages, lost replies, collection and compaction."""

import base64
import contextlib
import errno
import json
import os
import random
import signal
import subprocess
import sys
import threading

import pytest

import sparsefs
from harness.cluster import wait_until
from support.edits import (
    PYTHON_ENVIRONMENT,
    PausedEdit,
    list_written_keys,
    patch_bytes,
    read_tree,
    write_at,
    write_tree,
)
from support.file_model import MIB, TIMEOUT_SECONDS, expect_errno, get_errno
from support.interceptors import GRPC_PERMISSION_DENIED, refuse_commit, use_intercepted_mount
from support.live_mounts import SHORT_TIMEOUT_CONFIG
from support.maintenance_support import assert_committed, commit_deltas, measure_stored_bytes

# The paths below the test's directory that one edit of each kind writes.
SHARDS = {"file": ["target"], "new": ["target"], "directory": ["target/a", "target/b"]}
EDIT_SOURCE = """
import sparsefs, sys
with sparsefs.edit(sys.argv[1]) as copy:
    for name in sys.argv[2:]:
        (copy.parent / name).write_bytes(b"new")
    print("finished", file=sys.stderr, flush=True)
"""


def create_target(directory, kind):
    """Returns the contents of `directory` before and after an edit."""
    before = {} if kind == "new" else dict.fromkeys(SHARDS[kind], b"old")
    write_tree(directory, before)
    return before, dict.fromkeys(SHARDS[kind], b"new")


def start_edit_process(directory, kind):
    command = [sys.executable, "-c", EDIT_SOURCE, directory / "target", *SHARDS[kind]]
    return subprocess.Popen(command, env=PYTHON_ENVIRONMENT, stderr=subprocess.PIPE, text=True)


def changes_inode(body):
    return any(key.startswith((b"sparsefs/inode/", b"sparsefs/edit/")) for key in list_written_keys(body))


@pytest.mark.parametrize("kind", SHARDS)
@pytest.mark.parametrize("victim", ["client", "mount"])
def test_kill_at_each_update_leaves_the_old_or_the_new_state(testbed, kind, victim):
    interceptor = use_intercepted_mount(testbed)
    outcomes = []
    while True:
        step = len(outcomes)
        before, after = create_target(testbed.remote / str(step), kind)
        (testbed.remote / str(step)).mkdir(exist_ok=True)
        update_indexes, reached_event, killed_event = iter(range(1000)), threading.Event(), threading.Event()

        def hold_reply(body, forward, step=step, events=(update_indexes, reached_event, killed_event)):
            reply = forward()
            if changes_inode(body) and next(events[0]) == step:
                events[1].set()
                events[2].wait(TIMEOUT_SECONDS)
            return reply

        with interceptor.use_rule(hold_reply), start_edit_process(testbed.local / str(step), kind) as process:
            wait_until(lambda event=reached_event: event.is_set() or process.poll() is not None, interval=0.005)
            if reached_event.is_set():
                process.kill() if victim == "client" else testbed.cluster.kill(testbed.local.name)
            killed_event.set()
            if victim == "mount" and reached_event.is_set():
                testbed.cluster.restart(testbed.local.name)
            error = process.communicate(timeout=TIMEOUT_SECONDS)[1]
        state = read_tree(testbed.cold / str(step))
        # The mount may complete a publication that a killed client has requested.
        is_unknown = (process.returncode == -signal.SIGKILL and "finished" in error) or "UnknownOutcomeError" in error
        assert state in ([before, after] if is_unknown else [before if process.returncode else after]), error
        outcomes.append(state == after)
        if not reached_event.is_set():
            break
    # One update publishes the edit, and the next one ends it.
    assert outcomes[-3:] == [True] * 3 and len(outcomes) > 6
    assert not any(outcomes[: 4 if victim == "client" else -3])
    testbed.is_cluster_reusable = victim == "client"
    for step, is_published in enumerate(outcomes):
        assert read_tree(testbed.cold / str(step)) == (after if is_published else before)
    testbed.cluster.run_with_config("fsck")


@pytest.mark.parametrize("kind", SHARDS)
def test_edit_applies_once_if_every_first_reply_is_lost_and_every_request_arrives_again(testbed, kind):
    interceptor = use_intercepted_mount(testbed)
    _, after = create_target(testbed.remote.directory, kind)
    applied_requests, forwards = set(), {}

    def lose_first_reply(body, forward):
        # Each copy of a transaction ends with a log record of its own.
        request = body.partition(base64.b64encode(b"sparsefs-log"))[0]
        if not changes_inode(body) or request in forwards:
            return forward()
        if request in applied_requests:
            forwards[request] = forward  # The second copy arrives after the edit.
        else:
            applied_requests.add(request)
            forward()
        return None

    with interceptor.use_rule(lose_first_reply), start_edit_process(testbed.local.directory, kind) as process:
        assert process.wait(TIMEOUT_SECONDS) == 0, process.stderr.read()
    testbed.assert_history(*([] if kind == "new" else [b"old"]), b"new", name=SHARDS[kind][0])
    for name in after:
        write_at(testbed.remote / name, 0, b"N")
    for forward in forwards.values():
        forward()
    assert len(forwards) > 4 and read_tree(testbed.cold.directory) == dict.fromkeys(after, b"New")


def test_edit_survives_handovers(testbed):
    testbed.use_private_mount()
    base = testbed.publish_file()
    with sparsefs.edit(testbed.local / "model") as copy:
        writer = testbed.open_file(copy, expected=base)
        writer.write(0, b"before")
        testbed.cluster.restart(testbed.local.name)
        testbed.cluster.run_with_config("gc")
        writer.write(9, b"after")
        testbed.cluster.restart(testbed.local.name)
    testbed.assert_history(base, writer.expected)


@pytest.mark.parametrize("host_name", ["local", "remote"])
def test_crash_of_a_mount_with_unsynced_writes_fails_the_edit(testbed, host_name):
    base = testbed.publish_file()
    host = testbed.add_host()
    if host_name == "local":
        testbed.local = host
    edit = PausedEdit(testbed, testbed.local / "model")
    write_at(edit.path, 0, b"committed half")
    testbed.open_file(edit.get_path_on(testbed.local, host), expected=base).write(MIB, b"lost half")
    testbed.kill_nodes(host.name)
    testbed.cluster.restart(host.name)
    assert edit.finish() == 1
    testbed.assert_history(base)


def test_failed_close_that_the_program_ignores_fails_the_edit(testbed):
    interceptor = use_intercepted_mount(testbed)
    base = testbed.publish_file()
    with expect_errno(errno.EIO), sparsefs.edit(testbed.local / "model") as copy:
        with interceptor.use_rule(refuse_commit), expect_errno(errno.EIO):
            write_at(copy, 0, b"lost half")
        write_at(copy, MIB, b"committed half")
    testbed.assert_history(base)


def refuse_history_entry(body, forward):
    if not any(key.startswith(b"sparsefs/history/") for key in list_written_keys(body)):
        return forward()
    return 403, json.dumps({"code": GRPC_PERMISSION_DENIED, "message": "injected error"}).encode()


@pytest.mark.parametrize("kind", SHARDS)
def test_close_that_another_host_fails_in_an_outage_of_etcd_fails_the_edit(testbed, kind):
    """The draft is lost, and a later commit deletes the key of the failed close."""
    publisher = testbed.local
    interceptor = use_intercepted_mount(testbed, SHORT_TIMEOUT_CONFIG)
    before, _ = create_target(publisher / "", kind)
    edit = PausedEdit(testbed, publisher / "target")
    path = edit.get_path_on(publisher, testbed.local).parent / SHARDS[kind][0]
    with path.open("ab", buffering=0) as file:
        file.write(b"lost")
        interceptor.intercept = lambda body, forward: None
        assert get_errno(file.close) == errno.EIO
    with interceptor.use_rule(refuse_history_entry):
        wait_until(lambda: testbed.local.get_counter("lost_drafts") == 1, "the loss of the draft")
    with contextlib.suppress(OSError), path.open("ab", buffering=0) as file:
        file.write(b"committed")
        get_errno(os.fsync, file.fileno())
        os.fsync(file.fileno())
    assert edit.finish() == 1
    assert read_tree(testbed.cold / "") == before


def test_fencing_of_another_host_with_unsynced_writes_fails_the_edit(start_cluster):
    cluster = start_cluster(meta=1, config={"maintenance.interval": "200ms", "maintenance.fence_timeout": "15s"})
    path = cluster.mounts[0] / "model"
    with expect_errno(errno.EIO), sparsefs.edit(path) as copy:
        copy.write_bytes(b"committed half")
        with (cluster.mounts[1] / copy.relative_to(cluster.mounts[0])).open("ab", buffering=0) as file:
            file.write(b"lost half")
            cluster.kill("mount-1")
            get_errno(file.close)
        wait_until(lambda: cluster.get_metric("maintenance-0", "fenced_hosts_total") == 1)
    assert not path.exists()


def test_store_outage_fails_the_edit_and_the_next_one_succeeds(testbed):
    testbed.use_private_mount(SHORT_TIMEOUT_CONFIG)
    base = testbed.publish_file()
    with pytest.raises(OSError) as caught, sparsefs.edit(testbed.local / "model") as copy:
        testbed.set_faults(error_rate=1)
        testbed.open_file(copy, expected=base).write(0, b"unstored")
    assert not isinstance(caught.value, sparsefs.UnknownOutcomeError)
    testbed.set_faults()
    with sparsefs.edit(testbed.local / "model") as copy:
        write_at(copy, 9, b"stored")
    testbed.assert_history(base, patch_bytes(base, (9, b"stored")))


def test_metadata_restore_fails_a_running_edit(cluster, tmp_path):
    path = cluster.mounts[0] / "model"
    path.write_bytes(b"old old")
    with pytest.raises(OSError), sparsefs.edit(path) as copy:
        write_at(copy, 0, b"new")
        cluster.run_with_config("metadata", "backup", tmp_path / "backup")
        write_at(copy, 4, b"new")
        cluster.run_with_config("metadata", "restore", tmp_path / "backup", "--overwrite")
    assert (cluster.mounts[1] / "model").read_bytes() == b"old old"


def test_collection_removes_abandoned_working_copies_and_keeps_live_ones(testbed):
    cluster = testbed.cluster
    base = testbed.publish_file()
    cluster.run_with_config("gc")
    stored_bytes = measure_stored_bytes(cluster)
    live, abandoned = (PausedEdit(testbed, testbed.local / "model") for _ in range(2))
    write_at(live.path, 0, b"live")
    abandoned.path.write_bytes(os.urandom(32 * MIB))
    abandoned.kill()

    def is_collected():
        cluster.run_with_config("gc")
        return not abandoned.path.parents[1].exists() and measure_stored_bytes(cluster) < stored_bytes + 16 * MIB

    wait_until(is_collected, "the collection of the abandoned working copy")
    assert live.finish() == 0, live.error
    testbed.assert_history(base, patch_bytes(base, (0, b"live")))


def test_reused_chunks_outlive_their_original_and_a_handover(testbed):
    testbed.use_private_mount()
    contents = os.urandom(32 * MIB)
    write_tree(testbed.remote / "tree", {"shard": contents})
    with sparsefs.edit(testbed.local / "tree", replace=True) as copy:
        with open(copy / "temporary", "wb", buffering=0) as file:
            file.write(contents)
            wait_until(lambda: testbed.local.get_counter("unchanged_bytes") == len(contents), "the reuse of all chunks")
            testbed.cluster.restart(testbed.local.name)
            for path in [copy / "shard", testbed.remote / "tree/shard"]:
                path.unlink()
            assert all(entry.size == 0 for entry in sparsefs.log(copy / "temporary"))
            testbed.cluster.run_with_config("gc")
    testbed.assert_head(contents, "tree/temporary")


def test_maintenance_removes_the_edits_of_a_fenced_host_and_superseded_states(start_cluster):
    cluster = start_cluster(meta=1, config={"maintenance.interval": "200ms", "maintenance.fence_timeout": "15s"})
    tree = cluster.mounts[1] / "tree"
    write_tree(tree, {"shard": b"0"})
    for step in b"12":
        with sparsefs.edit(tree) as copy:
            (copy / "shard").write_bytes(bytes([step]))

    def wait_for_collection(edit_count):
        wait_until(lambda: cluster.get_metric("maintenance-0", "collected_edits_total") == edit_count)

    wait_for_collection(1)
    assert read_tree(tree / ".sparsefs/previous") == {"shard": b"1"}
    with pytest.raises(OSError), sparsefs.edit(cluster.mounts[0] / "model"):
        cluster.kill("mount-0")
        (tree / "shard").unlink()
        tree.rmdir()
        wait_for_collection(3)
    cluster.run_with_config("fsck")


@pytest.mark.parametrize("kind", ["edit", "merge"])
def test_compaction_is_no_conflict(start_cluster, kind):
    cluster = start_cluster(meta=1, maintenance=0)
    path, generator = cluster.mounts[0] / "model", random.Random(1)
    contents = bytearray(generator.randbytes(8 * MIB))
    path.write_bytes(contents)
    commit_deltas(path, contents, generator, 3000, 1, 100)

    def wait_for_compaction():
        cluster.add_node("maintenance", {"maintenance.interval": "200ms"})
        wait_until(lambda: cluster.get_log(path)[0]["extent_count"] < 100, "the compaction of the target")

    writes = [(MIB + 1, b"first"), (MIB + 9, b"second")]
    if kind == "edit":
        with sparsefs.edit(path) as copy:
            for write in writes:
                write_at(copy, *write)
            wait_for_compaction()
        assert cluster.get_log(path)[0]["extent_count"] < 100
    else:
        clones = [path.with_name(f"part{index}") for index in range(2)]
        for clone, write in zip(clones, writes, strict=True):
            sparsefs.clone(path, clone)
            write_at(clone, *write)
        wait_for_compaction()
        sparsefs.merge(path, clones)
    cluster.run_with_config("gc", "--keep", 1)
    assert_committed(cluster, "model", patch_bytes(contents, *writes))
