"""Watches at their limits, and after their directory or etcd is gone."""

import errno
import os
import subprocess
import sys

import pytest

import sparsefs
from harness.cluster import wait_until
from support.backups import lose_etcd_disks, restore_metadata
from support.edits import PACKAGE_DIRECTORY, write_at
from support.file_model import TIMEOUT_SECONDS, BackgroundCall, expect_errno
from support.users import requires_root


def start_watch(path, since=None):
    return sparsefs.watch(path, since, timeout=TIMEOUT_SECONDS)


def get_head(path):
    return sparsefs.log(path)[0].sequence


def save_by_rename(path, contents):
    path.with_suffix(".tmp").write_bytes(contents)
    path.with_suffix(".tmp").rename(path)
    return get_head(path)


def test_rename_that_a_recovery_undoes_is_not_reported(start_cluster):
    cluster = start_cluster(stores=1, meta=1, maintenance=0)
    cluster.skip_test_if_store_nodes_are_absent()
    path, remote_path = cluster.mounts[0] / "model", cluster.mounts[1] / "model"
    remote_path.write_bytes(b"first")
    remote_path.with_name("next").write_bytes(b"undone")
    with start_watch(path) as watch:
        cluster.kill("store-0")
        BackgroundCall(os.rename, remote_path.with_name("next"), remote_path)
        wait_until(lambda: "next" not in os.listdir(path.parent), "the rename to reach etcd")
        commit = BackgroundCall(next, watch)
        with pytest.raises(TimeoutError):
            commit.result(2)
        cluster.kill("mount-1")
        lose_etcd_disks(cluster)
        cluster.restart("store-0")
        restore_metadata(cluster, "--from-store")
        wait_until(lambda: "next" in os.listdir(path.parent), "the recovery to reach the mount")
        write_at(path, 0, b"F")
        assert commit.result().sequence == get_head(path)


def test_revision_path_does_not_depend_on_the_working_directory_or_a_symlink(testbed, monkeypatch):
    testbed.publish_file(size=1)
    (testbed.local / "latest").symlink_to("model")
    monkeypatch.chdir(testbed.local.directory)
    with start_watch("latest") as watch:
        os.unlink("latest")
        monkeypatch.chdir("/")
        write_at(testbed.remote / "model", 0, b"x")
        assert next(watch).revision_path.read_bytes() == b"x"


def test_tree_with_long_paths_is_refused(testbed):
    """The paths of 1,500 nested directories have 288 MB."""
    testbed.use_private_mount()
    name = "d" * 255
    descriptor = os.open(testbed.local.directory, os.O_RDONLY)
    for _ in range(1500):
        os.mkdir(name, dir_fd=descriptor)
        parent, descriptor = descriptor, os.open(name, os.O_RDONLY, dir_fd=descriptor)
        os.close(parent)
    os.close(descriptor)
    testbed.is_cluster_reusable = False
    with expect_errno(errno.EFBIG):
        start_watch(testbed.local / name)


@requires_root
@pytest.mark.parametrize("client", ["command", "package"])
def test_watch_of_a_volume_fails_once_an_edit_has_replaced_it(testbed, tmp_path, client):
    (testbed.remote / "model").mkdir()
    (testbed.remote / "model/weights").write_bytes(b"1")
    source = "import sys, sparsefs; watch = sparsefs.watch(sys.argv[1]); print('watching', flush=True); next(watch)"
    command = [testbed.cluster.binary, "watch"] if client == "command" else [sys.executable, "-B", "-c", source]
    script = 'mount --bind "$1" "$2" && volume=$2 && shift 2 && exec "$@" "$volume"'
    with subprocess.Popen(
        ["unshare", "--mount", "sh", "-c", script, "sh", testbed.local / "model", tmp_path, *command],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        env={**os.environ, "PYTHONPATH": str(PACKAGE_DIRECTORY)},
    ) as watcher:
        try:
            assert watcher.stdout.readline().startswith("watching")
            with sparsefs.edit(testbed.remote / "model") as copy:
                (copy / "weights").write_bytes(b"2")
            assert "replaced by an edit" in watcher.communicate(timeout=TIMEOUT_SECONDS)[0]
        finally:
            watcher.kill()


@pytest.mark.parametrize("has_target", [False, True])
@pytest.mark.parametrize("is_resumed", [False, True])
def test_moved_file_brings_no_revisions_of_its_former_path(testbed, has_target, is_resumed):
    for name in ("candidates", "served"):
        (testbed.remote / name).mkdir()
    candidate, served = testbed.remote / "candidates/model", testbed.remote / "served/model"
    since = save_by_rename(served if has_target else served.with_name("other"), b"served")
    with start_watch(testbed.local / "served") as live_watch:
        for contents in (b"rejected 1", b"rejected 2", b"accepted"):
            accepted = save_by_rename(candidate, contents)
        candidate.rename(served)
        later = save_by_rename(served, b"later")
        with start_watch(testbed.local / "served", since) if is_resumed else live_watch as watch:
            sequences = [next(watch).sequence]
            while sequences[-1] != later:
                sequences.append(next(watch).sequence)
    # The first file has got its name after its commit, and so after the cursor.
    assert [sequence for sequence in sequences if sequence != since] == [accepted, later]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/directory-watch-repeats-after-recovery.md")
def test_directory_watch_continues_at_its_cursor_after_a_recovery(start_cluster):
    cluster = start_cluster(stores=1, meta=1, mounts=1, maintenance=0)
    directory = cluster.mounts[0] / "run"
    directory.mkdir()
    for name in ("idle", "model"):
        (directory / name).write_bytes(b"first")
    since = get_head(directory / "model")
    sequences = []
    for contents in (b"F", b"S"):
        write_at(directory / "model", 0, contents)
        sequences.append(get_head(directory / "model"))
    lose_etcd_disks(cluster)
    restore_metadata(cluster, "--from-store")
    with start_watch(directory, since) as watch:
        assert [next(watch).sequence for _ in sequences] == sequences
