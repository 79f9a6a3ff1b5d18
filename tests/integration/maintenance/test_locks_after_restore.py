"""A running host keeps its locks through a metadata restore."""

import errno
import fcntl
import shutil

from support.file_model import expect_errno


def test_lock_excludes_another_host_after_the_loss_of_etcd(start_cluster):
    cluster = start_cluster(meta=1)
    holder_path, waiter_path = (mountpoint / "lock" for mountpoint in cluster.mounts)
    holder_path.touch()
    with open(holder_path, "rb") as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        cluster.run_with_config("metadata", "backup")
        cluster.kill("meta-0")
        shutil.rmtree(cluster.get_node("meta-0")["data_dir"])
        cluster.restart("meta-0")
        cluster.run_with_config("metadata", "restore", "--from-store")
        with open(waiter_path, "rb") as waiter, expect_errno(errno.EAGAIN):
            fcntl.flock(waiter, fcntl.LOCK_EX | fcntl.LOCK_NB)
