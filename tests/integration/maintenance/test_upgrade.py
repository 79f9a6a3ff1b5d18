"""A rolling upgrade from the previous release. `make test-upgrade` builds that release and runs these tests."""

import fcntl
import json
import os
import random
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

import pytest

from harness.cluster import BINARY, run_sparsefs, wait_until
from harness.sample_data import generate_weights
from support.cold_files import compute_digest
from support.etcd_members import Etcd, decode, encode
from support.live_mounts import IsolatedCluster
from support.locks import lock_description, try_lock
from support.maintenance_support import collect_garbage, replace_file, run_fsck

PREVIOUS_BINARY = Path(os.environ.get("SPARSEFS_PREVIOUS_BINARY", ""))
REFUSAL = "the metadata has format version 4, and this sparsefs supports up to 3"

pytestmark = pytest.mark.skipif(not PREVIOUS_BINARY.is_file(), reason="run `make test-upgrade`")


@pytest.fixture
def old_cluster():
    """Runs the previous release. A node that is restarted afterwards runs the current one."""
    config = {"maintenance.interval": "200ms"}
    with IsolatedCluster(binary=PREVIOUS_BINARY, backend="nodes", config=config) as cluster:
        cluster.restart("maintenance-0", config={"maintenance.keep_revisions": 100_000})
        cluster.binary = BINARY
        yield cluster


def restart_with_old_binary(cluster, *arguments, check=True):
    arguments = ["cluster", "restart", "--dir", cluster.directory, *arguments]
    return run_sparsefs(*arguments, binary=PREVIOUS_BINARY, check=check)


def get_format(cluster):
    return json.loads(cluster.run_with_config("status", "--json", check=False).stdout)["format"]


def get_saved_bytes(cluster, mount):
    return cluster.get_stats(mount).get("compression_saved_bytes", 0)


def read_history_links(cluster):
    """Their permissions are a field of format version 4."""
    key_range = {"key": encode(b"sparsefs/history-link/"), "range_end": encode(b"sparsefs/history-link0")}
    return [decode(key["value"]) for key in Etcd(cluster).call_until_success("meta-0", "kv/range", **key_range)["kvs"]]


def list_revisions(cluster, path):
    directory = path.parent / ".sparsefs/revisions" / path.name
    return [(directory / str(entry["sequence"])).read_bytes() for entry in cluster.get_log(path)]


def commit_until_stopped(path, stop_event):
    """Returns the contents of each acknowledged commit."""
    revisions = []
    while not stop_event.wait(0.1):
        revisions.append(generate_weights(random.Random(), 150_000))
        with path.open("r+b", buffering=0) as file:
            file.write(revisions[-1])
    return revisions


def run_under_load(cluster, mount_indexes, action):
    """Commits to one file from those mounts meanwhile, and returns the acknowledged revisions."""
    stop_event = Event()
    with ThreadPoolExecutor() as pool:
        writers = [pool.submit(commit_until_stopped, cluster.mounts[i] / "model", stop_event) for i in mount_indexes]
        try:
            entry_count = len(cluster.get_log(cluster.mounts[mount_indexes[0]] / "model"))
            action()
            wait_until(lambda: len(cluster.get_log(cluster.mounts[0] / "model")) > entry_count + 10, "ten commits")
        finally:
            stop_event.set()
        return [revision for writer in writers for revision in writer.result()]


def test_rolling_upgrade_loses_nothing_and_raises_the_version_last(old_cluster):
    cluster, (first, second) = old_cluster, old_cluster.mounts
    (first / "model").touch()

    def upgrade_servers():
        for name in ["meta-0", "meta-1", "meta-2", "store-0", "store-1"]:
            cluster.restart(name)

    revisions = run_under_load(cluster, [0, 1], upgrade_servers)
    revisions += run_under_load(cluster, [0, 1], lambda: cluster.restart("mount-0"))
    revisions += run_under_load(cluster, [0, 1], lambda: cluster.restart("maintenance-0"))
    assert get_format(cluster) == {"version": 3, "outdated_processes": ["host mount-1", "store node store-2"]}
    for contents in (b"first", b"second"):
        replace_file(first / "replaced", contents)
    assert list_revisions(cluster, second / "replaced") == [b"second", b"first"]
    assert sorted(list_revisions(cluster, second / "model")) == sorted(revisions)

    revisions += run_under_load(cluster, [0, 1], lambda: cluster.restart("mount-1"))
    assert get_format(cluster) == {"version": 3, "outdated_processes": ["store node store-2"]}
    assert all("took over the mount" in cluster.read_node_log(name) for name in ("mount-0", "mount-1"))
    assert not any(b"permissions" in value for value in read_history_links(cluster))

    def finish_upgrade():
        cluster.restart("store-2")
        wait_until(lambda: get_format(cluster)["version"] == 4, "format version 4")
        for mount in (first, second):
            initial_bytes = get_saved_bytes(cluster, mount)
            wait_until(lambda m=mount, b=initial_bytes: get_saved_bytes(cluster, m) > b, "a compressed chunk")

    revisions += run_under_load(cluster, [0, 1], finish_upgrade)
    replace_file(second / "replaced", b"third")
    assert any(b"permissions" in value for value in read_history_links(cluster))
    assert collect_garbage(cluster)["keep_revisions"] == 100_000
    with cluster.open_cold_mount() as mount:
        assert sorted(list_revisions(cluster, mount / "model")) == sorted(revisions)
        assert list_revisions(cluster, mount / "replaced") == [b"third", b"second", b"first"]
    wait_until(lambda: not run_fsck(cluster), "full redundancy")


def increment_counter(path, count):
    for _ in range(count):
        with path.open("r+b", buffering=0) as file:
            lock_description(file, fcntl.LOCK_EX, 0, 8)
            os.pwrite(file.fileno(), b"%08d" % (int(file.read(8)) + 1), 0)


def can_lock_byte(path, offset):
    with path.open("rb") as file:
        is_granted = try_lock(lock_description, file, fcntl.LOCK_SH, offset, 1)
        lock_description(file, fcntl.LOCK_UN)
    return is_granted


@pytest.mark.parametrize("has_exact_ranges", [False, True])
def test_range_locks_exclude_between_releases_and_across_the_version_change(old_cluster, has_exact_ranges):
    cluster, config = old_cluster, {"mount.exact_lock_ranges": has_exact_ranges}
    first, second = paths = [mount / "counter" for mount in cluster.mounts]
    first.write_bytes(b"%08d" % 0)
    cluster.restart("mount-0", "maintenance-0", config=config)
    for holder_path, other_path in (paths, reversed(paths)):
        with holder_path.open("r+b") as file:
            lock_description(file, fcntl.LOCK_EX, 0, 8)
            assert [can_lock_byte(other_path, offset) for offset in (7, 8)] == [False, has_exact_ranges]
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda path: increment_counter(path, 10), paths * 2))
    assert [int(path.read_bytes()) for path in paths] == [40, 40]

    cluster.restart("mount-1", config=config)
    with first.open("r+b", buffering=0) as file:
        lock_description(file, fcntl.LOCK_EX, 0, 8)
        file.write(b"%08d" % 41)
        cluster.restart("store-0", "store-1", "store-2")
        wait_until(lambda: get_format(cluster)["version"] == 4, "format version 4")
        assert not can_lock_byte(second, 7)
        lock_description(file, fcntl.LOCK_EX, 16, 8)
        assert [can_lock_byte(second, offset) for offset in (7, 16)] == [False, False]
        lock_description(file, fcntl.LOCK_UN)
    with second.open("r+b") as file:
        lock_description(file, fcntl.LOCK_EX, 0, 8)
        assert int(file.read()) == 41
        assert [can_lock_byte(first, offset) for offset in (7, 8)] == [False, has_exact_ranges]


def test_old_processes_refuse_an_upgraded_cluster(old_cluster):
    cluster, (first, second) = old_cluster, old_cluster.mounts
    (first / "model").write_bytes(b"before")
    restart_with_old_binary(cluster, "mount-1", "--set=mount.io_timeout=3s")
    descriptor = os.open(second / "model", os.O_RDWR)
    os.pwrite(descriptor, b"paused", 0)
    cluster.pause("mount-1")
    cluster.restart("store-0", "store-1", "store-2", "mount-0")
    cluster.restart("maintenance-0", config={"maintenance.fence_timeout": "30s"})
    wait_until(lambda: get_format(cluster)["version"] == 4, "the fencing of the paused mount")
    cluster.resume("mount-1")
    with pytest.raises(OSError, match="Input/output error"):
        os.close(descriptor)
    assert REFUSAL in cluster.read_node_log("mount-1")
    assert (first / "model").read_bytes() == b"before"
    contents = generate_weights(random.Random(1), 5 << 20)
    (first / "after").write_bytes(contents)

    for command in ("gc", "fsck"):
        result = run_sparsefs(command, "--config", cluster.config_path, binary=PREVIOUS_BINARY, check=False)
        assert (result.returncode, REFUSAL in result.stderr) == (1, True), result.stderr
    cluster.kill("mount-1", signal.SIGKILL)
    for name in ("mount-0", "store-0", "maintenance-0"):
        log_offset = len(cluster.read_node_log(name))
        result = restart_with_old_binary(cluster, name, check=False)
        log = cluster.read_node_log(name)[log_offset:]
        assert (result.returncode, REFUSAL in log) == (1, True), log
        # An operator who followed such advice would destroy data of the newer format.
        assert not re.search(r"\b(remove|delete|damaged|corrupt)\b", log), log
    cluster.restart("store-0", "mount-0")
    assert compute_digest((first / "after").read_bytes()) == compute_digest(contents)
    wait_until(lambda: not run_fsck(cluster), "full redundancy")


def test_old_mount_reads_what_a_new_one_stores_while_a_store_node_is_down():
    with IsolatedCluster(binary=PREVIOUS_BINARY, backend="nodes", stores=6, meta=1) as cluster:
        cluster.binary = BINARY
        cluster.restart("mount-0")
        cluster.kill("store-0")
        contents = generate_weights(random.Random(2), 9 << 20)
        (cluster.mounts[0] / "model").write_bytes(contents)
        cluster.kill("store-1")
        assert compute_digest((cluster.mounts[1] / "model").read_bytes()) == compute_digest(contents)


def test_file_that_is_open_across_the_upgrade_keeps_its_conflict_policy(old_cluster):
    cluster, (first, second) = old_cluster, old_cluster.mounts
    (second / "run").mkdir()
    run_sparsefs("policy", "set", second / "run", "conflict=refuse", binary=PREVIOUS_BINARY)
    (second / "run/latest").write_bytes(b"base")
    with (first / "run/latest").open("r+b", buffering=0) as file:
        cluster.restart("mount-0")
        (second / "run/temporary").write_bytes(b"successor")
        (second / "run/temporary").replace(second / "run/latest")
        file.write(b"hung")
        with pytest.raises(OSError, match="Stale file handle"):
            file.close()
    wait_until(lambda: b"hung" in list_revisions(cluster, first / "run/latest"), "the draft", timeout=60)
    assert (second / "run/latest").read_bytes() == b"successor"


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_file_that_is_open_across_the_upgrade_commits_to_a_replacement_with_another_owner(old_cluster):
    first, second = old_cluster.mounts
    for name in ("model", "temporary"):
        (second / name).write_bytes(b"base")
    os.chown(second / "temporary", 1001, 1001)
    with (first / "model").open("r+b", buffering=0) as file:
        old_cluster.restart("mount-0")
        (second / "temporary").replace(second / "model")
        file.write(b"edit")
    assert (second / "model").read_bytes() == b"edit"


def test_first_save_that_was_closed_before_the_version_change_is_published(old_cluster):
    cluster, root = old_cluster, old_cluster.mounts[0]
    cluster.run("policy", "set", root, "commit=fsync")
    cluster.restart(*(node["name"] for node in cluster.list_nodes() if node["name"] != "mount-1"))
    with (root / "tmp").open("wb", buffering=0) as file:
        inheritor = subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[file.fileno()])
        file.write(b"new")
    with inheritor:
        cluster.restart("mount-1")
        wait_until(lambda: get_format(cluster)["version"] == 4, "format version 4")
        time.sleep(6)  # Until the next heartbeat of the writer's host.
    (root / "tmp").rename(root / "model")
    assert (cluster.mounts[1] / "model").read_bytes() == b"new"


def test_closed_mapping_from_the_previous_release_hides_no_commit(old_cluster):
    path, remote_path = (mount / "model" for mount in old_cluster.mounts)
    remote_path.write_bytes(b"old")
    program = """import ctypes, mmap, sys
with open(sys.argv[1]) as file:
    ctypes.CDLL(None).mmap(None, ctypes.c_size_t(3), mmap.PROT_READ, mmap.MAP_PRIVATE, file.fileno(), ctypes.c_long(0))
print(flush=True)
sys.stdin.read()"""
    with subprocess.Popen([sys.executable, "-c", program, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
        assert job.stdout.readline()
        old_cluster.restart("mount-0")
        remote_path.write_bytes(b"new")
        assert path.read_bytes() == b"new"


def test_end_of_a_mapping_that_keeps_a_lock_of_the_previous_release_commits_later_writes(old_cluster):
    path, remote_path = (mount / "model" for mount in old_cluster.mounts)
    program = """import ctypes, fcntl, mmap, os, sys
libc, size = ctypes.CDLL(None), ctypes.c_size_t(4)
libc.mmap.restype = ctypes.c_void_p
with open(sys.argv[1], "w+b", buffering=0) as file:
    fcntl.flock(file, fcntl.LOCK_EX)
    file.write(b"base")
    address = ctypes.c_void_p(libc.mmap(None, size, mmap.PROT_READ, mmap.MAP_PRIVATE, file.fileno(), None))
print(flush=True)
sys.stdin.readline()
os.write(os.open(sys.argv[1], os.O_RDWR), b"edit")
print(libc.munmap(address, size), flush=True)
sys.stdin.read()"""
    command = [sys.executable, "-c", program, path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as job:
        assert job.stdout.readline()
        old_cluster.restart("mount-0")
        job.stdin.write(b"\n")
        assert job.stdout.readline() == b"0\n"
        with remote_path.open("rb") as next_holder:
            fcntl.flock(next_holder, fcntl.LOCK_EX)
            assert next_holder.read() == b"edit"


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")
def test_mounts_of_files_from_the_previous_release_survive_a_crash(old_cluster, tmp_path):
    root = old_cluster.mounts[0]
    for path in (root / "covered", root / "model", tmp_path / "source", tmp_path / "volume"):
        path.write_text(path.name)
    script = """mount --bind "$1/source" "$0/covered" && mount --bind "$0/model" "$1/volume" && echo && read line &&
        cat "$0/covered" "$1/volume" """
    command = ["unshare", "--mount", "sh", "-c", script, root, tmp_path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as container:
        assert container.stdout.readline()
        old_cluster.restart("mount-0")
        old_cluster.kill("mount-0")
        old_cluster.restart("mount-0")
        assert container.communicate(b"\n")[0] == b"sourcemodel"


@pytest.mark.xfail(strict=True, raises=OSError, reason="journal/bugs/upgrade-forgets-truncating-creation.md")
def test_creation_that_spans_the_upgrade_replaces_another_save_with_conflict_append(old_cluster):
    local_path, remote_path = (mount / "config" for mount in old_cluster.mounts)
    old_cluster.run("policy", "set", local_path.parent, "conflict=append")
    with local_path.open("wb", buffering=0) as file:
        file.write(b"local")
        remote_path.write_bytes(b"remote")
        old_cluster.restart("mount-0")
    assert remote_path.read_bytes() == b"local"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the state of the previous release names no mapper")
def test_late_release_of_a_lock_of_the_previous_release_commits_no_part_of_the_next_edit(old_cluster):
    path, remote_path = (mount / "model" for mount in old_cluster.mounts)
    path.write_bytes(b"base")
    program = """import fcntl, os, socket, sys
sender, receiver = socket.socketpair()
fd = os.open(sys.argv[1], os.O_RDWR)
fcntl.flock(fd, fcntl.LOCK_EX)
os.close(os.dup(fd))
print(flush=True)
sys.stdin.readline()
socket.send_fds(sender, [b"x"], [fd])  # Delays RELEASE.
os.close(fd)
os.write(os.open(sys.argv[1], os.O_WRONLY), b"ed")
receiver.close()
print(flush=True)
sys.stdin.readline()
"""
    with subprocess.Popen([sys.executable, "-c", program, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
        assert job.stdout.readline()
        old_cluster.restart("mount-0")
        os.write(job.stdin.fileno(), b"\n")
        assert job.stdout.readline()
        with remote_path.open("rb") as next_holder:
            fcntl.flock(next_holder, fcntl.LOCK_SH)
            assert next_holder.read() == b"base"
