"""A watch that continues from before a rename over its file."""

import os

import pytest

import sparsefs
from support.backups import lose_etcd_disks, restore_metadata
from support.edits import write_at
from support.file_model import TIMEOUT_SECONDS


@pytest.mark.xfail(strict=False, reason="a recovery makes the rename look later than every commit")
def test_watch_reports_the_commits_between_a_replacement_and_a_recovery(start_cluster):
    cluster = start_cluster(stores=1, meta=1, mounts=1, maintenance=0)
    path = cluster.mounts[0] / "model"
    path.write_bytes(b"1")
    since = sparsefs.log(path)[0].sequence
    path.with_name("next").write_bytes(b"22")
    os.rename(path.with_name("next"), path)
    write_at(path, 0, b"333")
    lose_etcd_disks(cluster)
    restore_metadata(cluster, "--from-store")
    with sparsefs.watch(path, since, timeout=TIMEOUT_SECONDS) as watch:
        commit = next(watch)
    assert commit.size == 2 or commit.needs_full_read
