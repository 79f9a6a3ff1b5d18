"""A rollback or a recovery during the publication of an edit, or during the collection of its replaced tree."""

import base64
import contextlib
import fcntl
import json
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import sparsefs
from harness.cluster import format_overrides, wait_until
from support.backups import lose_etcd_disks, restore_metadata, take_backup
from support.edits import PausedEdit, list_written_keys, read_tree, write_at, write_tree
from support.file_model import TIMEOUT_SECONDS, get_errno
from support.interceptors import Interceptor
from support.live_mounts import Testbed

OLD_FILES = {"a": b"old\n", "b": b"old\n"}
EDIT_COMMAND = ["--", "sh", "-c", 'echo new > "$0"/a', "{}"]


@pytest.fixture
def private_testbed(start_cluster):
    """Has no maintenance process, so only `gc` removes edits."""
    testbed = Testbed(start_cluster(meta=1, maintenance=0))
    with testbed.exit_stack:
        yield testbed


def start_interceptor(testbed):
    return Interceptor(testbed, testbed.cluster.read_config()["meta"]["endpoints"][0])


@contextlib.contextmanager
def hold_requests(interceptor, is_selected):
    """Delays each request for which is_selected(body) is true. Yields a function that waits for the first one."""
    held_event, released_event = threading.Event(), threading.Event()

    def hold_request(body, forward):
        if is_selected(body):
            held_event.set()
            released_event.wait(TIMEOUT_SECONDS)
        return forward()

    def wait_for_request():
        if not held_event.wait(TIMEOUT_SECONDS):
            raise TimeoutError("is_selected was true for no request")

    try:
        with interceptor.use_rule(hold_request):
            yield wait_for_request
    finally:
        released_event.set()


def hold_replacement_marks(interceptor, directory_inode):
    prefix = b"sparsefs/replacement/%016x" % directory_inode
    return hold_requests(interceptor, lambda body: any(key.startswith(prefix) for key in list_written_keys(body)))


def test_collection_of_an_edit_keeps_the_tree_that_a_rollback_has_restored(private_testbed):
    cluster, path = private_testbed.cluster, private_testbed.local / "tree"
    write_tree(path, OLD_FILES)
    directory_inode = path.stat().st_ino
    backup_id = take_backup(cluster)
    for _ in range(2):
        cluster.run("edit", path, *EDIT_COMMAND)
    interceptor = start_interceptor(private_testbed)
    overrides = format_overrides({"meta.endpoints": [interceptor.address]})
    with ThreadPoolExecutor() as pool, hold_replacement_marks(interceptor, directory_inode) as wait_for_update:
        pool.submit(cluster.run_with_config, "gc", *overrides, check=False)
        wait_for_update()
        restore_metadata(cluster, "--from-store", "--id", backup_id, "--overwrite")
    assert read_tree(private_testbed.remote / "tree") == OLD_FILES


def test_edit_fails_if_a_rollback_removes_its_result_before_the_exchange(private_testbed):
    cluster = private_testbed.cluster
    interceptor = start_interceptor(private_testbed)
    private_testbed.use_private_mount({"meta.endpoints": [interceptor.address]})
    path = private_testbed.local / "tree"
    write_tree(path, OLD_FILES)
    backup_id = take_backup(cluster)
    with ThreadPoolExecutor() as pool, hold_replacement_marks(interceptor, path.stat().st_ino) as wait_for_update:
        edit = pool.submit(cluster.run, "edit", path, *EDIT_COMMAND, check=False)
        wait_for_update()
        restore_metadata(cluster, "--from-store", "--id", backup_id, "--overwrite")
    assert (edit.result().returncode, read_tree(private_testbed.remote / "tree")) == (1, OLD_FILES)


def test_recovery_during_the_wait_for_a_crashed_writer_fails_the_edit(private_testbed):
    cluster = private_testbed.cluster
    interceptor = start_interceptor(private_testbed)
    private_testbed.use_private_mount({"meta.endpoints": [interceptor.address]})
    writer_host = private_testbed.add_host()
    (private_testbed.remote / "model").write_bytes(b"old old")
    edit = PausedEdit(private_testbed, private_testbed.local / "model")
    with private_testbed.child_stack:
        write_at(edit.path, 0, b"new")
        reader_prefix = base64.b64encode(b"sparsefs/reader/%016x/" % edit.path.stat().st_ino)
        with edit.get_path_on(private_testbed.local, writer_host).open("r+b", buffering=0) as file:
            os.pwrite(file.fileno(), b"new", 4)
            cluster.kill(writer_host.name)
            get_errno(file.close)
        with hold_requests(interceptor, lambda body: b'"%s"' % reader_prefix in body) as wait_for_request:
            edit.end_command()
            wait_for_request()
            restore_metadata(cluster, "--from-store", "--overwrite")
        assert (edit.wait_for_exit(), (private_testbed.remote / "model").read_bytes()) == (1, b"old old")


def recover_from_lost_etcd(cluster):
    lose_etcd_disks(cluster)
    restore_metadata(cluster, "--from-store")


def test_edit_fails_beside_a_lock_that_its_host_has_not_yet_reclaimed(private_testbed):
    cluster = private_testbed.cluster
    interceptor = start_interceptor(private_testbed)
    holder_host = private_testbed.add_host({"meta.endpoints": [interceptor.address]})
    (private_testbed.local / "model").write_bytes(b"old")
    with (holder_host / "model").open("rb") as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        with interceptor.use_rule(lambda body, forward: None):
            recover_from_lost_etcd(cluster)
            edit = PausedEdit(private_testbed, private_testbed.local / "model")
            edit.end_command()
            # A host that stays unreachable for the whole grace period loses its lock.
            with pytest.raises(subprocess.TimeoutExpired):
                edit.process.wait(2)
        assert edit.wait_for_exit() == 1 and "write lock" in edit.error


def test_holder_of_a_reclaimed_lock_edits_its_file(private_testbed):
    path = private_testbed.local / "model"
    path.write_bytes(b"old")
    with path.open("rb") as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        recover_from_lost_etcd(private_testbed.cluster)

        def is_lock_reclaimed():
            holders = json.loads(private_testbed.cluster.run("holders", path, "--json").stdout)
            return any(host["locks"] for host in holders)

        wait_until(is_lock_reclaimed, "the reclaimed lock")
        with sparsefs.edit(path) as copy:
            copy.write_bytes(b"new")
    assert (private_testbed.remote / "model").read_bytes() == b"new"
