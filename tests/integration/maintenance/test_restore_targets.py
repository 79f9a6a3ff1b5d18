"""`restore` from a snapshot changes only what it was asked to, and removes data only with --delete."""

import contextlib
import os

import pytest

from harness.processes import run_command
from support.maintenance_support import replace_file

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
    source = directory / ".sparsefs/snapshots/best/step-1"
    result = shared_cluster.run("restore", directory / "step-1", source, check=False)
    assert (result.returncode, (directory / "step-2/model").read_bytes()) == (1, b"step 2")
    shared_cluster.run("restore", f"{directory}/step-1/", source)
    assert (directory / "step-2/model").read_bytes() == b"step 1"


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
