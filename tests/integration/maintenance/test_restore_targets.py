"""`restore` from a snapshot changes only what it was asked to, and removes data only with --delete."""

import contextlib
import errno
import json
import os
import shutil
import stat
import subprocess
import sys

import pytest

from harness.processes import run_command, wait_until
from support.file_model import BackgroundCall, expect_errno
from support.jobs import Job
from support.maintenance_support import collect_garbage, replace_file

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root for a bind mount")


@pytest.fixture
def directory(shared_directories):
    return shared_directories[0]


@contextlib.contextmanager
def bind_mount(source, target):
    run_command("mount", "--bind", source, target)
    try:
        yield
    finally:
        run_command("umount", target)


@pytest.mark.parametrize("restores_tree", [True, False], ids=["tree", "entry"])
def test_symlink_replaces_a_regular_file_only_with_delete(shared_cluster, directory, restores_tree):
    (directory / "base").write_bytes(b"base model")
    (directory / "model").symlink_to("base")
    shared_cluster.run("snapshot", "create", directory, "start")
    replace_file(directory / "model", b"trained")
    entry_arguments = [directory / "model", directory / ".sparsefs/snapshots/start/model"]
    arguments = [directory, "start"] if restores_tree else entry_arguments
    result = shared_cluster.run("restore", *arguments, check=False)
    assert (result.returncode, "--delete" in result.stderr) == (1, True)
    assert (directory / "model").read_bytes() == b"trained"
    shared_cluster.run("restore", *arguments, "--delete")
    assert os.readlink(directory / "model") == "base"


def create_step(directory, step):
    (directory / f"step-{step}").mkdir()
    (directory / f"step-{step}/model").write_bytes(b"step %d" % step)


def test_restore_of_a_symlink_leaves_its_target(shared_cluster, directory):
    create_step(directory, 1)
    (directory / "latest").symlink_to("step-1")
    shared_cluster.run("snapshot", "create", directory, "best")
    create_step(directory, 2)
    (directory / "latest").unlink()
    (directory / "latest").symlink_to("step-2")
    shared_cluster.run("restore", directory / "latest", directory / ".sparsefs/snapshots/best/latest", "--delete")
    assert (directory / "step-2/model").read_bytes() == b"step 2"
    assert os.readlink(directory / "latest") == "step-1"


def test_subdirectory_is_not_restored_through_the_symlink_that_replaced_it(shared_cluster, directory):
    create_step(directory, 1)
    shared_cluster.run("snapshot", "create", directory, "best")
    create_step(directory, 2)
    (directory / "step-1").rename(directory / "archive")
    (directory / "step-1").symlink_to("step-2")
    for name in ("step-1", "step-1/", "step-1/model"):
        arguments = [f"{directory}/{name}", f"{directory}/.sparsefs/snapshots/best/{name}"]
        result = shared_cluster.run("restore", *arguments, check=False)
        assert (result.returncode, (directory / "step-2/model").read_bytes()) == (1, b"step 2")


def test_unchanged_symlink_is_followed_with_a_slash_or_under_another_name(shared_cluster, directory):
    create_step(directory, 1)
    (directory / "latest").symlink_to("step-1")
    shared_cluster.run("snapshot", "create", directory, "best")
    (directory / "step-1/model").write_bytes(b"damaged")
    shared_cluster.run("restore", f"{directory}/latest/", f"{directory}/.sparsefs/snapshots/best/latest/")
    shared_cluster.run("restore", directory / "copy", directory / ".sparsefs/snapshots/best/latest")
    assert [(directory / name / "model").read_bytes() for name in ("step-1", "copy")] == [b"step 1"] * 2
    assert not (directory / "copy").is_symlink()


@needs_root
def test_owner_deletes_an_extra_directory_without_its_search_bit(shared_cluster, directory):
    shared_cluster.run("snapshot", "create", directory, "empty")
    create_step(directory, 1)
    (directory / "step-1").chmod(0o644)
    without_override = ["setpriv", "--bounding-set=-dac_override,-dac_read_search", shared_cluster.binary]
    run_command(*without_override, "restore", directory, "empty", "--delete")
    assert os.listdir(directory) == []


def test_own_snapshot_is_restored_through_a_symlink(shared_cluster, directory, tmp_path):
    link = tmp_path / "run"
    link.symlink_to(directory)
    (directory / "model").write_bytes(b"best")
    shared_cluster.run("snapshot", "create", link, "best")
    (tmp_path / "best").symlink_to(directory / ".sparsefs/snapshots/best")
    for source in ("best", directory / ".sparsefs/snapshots/best", tmp_path / "best"):
        (directory / "model").write_bytes(b"worse")
        shared_cluster.run("restore", link, source)
        assert (directory / "model").read_bytes() == b"best"


@needs_root
@pytest.mark.parametrize("is_on_sparsefs", [False, True], ids=["other filesystem", "same filesystem"])
def test_restore_does_not_enter_a_nested_mount(shared_cluster, directory, tmp_path, is_on_sparsefs):
    run, dataset = directory / "run", (directory if is_on_sparsefs else tmp_path) / "dataset"
    for path in (run / "data", dataset):
        path.mkdir(parents=True)
    (dataset / "samples").write_bytes(b"samples")
    (run / "model").write_bytes(b"best")
    shared_cluster.run("snapshot", "create", run, "start")
    (run / "model").write_bytes(b"worse")
    with bind_mount(dataset, run / "data"):
        shared_cluster.run("restore", run, "start", "--delete")
    assert (os.listdir(dataset), (run / "model").read_bytes()) == (["samples"], b"best")

    (run / "model").write_bytes(b"worse")
    (run / "new/data").mkdir(parents=True)
    with bind_mount(dataset, run / "new/data"):
        result = shared_cluster.run("restore", run, "start", "--delete", check=False)
    assert (result.returncode, "mount point" in result.stderr) == (1, True), result.stderr
    assert (os.listdir(dataset), (run / "model").read_bytes()) == (["samples"], b"worse")

    (run / "data/hidden").write_bytes(b"below the mount point")
    shared_cluster.run("snapshot", "create", run, "later")
    with bind_mount(dataset, run / "data"):
        result = shared_cluster.run("restore", run, "later", check=False)
    assert (result.returncode, os.listdir(dataset)) == (1, ["samples"])


def test_clone_of_a_file_has_its_extended_attributes(shared_cluster, shared_directories):
    directory, remote_directory = shared_directories
    (directory / "model").write_bytes(b"weights")
    os.setxattr(directory / "model", "user.checksum", b"1234")
    (directory / "model").chmod(0o444)
    shared_cluster.run("clone", directory / "model", directory / "copy")
    assert os.listxattr(remote_directory / "copy") == ["user.checksum"]
    assert os.getxattr(remote_directory / "copy", "user.checksum") == b"1234"
    assert (remote_directory / "copy").stat().st_mode == (directory / "model").stat().st_mode


def read_revisions(path):
    return [revision.read_bytes() for revision in (path.parent / ".sparsefs/revisions" / path.name).iterdir()]


def test_restore_of_hard_links_keeps_the_head_of_each_replaced_file(start_cluster):
    cluster = start_cluster(meta=1, mounts=1, maintenance=0)
    directory = cluster.mounts[0] / "run"
    directory.mkdir()
    (directory / "last").write_bytes(b"snapshot")
    os.link(directory / "last", directory / "best")
    cluster.run("snapshot", "create", directory, "start")
    replace_file(directory / "best", b"better")
    for step in range(8):
        replace_file(directory / "last", b"step %d" % step)
    cluster.run("restore", directory, "start")
    collect_garbage(cluster, "--keep", 8)
    assert (directory / "best").read_bytes() == b"snapshot"
    assert {b"better", b"step 7"} <= set(read_revisions(directory / "best"))


def test_restore_of_hard_links_replaces_an_empty_file_and_leaves_an_outer_one(shared_cluster, directory):
    run = directory / "run"
    run.mkdir()
    (run / "a").write_bytes(b"snapshot")
    for name in "bc":
        os.link(run / "a", run / name)
    shared_cluster.run("snapshot", "create", run, "start")
    for name in "bc":
        (run / name).unlink()
    (run / "b").touch()
    (directory / "outer").write_bytes(b"outer")
    os.link(directory / "outer", run / "c")
    shared_cluster.run("restore", run, "start")
    assert [(run / name).read_bytes() for name in "abc"] == [b"snapshot"] * 3
    assert read_revisions(directory / "outer") == [b"outer"]


def test_tree_is_cloned_beside_the_writer_of_a_new_log(shared_cluster, directory):
    (directory / "run").mkdir()
    program = "import os, sys\nlog = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)\nwhile True: os.write(log, b'r')"
    with subprocess.Popen([sys.executable, "-c", program, directory / "run/log"]) as logger:
        try:
            wait_until(lambda: any(path.stat().st_size for path in (directory / "run").iterdir()), "the first row")
            for index in range(5):
                shared_cluster.run("clone", directory / "run", directory / f"copy-{index}")
                assert not (directory / f"copy-{index}/log").read_bytes().strip(b"r")
        finally:
            logger.kill()


def test_restore_splits_only_the_hard_links_that_the_snapshot_lacks(shared_cluster, directory):
    run = directory / "run"
    run.mkdir()
    for name in ("model", "first"):
        (run / name).write_bytes(b"weights")
    shared_cluster.run("clone", run / "first", run / "second")
    os.link(run / "model", directory / "outer")
    shared_cluster.run("snapshot", "create", run, "start")
    (run / "second").unlink()
    os.link(run / "first", run / "second")
    shared_cluster.run("restore", run, "start")
    assert (run / "model").samefile(directory / "outer")
    assert not (run / "first").samefile(run / "second")


def test_recreated_parent_is_private_and_has_the_inherited_policy(shared_cluster, directory):
    run = directory / "run"
    run.mkdir(0o700)
    shared_cluster.run("policy", "set", run, "keep_revisions=100")
    for step in (1, 2):
        create_step(run, step)
        shared_cluster.run("snapshot", "create", run / f"step-{step}", "best")
    shutil.rmtree(run)
    for step in (1, 2):
        shared_cluster.run("restore", run / f"step-{step}", "best")
        policy = json.loads(shared_cluster.run("policy", "show", run / f"step-{step}/model", "--json").stdout)
        assert policy["keep_revisions"] == 100
    assert stat.S_IMODE(run.stat().st_mode) == 0o700


EDITOR_PROGRAM = """
import itertools, os, sys
for generation in itertools.count(1):
    descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
    for index in range(64):
        os.pwrite(descriptor, b"%4096d" % generation, index << 30)
        if generation > 1 and index == 0:
            print(flush=True)
            sys.stdin.readline()
    os.fsync(descriptor)
    os.close(descriptor)
"""


def test_clone_of_a_file_that_this_host_edits_is_one_revision(shared_cluster, shared_directories):
    directory, remote_directory = shared_directories
    command = [sys.executable, "-c", EDITOR_PROGRAM, directory / "model"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as editor:
        try:
            editor.stdout.readline()
            clone = BackgroundCall(shared_cluster.run, "clone", directory / "model", directory / "copy")
            wait_until(lambda: any(path.stat().st_size for path in directory.glob(".clone-*")), "a copied byte")
            editor.stdin.write(b"\n")
            editor.stdin.flush()
            editor.stdout.readline()
            clone.result()
        finally:
            editor.kill()
    with (remote_directory / "copy").open("rb") as file:
        assert len({os.pread(file.fileno(), 4096, index << 30) for index in range(64)}) == 1


def test_restore_outlasts_the_background_commit_of_a_killed_job(testbed):
    base = testbed.publish_file()
    testbed.cluster.run("snapshot", "create", testbed.remote.directory, "good")
    with testbed.stall_store("puts") as wait_for_stall:
        Job(testbed).run_statements("os.write(os.open(path, os.O_WRONLY | os.O_TRUNC), b'half')").kill_process()
        wait_for_stall()
        testbed.cluster.pause(testbed.local.name)  # The restore needs the store.
    try:
        testbed.cluster.run("restore", testbed.remote.directory, "good")
    finally:
        testbed.cluster.resume(testbed.local.name)
    wait_until(
        lambda: any(entry["size"] == len(b"half") for entry in testbed.get_log()), "the end of the background commit"
    )
    testbed.cluster.run("snapshot", "delete", testbed.remote.directory, "good")
    testbed.assert_head(base)


def test_restored_directory_appears_with_its_policy(shared_cluster, directory):
    """A second run keeps the policy of a directory that the first one has created."""
    (directory / "checkpoints").mkdir()
    shared_cluster.run("policy", "set", directory / "checkpoints", "commit=fsync")
    shared_cluster.run("snapshot", "create", directory, "best")
    for _ in range(10):
        (directory / "checkpoints").rmdir()
        with subprocess.Popen([shared_cluster.binary, "restore", directory, "best"]) as restore:
            while restore.poll() is None and not (directory / "checkpoints").exists():
                pass
            restore.kill()
        shared_cluster.run("restore", directory, "best")
        policy = json.loads(shared_cluster.run("policy", "show", directory / "checkpoints", "--json").stdout)
        assert policy["commit"] == "fsync"


def test_directory_of_a_deleted_snapshot_does_not_seem_empty(start_cluster):
    """`restore --delete` and `rsync --delete` would remove the entries of their target."""
    cluster = start_cluster(meta=1, stores=1, mounts=1, maintenance=0)
    directory = cluster.mounts[0]
    (directory / "model").write_bytes(b"weights")
    cluster.run("snapshot", "create", directory, "best")
    descriptor = os.open(directory / ".sparsefs/snapshots/best", os.O_RDONLY)
    try:
        cluster.run("snapshot", "delete", directory, "best")
        cluster.restart("mount-0")  # Empties its cache of snapshots.
        with expect_errno(errno.ESTALE):
            os.listdir(descriptor)
    finally:
        os.close(descriptor)
