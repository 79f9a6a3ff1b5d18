"""A background fold that fails is repeated (journal/bugs/failing-fold-blocks-write.md)."""

import ctypes
import os
import time

from harness.cluster import wait_until
from support.file_model import (
    FALLOC_FL_KEEP_SIZE,
    FALLOC_FL_PUNCH_HOLE,
    KIB,
    MIB,
    copy_range,
    generate_bytes,
    get_errno,
    libc,
)

STRIDE = 4 * KIB


def open_fragmented_file(cluster):
    """Returns a descriptor of a file of 4 million extents. A punched hole makes its next fold rewrite that tree."""
    extent_count, copy_count = 16384, 256
    with (cluster.mounts[1] / "seed").open("w+b", buffering=0) as seed:
        for index in range(extent_count):
            os.pwrite(seed.fileno(), generate_bytes(8), index * STRIDE)
        seed.truncate(extent_count * STRIDE)
        os.fsync(seed.fileno())
        with (cluster.mounts[1] / "model").open("wb") as target:
            for index in range(copy_count):
                copy_range(seed.fileno(), target.fileno(), extent_count * STRIDE, 0, index * extent_count * STRIDE)
    mountpoint = cluster.add_mount({"mount.io_timeout": "5s", "mount.write_memory_size": "1MiB"})
    descriptor = os.open(mountpoint / "model", os.O_RDWR)
    mode = FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE
    assert libc.fallocate(descriptor, mode, ctypes.c_long(STRIDE), ctypes.c_long(STRIDE)) == 0
    return descriptor


def write_ranges(descriptor, range_count):
    for index in range(range_count):
        os.pwrite(descriptor, b"new", index * 750 % (1 << 22) * STRIDE + 100)


def test_close_waits_for_a_slow_fold_that_is_repeated_after_an_outage(start_cluster):
    cluster = start_cluster(stores=1, meta=1, maintenance=0)
    descriptor = open_fragmented_file(cluster)
    cluster.set_faults(bandwidth_mibps=2, latency_ms=20)
    write_ranges(descriptor, 5500)  # Enough to start a background fold, and too few to block a write.
    wait_until(lambda: cluster.get_metric("mount-2", "store_sent_bytes_total") > 10 * MIB, "the fold", timeout=100)
    cluster.set_faults(error_rate=1)
    time.sleep(12)  # Longer than mount.io_timeout, so the fold fails. No call is waiting.
    cluster.set_faults(bandwidth_mibps=2, latency_ms=20)
    time.sleep(2)
    assert get_errno(os.close, descriptor) == 0
