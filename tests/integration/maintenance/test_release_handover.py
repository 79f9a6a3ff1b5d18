"""A mount of release 0.5.0 hands over to this build, and back unless that is refused."""

import os
import shutil
import time
from pathlib import Path

import pytest

from harness.cluster import BINARY
from support.file_model import ATTRIBUTE_CACHE_SECONDS
from support.live_mounts import IsolatedCluster

RELEASE_BINARY = Path(os.environ.get("SPARSEFS_RELEASE_5_BINARY", ""))

pytestmark = pytest.mark.skipif(not RELEASE_BINARY.is_file(), reason="run `make test-upgrade`")


@pytest.fixture
def cluster():
    with IsolatedCluster(binary=RELEASE_BINARY, backend="nodes", meta=1, maintenance=0) as cluster:
        yield cluster


def hand_over(cluster, binary, **options):
    cluster.binary = binary
    return cluster.run_cluster_command("restart", "mount-0", **options)


def test_descriptors_share_their_file_after_an_upgrade_and_a_downgrade(cluster):
    path = cluster.mounts[0] / "model"
    path.write_bytes(b"...")
    with path.open("r+b", buffering=0) as file:
        for offset, binary in enumerate((BINARY, RELEASE_BINARY)):
            os.pwrite(file.fileno(), b"A", offset)
            hand_over(cluster, binary, check=binary == BINARY)
            assert path.read_bytes() == (b"A" * (offset + 1)).ljust(3, b".")
    assert (cluster.mounts[1] / "model").read_bytes() == b"AA."


def test_directory_of_a_restored_snapshot_keeps_its_path(cluster):
    tree = cluster.mounts[0] / "tree"
    (tree / "inner").mkdir(parents=True)
    cluster.run("snapshot", "create", tree, "step")
    shutil.rmtree(tree)
    cluster.run("restore", tree, "step")
    path = tree / ".sparsefs/snapshots/step/inner"
    descriptor = os.open(path, os.O_PATH)
    try:
        hand_over(cluster, BINARY)
        time.sleep(ATTRIBUTE_CACHE_SECONDS + 1)
        assert os.listdir(path) == []
        assert os.readlink(f"/proc/self/fd/{descriptor}") == str(path)
    finally:
        os.close(descriptor)
