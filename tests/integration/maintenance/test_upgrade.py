"""A rolling upgrade from the previous release. `make test-upgrade` builds that release and runs these tests."""

import contextlib
import errno
import fcntl
import json
import os
import random
import re
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

import pytest

from harness.cluster import BINARY, run_sparsefs, wait_until
from harness.sample_data import generate_weights
from support.cold_files import compute_digest
from support.file_model import expect_errno
from support.jobs import sync_path
from support.live_mounts import IsolatedCluster
from support.locks import lock_description, try_lock
from support.maintenance_support import collect_garbage, replace_file, run_fsck

PREVIOUS_BINARY = Path(os.environ.get("SPARSEFS_PREVIOUS_BINARY", ""))
REFUSAL = "the metadata has format version 5, and this sparsefs supports up to 4"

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
            path = cluster.mounts[mount_indexes[0]] / "model"
            entry_count = len(cluster.get_log(path))
            action()
            wait_until(lambda: len(cluster.get_log(path)) > entry_count + 10, "ten commits")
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
    revisions += run_under_load(cluster, [1], lambda: cluster.restart("mount-0", is_cold=True))
    revisions += run_under_load(cluster, [0, 1], lambda: cluster.restart("maintenance-0"))
    assert get_format(cluster) == {"version": 4, "outdated_processes": ["host mount-1", "store node store-2"]}
    for contents in (b"first", b"second"):
        replace_file(first / "replaced", contents)
    assert list_revisions(cluster, second / "replaced") == [b"second", b"first"]
    assert sorted(list_revisions(cluster, second / "model")) == sorted(revisions)

    revisions += run_under_load(cluster, [0], lambda: cluster.restart("mount-1", is_cold=True))
    assert get_format(cluster) == {"version": 4, "outdated_processes": ["store node store-2"]}

    def finish_upgrade():
        cluster.restart("store-2")
        wait_until(lambda: get_format(cluster)["version"] == 5, "format version 5")

    revisions += run_under_load(cluster, [0, 1], finish_upgrade)
    replace_file(second / "replaced", b"third")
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


def test_range_locks_exclude_between_releases_and_across_the_version_change(old_cluster):
    cluster = old_cluster
    first, second = paths = [mount / "counter" for mount in cluster.mounts]
    first.write_bytes(b"%08d" % 0)
    cluster.restart("mount-0", "maintenance-0", is_cold=True)
    for holder_path, other_path in (paths, reversed(paths)):
        with holder_path.open("r+b") as file:
            lock_description(file, fcntl.LOCK_EX, 0, 8)
            assert [can_lock_byte(other_path, offset) for offset in (7, 8)] == [False, False]
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda path: increment_counter(path, 10), paths * 2))
    assert [int(path.read_bytes()) for path in paths] == [40, 40]

    cluster.restart("mount-1", is_cold=True)
    with first.open("r+b", buffering=0) as file:
        lock_description(file, fcntl.LOCK_EX, 0, 8)
        file.write(b"%08d" % 41)
        cluster.restart("store-0", "store-1", "store-2")
        wait_until(lambda: get_format(cluster)["version"] == 5, "format version 5")
        assert not can_lock_byte(second, 7)
        lock_description(file, fcntl.LOCK_EX, 16, 8)
        assert [can_lock_byte(second, offset) for offset in (7, 16)] == [False, False]
        lock_description(file, fcntl.LOCK_UN)
    with second.open("r+b") as file:
        lock_description(file, fcntl.LOCK_EX, 0, 8)
        assert int(file.read()) == 41
        assert [can_lock_byte(first, offset) for offset in (7, 8)] == [False, False]


def test_name_decides_lmdb_locks_until_the_policy_can_be_set(old_cluster):
    cluster = old_cluster
    first, second = (mount / "lock.mdb" for mount in cluster.mounts)
    first.touch()

    def can_both_hosts_lock():
        with first.open("r+b") as file:
            lock_description(file, fcntl.LOCK_EX, 0, 1)
            is_granted = can_lock_byte(second, 0)
            lock_description(file, fcntl.LOCK_UN)
        return is_granted

    cluster.restart("mount-0", "maintenance-0", is_cold=True)
    assert can_both_hosts_lock()
    assert "format version 5" in cluster.run("policy", "set", first.parent, "locks=lmdb", check=False).stderr
    cluster.restart("mount-1", is_cold=True)
    cluster.restart("store-0", "store-1", "store-2")
    wait_until(lambda: get_format(cluster)["version"] == 5, "format version 5")
    assert not can_both_hosts_lock()
    cluster.run("policy", "set", first.parent, "locks=lmdb")
    assert can_both_hosts_lock()


def test_old_processes_refuse_an_upgraded_cluster(old_cluster):
    cluster, (first, second) = old_cluster, old_cluster.mounts
    (first / "model").write_bytes(b"before")
    restart_with_old_binary(cluster, "mount-1", "--set=mount.io_timeout=3s")
    descriptor = os.open(second / "model", os.O_RDWR)
    os.pwrite(descriptor, b"paused", 0)
    cluster.pause("mount-1")
    cluster.restart("store-0", "store-1", "store-2", "mount-0", is_cold=True)
    cluster.restart("maintenance-0", config={"maintenance.fence_timeout": "30s"})
    wait_until(lambda: get_format(cluster)["version"] == 5, "the fencing of the paused mount")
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
        result = restart_with_old_binary(cluster, name, "--cold", check=False)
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
        cluster.restart("mount-0", is_cold=True)
        cluster.kill("store-0")
        contents = generate_weights(random.Random(2), 9 << 20)
        (cluster.mounts[0] / "model").write_bytes(contents)
        cluster.kill("store-1")
        assert compute_digest((cluster.mounts[1] / "model").read_bytes()) == compute_digest(contents)


def test_mount_of_the_previous_release_refuses_a_handover_and_goes_on(old_cluster):
    path, remote_path = (mount / "model" for mount in old_cluster.mounts)
    with path.open("wb", buffering=0) as file:
        file.write(b"before")
        result = old_cluster.run_cluster_command("restart", "mount-0", check=False)
        assert result.returncode == 1 and "cold restart" in result.stderr
        file.write(b" and after")
    assert remote_path.read_bytes() == b"before and after"


def test_crashed_mount_of_the_previous_release_is_replaced_and_reports_its_lost_writes(old_cluster):
    path, remote_path = (mount / "model" for mount in old_cluster.mounts)
    path.write_bytes(b"base")
    descriptor = os.open(path, os.O_WRONLY)
    os.write(descriptor, b"lost")
    old_cluster.kill("mount-0")
    with contextlib.suppress(OSError):
        os.close(descriptor)
    old_cluster.restart("mount-0")
    with expect_errno(errno.EIO):
        sync_path(path)
    assert path.read_bytes() == remote_path.read_bytes() == b"base"
