"""An edit or a merge that may lack a write fails, and so does a write that comes too late for it."""

import errno
import json
import os
import signal
import subprocess
import sys

import pytest

import sparsefs
from harness.cluster import wait_until
from support.edits import (
    PausedEdit,
    is_publication,
    list_written_keys,
    read_tree,
    run_before_update,
    run_edit,
    write_at,
    write_tree,
)
from support.file_model import MIB, TIMEOUT_SECONDS, expect_errno, get_errno
from support.interceptors import use_intercepted_mount
from support.jobs import Job

FENCING_CONFIG = {"maintenance.interval": "200ms", "maintenance.fence_timeout": "15s"}
MAP_AND_STORE = "mapping = mmap.mmap(os.open(path, os.O_RDWR), 0); mapping[:4] = b'half'"


def stop_local_mount(testbed):
    """It stays down, because after a restart it would report the loss in another way too."""
    testbed.is_cluster_reusable = False
    testbed.cluster.kill(testbed.local.name, signal.SIGTERM)


def test_stop_of_the_mount_of_a_worker_fails_the_edit(testbed):
    base = testbed.publish_file(size=MIB)
    testbed.use_private_mount()
    edit = PausedEdit(testbed, testbed.remote / "model")
    Job(testbed, edit.get_path_on(testbed.remote, testbed.local)).run_statements(MAP_AND_STORE)
    stop_local_mount(testbed)
    assert edit.finish() == 1 and "stopped while it had it open" in edit.error
    testbed.assert_history(base)


def test_stopping_mount_that_cannot_record_a_lost_write_keeps_its_pin(testbed):
    base = testbed.publish_file(size=MIB)
    interceptor = use_intercepted_mount(testbed)
    edit = PausedEdit(testbed, testbed.remote / "model")
    Job(testbed, edit.get_path_on(testbed.remote, testbed.local)).run_statements(MAP_AND_STORE)

    def drop_attribute_update(body, forward):
        return None if any(key.endswith(b"/attributes") for key in list_written_keys(body)) else forward()

    with interceptor.use_rule(drop_attribute_update):
        stop_local_mount(testbed)
    assert edit.finish() == 1 and "open or has crashed" in edit.error
    testbed.assert_history(base)


def test_stop_of_the_mount_of_a_rank_fails_the_merge_until_its_clone_is_written_again(testbed):
    base = testbed.publish_file(size=MIB)
    testbed.use_private_mount()
    target, clone = testbed.remote / "model", testbed.remote / "part"
    sparsefs.clone(target, clone)
    testbed.cluster.run("policy", "set", testbed.remote.directory, "commit=always")
    Job(testbed, "part").run_statements(MAP_AND_STORE)
    stop_local_mount(testbed)
    with expect_errno(errno.EIO):
        sparsefs.merge(target, [clone])
    write_at(clone, 0, b"complete")
    sparsefs.merge(target, [clone])
    testbed.assert_history(base, b"complete" + base[8:])


def test_fencing_of_a_rank_fails_the_merge_unless_its_clone_was_written_again(start_cluster):
    cluster = start_cluster(meta=1, config=FENCING_CONFIG)
    target, lost, rewritten = (cluster.mounts[0] / name for name in ("model", "lost", "rewritten"))
    target.write_bytes(b"old")
    descriptors = []
    for clone in lost, rewritten:
        sparsefs.clone(target, clone)
        descriptors.append(os.open(cluster.mounts[1] / clone.name, os.O_WRONLY))
        os.write(descriptors[-1], b"new")
    cluster.kill("mount-1")
    for descriptor in descriptors:
        get_errno(os.close, descriptor)
    write_at(rewritten, 0, b"new")
    wait_until(lambda: cluster.get_metric("maintenance-0", "fenced_hosts_total") == 1)
    with expect_errno(errno.EIO):
        sparsefs.merge(target, [lost])
    assert target.read_bytes() == b"old"
    sparsefs.merge(target, [rewritten])
    assert target.read_bytes() == b"new"


def test_edit_that_is_collected_during_its_publication_fails(testbed):
    interceptor = use_intercepted_mount(testbed)
    edit = PausedEdit(testbed, testbed.local / "model")
    edit.path.write_bytes(b"new")
    edit_directory = edit.get_path_on(testbed.local, testbed.remote).parents[1]

    def collect_edit():
        """The fencing of the host ends the edit in the same way."""
        with sparsefs._protocol.open_handle(edit_directory / "lease") as lease:
            edit_id = int(edit_directory.name.removeprefix("edit-"), 16)
            sparsefs._protocol.send_query(lease, {"command": "edit", "action": "end", "edit": edit_id}, "lease")
        testbed.cluster.run_with_config("gc")

    with run_before_update(interceptor, is_publication, collect_edit):
        assert edit.finish() == 1
    assert read_tree(testbed.cold.directory) == {}


@pytest.mark.parametrize("files", [{}, {"target": b"old"}, {"target/shard": b"old"}], ids=["new", "file", "directory"])
def test_change_of_a_published_working_copy_fails(testbed, files):
    write_tree(testbed.remote.directory, files)
    name = next(iter(files), "target")
    with sparsefs.edit(testbed.local / "target") as copy:
        path = copy.parent / name
        writer = testbed.open_file(path, os.O_RDWR | os.O_CREAT)
        writer.write(0, b"new")
    writer.write(0, b"too late")
    assert get_errno(writer.fsync) == errno.ESTALE
    assert get_errno(path.with_name("late").write_bytes, b"too late") == errno.ESTALE
    assert read_tree(testbed.cold.directory) == {name: b"new"}


def test_second_truncating_host_fails_the_edit_with_conflict_append(testbed):
    testbed.cluster.run("policy", "set", testbed.remote.directory, "conflict=append")
    base = testbed.publish_file()
    edit = PausedEdit(testbed, testbed.local / "model")
    paths = edit.path, edit.get_path_on(testbed.local, testbed.remote)
    writers = [testbed.open_file(path, os.O_WRONLY | os.O_TRUNC) for path in paths]
    for index, writer in enumerate(writers):
        writer.write(5 * index, b"slice")
    assert [get_errno(writer.close) for writer in writers] == [0, errno.ESTALE]
    assert edit.finish() == 1
    testbed.assert_history(base)


def test_rank_that_shortens_its_copy_does_not_remove_an_unchanged_slice(testbed):
    base = testbed.publish_file(size=8 * MIB)
    with pytest.raises(sparsefs.ConflictError), sparsefs._edits.create_edit(testbed.local / "model", False) as edit:
        edit.send_action("start", part_count=2)
        edit.get_working_copy(0).write_bytes(bytes(4 * MIB))
        write_at(edit.get_working_copy(1), 4 * MIB, base[4 * MIB :])
        edit.publish()
    testbed.assert_history(base)


def test_one_rank_may_shorten_a_file_that_no_other_writes(testbed):
    base = testbed.publish_file(size=2 * MIB)
    with sparsefs._edits.create_edit(testbed.local / "model", False) as edit:
        edit.send_action("start", part_count=2)
        os.truncate(edit.get_working_copy(0), MIB)
        edit.publish()
    testbed.assert_history(base, base[:MIB])


def test_edit_keeps_the_extended_attributes_that_it_has_not_changed(testbed):
    testbed.publish_file()
    for name in "user.removed", "user.theirs":
        os.setxattr(testbed.remote / "model", name, b"old")
    with sparsefs.edit(testbed.local / "model") as copy:
        os.setxattr(copy, "user.ours", b"new")
        os.removexattr(copy, "user.removed")
        for name in "user.theirs", "user.added":
            os.setxattr(testbed.remote / "model", name, b"new")
    attributes = {name: os.getxattr(testbed.cold / "model", name) for name in os.listxattr(testbed.cold / "model")}
    assert attributes == dict.fromkeys(["user.ours", "user.theirs", "user.added"], b"new")


def test_edit_counts_as_a_save_after_a_discard(testbed):
    base = testbed.publish_file()
    with (testbed.local / "model").open("rb") as file:
        os.fsync(file)
    Job(testbed).run_statements("os.write(os.open(path, os.O_WRONLY), b'half')").kill_process()
    testbed.assert_draft(base, b"half" + base[4:])
    run_edit(testbed, testbed.local / "model", "sh", "-c", "printf new > {}")
    subprocess.run(["mv", testbed.local / "model", testbed.local / "best"], check=True, timeout=TIMEOUT_SECONDS)
    testbed.assert_head(b"new", "best")


@pytest.mark.parametrize("signal_number", [signal.SIGUSR1, signal.SIGUSR2])
def test_warning_signal_reaches_the_command_and_its_save_is_published(testbed, signal_number):
    source = (
        f"import signal, sys; signal.pthread_sigmask(signal.SIG_BLOCK, [{signal_number}]); print(flush=True); "
        f"assert signal.sigtimedwait([{signal_number}], {TIMEOUT_SECONDS}); open(sys.argv[1], 'w').write('last')"
    )
    command = [testbed.cluster.binary, "edit", testbed.local / "model", "--", sys.executable, "-c", source, "{}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        process.send_signal(signal_number)
        assert process.wait(TIMEOUT_SECONDS) == 0
    testbed.assert_head(b"last")


def test_hard_link_into_an_edit_leaves_the_policy_of_the_file(testbed):
    testbed.cluster.run("policy", "set", testbed.local.directory, "commit=fsync")
    with (testbed.local / "model").open("wb") as file:
        os.fsync(file)
    with sparsefs.edit(testbed.local / "next") as copy:
        copy.mkdir()
        os.link(testbed.local / "model", copy / "temporary")
        (copy / "temporary").rename(copy / "model")
        policy = json.loads(testbed.cluster.run("policy", "show", testbed.remote / "model", "--json").stdout)
    assert policy["commit"] == "fsync"


def test_finished_working_copy_with_hard_links_is_collected(testbed):
    with sparsefs.edit(testbed.local / "tree") as copy:
        write_tree(copy, {"nested/shard": b"new"})
        os.link(copy / "nested/shard", copy / "link")
    remote_edit = testbed.remote.mountpoint / copy.parents[1].relative_to(testbed.local.mountpoint)
    testbed.cluster.run_with_config("gc")
    assert get_errno(os.open, remote_edit, os.O_PATH) == errno.ENOENT
