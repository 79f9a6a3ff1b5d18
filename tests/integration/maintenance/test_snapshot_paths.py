"""The paths that lead to one snapshot are independent of each other."""

import os
import shutil

from support.file_model import BackgroundCall

STORE_NODES = ["store-0", "store-1", "store-2"]


def test_file_of_a_restored_snapshot_opens_during_a_rename_between_directories(start_cluster):
    cluster = start_cluster(meta=1, mounts=1, maintenance=0, backend="nodes")
    root = cluster.mounts[0]
    for name in ("tree", "source", "target"):
        (root / name).mkdir()
        (root / name / "shard").write_bytes(b"shard")
    cluster.run("snapshot", "create", root / "tree", "step")
    shutil.rmtree(root / "tree")
    cluster.run("restore", root / "tree", "step")  # Reads the snapshot under its detached path.
    path = root / "tree/.sparsefs/snapshots/step/shard"
    for name in STORE_NODES:
        cluster.pause(name)
    try:
        # It waits for the metadata log, with the kernel's lock on renames.
        rename = BackgroundCall(os.rename, root / "source/shard", root / "target/moved").wait_until_blocked()
        BackgroundCall(lambda: os.close(os.open(path, os.O_RDONLY))).result()
        assert not rename.done()
    finally:
        for name in STORE_NODES:
            cluster.resume(name)
    rename.result()
    assert path.read_bytes() == b"shard"


def test_working_directory_in_a_snapshot_survives_a_handover(start_cluster):
    cluster = start_cluster(meta=1, mounts=1, maintenance=0)
    tree = cluster.mounts[0] / "tree"
    (tree / "inner").mkdir(parents=True)
    cluster.run("snapshot", "create", tree, "step")
    shutil.rmtree(tree)
    cluster.run("restore", tree, "step")
    path = tree / ".sparsefs/snapshots/step/inner"
    descriptor = os.open(path, os.O_PATH)
    try:
        cluster.restart("mount-0")
        assert os.listdir(path) == []
        assert os.readlink(f"/proc/self/fd/{descriptor}") == str(path)
    finally:
        os.close(descriptor)
