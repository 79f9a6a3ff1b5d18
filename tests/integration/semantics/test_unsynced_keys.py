"""The key that tells other hosts of uncommitted writes survives a slow etcd and a slow commit, and is never false."""

import base64
import concurrent.futures
import errno
import json
import os
import signal
import threading

import pytest

from harness.cluster import wait_until
from harness.etcd_protocol import is_commit_transaction
from support.file_model import TIMEOUT_SECONDS, BackgroundCall, get_errno, requires_shared_mappings
from support.interceptors import GRPC_PERMISSION_DENIED, use_intercepted_mount
from support.jobs import Job, publish_synced_file, write_unpublished_file
from support.live_mounts import SHORT_TIMEOUT_CONFIG

STALL_SECONDS = 3
OPEN_FILE = "fd = os.open(path, os.O_RDWR)"
STORE_BYTES = "ctypes.memmove(address, b'new', 3)"
STORE_AND_UNMAP = f"{STORE_BYTES}; libc.munmap(ctypes.c_void_p(address), size)"


def list_keys(body, operation_name):
    operations = json.loads(body or b"{}").get("success", [])
    if operations and "request_txn" in operations[0]:
        operations = operations[0]["request_txn"].get("success", [])
    return [base64.b64decode(entry[operation_name]["key"]) for entry in operations if operation_name in entry]


def is_key_put(body):
    return any(b"/unsynced/" in key for key in list_keys(body, "request_put"))


def drop_key_put(body, forward):
    return None if is_key_put(body) else forward()


def make_key_stall_rule(refuses_commits=False):
    """Returns a rule that drops the puts of keys until STALL_SECONDS after the first one."""
    start_lock, ended_event = threading.Lock(), threading.Event()

    def stall_key_put(body, forward):
        if refuses_commits and is_commit_transaction(json.loads(body or b"{}")):
            return 403, json.dumps({"code": GRPC_PERMISSION_DENIED, "message": "injected error"}).encode()
        if not is_key_put(body) or ended_event.is_set():
            return forward()
        if start_lock.acquire(blocking=False):
            threading.Timer(STALL_SECONDS, ended_event.set).start()
        ended_event.wait(TIMEOUT_SECONDS)
        return None

    return stall_key_put


def rename_on_remote_host(testbed):
    return get_errno(os.rename, testbed.remote / "model", testbed.remote / "moved")


def publish_file_with_policy(testbed, *policy):
    testbed.cluster.run("policy", "set", testbed.remote / "", "commit=fsync", *policy)
    return publish_synced_file(testbed)


def map_closed_file(testbed):
    """In another process, because munmap holds the mmap lock that the threads of an interceptor need."""
    return Job(testbed).run_statements(
        f"{OPEN_FILE}; libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p; size = ctypes.c_size_t(3); "
        "address = libc.mmap(None, size, mmap.PROT_WRITE, mmap.MAP_SHARED, fd, ctypes.c_long(0)); "
        "os.close(fd); ctypes.string_at(address, 3)"
    )


def test_failed_close_stores_its_key_after_a_stall_of_etcd(testbed):
    interceptor = use_intercepted_mount(testbed)
    publish_synced_file(testbed)
    job = Job(testbed).run_statements(f"{OPEN_FILE}; os.write(fd, b'new')")
    with interceptor.use_rule(make_key_stall_rule(refuses_commits=True)):
        job.run_statements("os.close(fd)", errno.EIO)
        assert rename_on_remote_host(testbed) == errno.EIO


@requires_shared_mappings
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/slow-etcd-drops-unsynced-key.md")
def test_late_stores_get_their_key_after_a_stall_of_etcd(testbed):
    interceptor = use_intercepted_mount(testbed)
    publish_file_with_policy(testbed)
    with interceptor.use_rule(make_key_stall_rule()):
        map_closed_file(testbed).run_statements(STORE_AND_UNMAP)
        assert rename_on_remote_host(testbed) == errno.EIO


def test_background_commit_stores_its_key_after_a_stall_of_etcd(testbed):
    interceptor = use_intercepted_mount(testbed)
    testbed.publish_file()
    with interceptor.use_rule(make_key_stall_rule()), testbed.stall_store("puts"):
        Job(testbed).run_statements("os.write(os.open(path, os.O_WRONLY | os.O_TRUNC), b'half')").kill_process()
        wait_until(
            lambda: (
                "has_background_commit" in testbed.cluster.run("holders", testbed.remote / "model", "--json").stdout
            ),
            "the key of the background commit",
        )


def start_stalled_unlock(testbed, wait_for_stall):
    """Unlike an fsync, an unlock does not hold the kernel's inode lock, so other processes can write meanwhile."""
    holder = Job(testbed).run_statements(f"{OPEN_FILE}; fcntl.flock(fd, fcntl.LOCK_EX); os.write(fd, os.urandom(3))")
    holder.send_statements("fcntl.flock(fd, fcntl.LOCK_UN)")
    wait_for_stall()
    return holder


def test_slow_commit_does_not_delete_the_key_of_a_later_close(testbed):
    publish_file_with_policy(testbed)
    writer = Job(testbed).run_statements(OPEN_FILE)
    with testbed.stall_store("puts") as wait_for_stall:
        holder = start_stalled_unlock(testbed, wait_for_stall)
        close = BackgroundCall(writer.run_statements, "os.pwrite(fd, b'new', 3); os.close(fd)")
        concurrent.futures.wait([close], STALL_SECONDS)
    close.result()
    assert json.loads(holder.process.stdout.readline()) is None
    assert rename_on_remote_host(testbed) == errno.EIO


@requires_shared_mappings
def test_commit_does_not_delete_the_key_of_later_stores(testbed):
    publish_file_with_policy(testbed)
    mapper = map_closed_file(testbed)
    with testbed.stall_store("puts") as wait_for_stall:
        holder = start_stalled_unlock(testbed, wait_for_stall)
        mapper.run_statements(STORE_AND_UNMAP)
    assert json.loads(holder.process.stdout.readline()) is None
    assert rename_on_remote_host(testbed) == errno.EIO


@requires_shared_mappings
def test_outage_of_etcd_does_not_keep_a_killed_mapper_alive(testbed):
    interceptor = use_intercepted_mount(testbed)
    publish_file_with_policy(testbed)
    job = map_closed_file(testbed).run_statements(STORE_BYTES)
    with interceptor.use_rule(drop_key_put):
        job.kill_process()


@requires_shared_mappings
def test_outage_of_etcd_does_not_keep_a_killed_inheritor_of_a_mapping_alive(testbed):
    """The worker stores to a cached page, so the mount receives no request from it."""
    interceptor = use_intercepted_mount(testbed)
    publish_file_with_policy(testbed)
    job = map_closed_file(testbed)
    with interceptor.use_rule(drop_key_put):
        job.run_statements(f"if (worker_id := os.fork()) == 0: {STORE_BYTES}; os.kill(os.getpid(), {signal.SIGKILL:d})")
        wait_for_worker = "result = os.waitpid(worker_id, 0)[1]"
        BackgroundCall(job.run_statements, wait_for_worker, signal.SIGKILL).result()


def test_moved_append_leaves_no_false_key(testbed):
    """Another process's fsync commits the row while the close of its writer reads the head."""
    interceptor = use_intercepted_mount(testbed)
    base = publish_file_with_policy(testbed, "conflict=append")
    open_log = "fd = os.open(path, os.O_WRONLY | os.O_APPEND)"
    syncer = Job(testbed).run_statements(open_log)
    writer = Job(testbed).run_statements(f"{open_log}; os.write(fd, b'local')")
    Job(testbed, testbed.remote / "model").run_statements(f"{open_log}; os.write(fd, b'remote'); os.fsync(fd)")
    held_event, released_event = threading.Event(), threading.Event()

    def hold_first_inode_read(body, forward):
        if not held_event.is_set() and any(b"/inode/" in key for key in list_keys(body, "request_range")):
            held_event.set()
            released_event.wait(TIMEOUT_SECONDS)
        return forward()

    with interceptor.use_rule(hold_first_inode_read):
        close = BackgroundCall(writer.run_statements, "os.close(fd)")
        assert held_event.wait(TIMEOUT_SECONDS)
        syncer.run_statements("os.fsync(fd)")
        released_event.set()
        close.result()
    assert rename_on_remote_host(testbed) == 0
    testbed.assert_head(base + b"remotelocal", "moved")


@requires_shared_mappings
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a race with the next attempt to store the key")
def test_late_stores_get_their_key_after_an_outage_of_etcd(testbed):
    interceptor = use_intercepted_mount(testbed, SHORT_TIMEOUT_CONFIG)
    publish_file_with_policy(testbed)
    with interceptor.use_rule(drop_key_put):
        map_closed_file(testbed).run_statements(STORE_AND_UNMAP)
    assert rename_on_remote_host(testbed) == errno.EIO


@requires_shared_mappings
@pytest.mark.parametrize("is_killed", [False, True], ids=["late stores", "kill"])
def test_missing_key_is_stored_once_etcd_returns(testbed, is_killed):
    interceptor = use_intercepted_mount(testbed, SHORT_TIMEOUT_CONFIG)
    publish_file_with_policy(testbed)
    with interceptor.use_rule(drop_key_put):
        if is_killed:
            Job(testbed).run_statements("os.write(os.open(path, os.O_WRONLY), b'half')").kill_process()
        else:
            map_closed_file(testbed).run_statements(STORE_AND_UNMAP)
        testbed.local.wait_for_log_message("other hosts do not know")
    testbed.local.wait_for_log_message("other hosts now know")
    assert rename_on_remote_host(testbed) == errno.EIO


def test_tree_restore_survives_a_background_commit_that_has_no_key(testbed):
    base = testbed.publish_file()
    testbed.cluster.run("snapshot", "create", testbed.remote.directory, "good")
    interceptor = use_intercepted_mount(testbed)
    job = Job(testbed).run_statements("os.write(os.open(path, os.O_WRONLY | os.O_TRUNC), b'half')")
    with interceptor.use_rule(lambda body, forward: None):
        job.kill_process()
        testbed.cluster.run("restore", testbed.remote.directory, "good")
    wait_until(lambda: any(entry["size"] == len(b"half") for entry in testbed.get_log()), "the background commit")
    testbed.cluster.run("snapshot", "delete", testbed.remote.directory, "good")
    testbed.assert_head(base)


def refuse_first_change(testbed):
    job = Job(testbed).run_statements("fd = os.open(path, os.O_WRONLY | os.O_CREAT)")
    return job.run_statements("os.ftruncate(fd, 1 << 60)", errno.EFBIG)


@pytest.mark.parametrize("statements", ["os.fsync(fd)", "os.close(fd)", "os.link(path, path + '.link')"])
def test_refused_first_change_leaves_no_key(testbed, statements):
    testbed.cluster.run("policy", "set", testbed.remote / "", "commit=fsync")
    refuse_first_change(testbed).run_statements(statements)
    assert rename_on_remote_host(testbed) == 0


def test_refused_first_change_keeps_the_key_of_an_earlier_save(testbed):
    testbed.cluster.run("policy", "set", testbed.remote / "", "commit=fsync")
    write_unpublished_file(testbed.local / "model", b"unsynced")
    refuse_first_change(testbed).run_statements("os.close(fd)")
    assert rename_on_remote_host(testbed) == errno.EIO


def test_refused_first_change_keeps_the_key_of_a_crashed_save(testbed):
    testbed.cluster.run("policy", "set", testbed.remote / "", "commit=fsync")
    testbed.is_cluster_reusable = False
    job = Job(testbed).run_statements("os.write(os.open(path, os.O_WRONLY | os.O_CREAT), b'unsynced')")
    testbed.cluster.kill("mount-0")
    job.kill_process()
    testbed.cluster.restart("mount-0")
    Job(testbed).run_statements("os.fsync(os.open(path, os.O_RDONLY))", errno.EIO)
    refuse_first_change(testbed).run_statements("os.close(fd)")
    assert rename_on_remote_host(testbed) == errno.EIO


def test_refused_first_changes_around_a_handover_leave_no_key(testbed):
    testbed.cluster.run("policy", "set", testbed.remote / "", "commit=fsync")
    testbed.use_private_mount()
    job = Job(testbed).run_statements("fd = os.open(path, os.O_WRONLY | os.O_CREAT)")
    job.run_statements("os.ftruncate(fd, 1 << 60)", errno.EFBIG)
    testbed.cluster.restart(testbed.local.name)
    job.run_statements("os.ftruncate(fd, 1 << 60)", errno.EFBIG)
    job.run_statements("os.fsync(fd)")
