"""An open file of the history view reads the tree that it has pinned."""

import os
import random

from harness.cluster import wait_until
from support.cold_files import MIB, check_range, publish_file
from support.maintenance_support import collect_garbage, commit_deltas, measure_stored_bytes


def test_revision_that_was_looked_up_before_its_compaction_survives_a_collection(start_cluster):
    """An O_PATH descriptor, like a bind mount, leads to the kernel inode with no further lookup."""
    config = {"maintenance.interval": "100ms", "cache.use_peers": False, "mount.io_timeout": "10s"}
    cluster = start_cluster(meta=1, maintenance=0, config=config)
    path = cluster.mounts[0] / "model"
    contents = bytearray(publish_file(path, 4 * MIB))
    commit_deltas(path, contents, random.Random(1), 3000, 1, 64)
    head = cluster.get_log(path)[0]
    path_descriptor = os.open(cluster.mounts[1] / f".sparsefs/revisions/model/{head['sequence']}", os.O_PATH)
    try:
        cluster.add_node("maintenance")
        wait_until(lambda: cluster.get_log(path)[0]["revision"] != head["revision"], "the compaction of the head")
        with open(f"/proc/self/fd/{path_descriptor}", "rb", buffering=0) as revision:

            def collect_replaced_chunks():
                collect_garbage(cluster, "--keep", 1)
                return measure_stored_bytes(cluster) < 1.02 * len(contents)

            wait_until(collect_replaced_chunks, "the replaced chunks to be collected")
            check_range(revision.fileno(), contents, 0, len(contents))
    finally:
        os.close(path_descriptor)
