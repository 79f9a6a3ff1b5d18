"""A save in a full bucket waits for a slow collection, and then succeeds or gives ENOSPC."""

import errno
import os
import threading

import pytest

from harness.s3_proxy import format_error_document
from support.file_model import KIB, MIB, TIMEOUT_SECONDS, get_errno

pytestmark = pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="a race of timeouts: journal/bugs/slow-collection-hides-enospc.md"
)


def save_beside_slow_collection(cluster, proxy, size, collection_seconds):
    """Returns the errno of a delta. Only a chunk of about 64 KiB fits until the collection's deletion is answered."""
    cluster.add_node("maintenance")
    path = cluster.mounts[0] / "model"
    with path.open("wb", buffering=0) as file:
        for offset in range(0, 8 * MIB, 16 * KIB):
            os.pwrite(file.fileno(), os.urandom(2 * KIB), offset)
    (cluster.mounts[0] / "garbage").write_bytes(os.urandom(2 * MIB))
    (cluster.mounts[0] / "garbage").unlink()
    cluster.restart("mount-0", is_cold=True)  # Releases the pins.
    may_delete, is_freed = threading.Event(), threading.Event()

    def refuse_puts(request):
        if request.method == "DELETE" or "delete" in request.target:
            may_delete.wait(collection_seconds)
            is_freed.set()
        elif request.method == "PUT" and not is_freed.is_set() and not 64 * KIB <= len(request.body) < 72 * KIB:
            return 507, format_error_document("XMinioStorageFull")
        return None

    descriptor = os.open(path, os.O_WRONLY)
    proxy.intercept = refuse_puts
    try:
        os.pwrite(descriptor, os.urandom(size), 100)
        return get_errno(os.close, descriptor)
    finally:
        may_delete.set()


def test_collection_that_outlasts_the_timeout_gives_enospc(start_s3_cluster, proxy):
    cluster = start_s3_cluster(mounts=1, config={"maintenance.collection_interval": "1h", "mount.io_timeout": "12s"})
    assert save_beside_slow_collection(cluster, proxy, MIB, TIMEOUT_SECONDS) == errno.ENOSPC


def test_save_whose_tree_does_not_fit_waits_for_the_collection(start_s3_cluster, proxy):
    cluster = start_s3_cluster(mounts=1, config={"maintenance.collection_interval": "1h"})
    assert save_beside_slow_collection(cluster, proxy, 64 * KIB, 8) == 0
