"""Writers that wait for staging space, with parallel and with serialized writes."""

import pytest

from harness.cluster import wait_until
from support.file_model import HAS_BACKING_MOUNT, KIB, MIB, BackgroundCall

WRITER_COUNT = 48
BLOCKED_BUFFER_COUNT = 32
WRITE_SIZE = 100 * KIB


@pytest.mark.parametrize("is_parallel", [True, False], ids=["parallel", "serialized"])
def test_blocked_writes_beyond_the_memory_limit_wait_on_disk(testbed, is_parallel):
    """A serialized write waits in the kernel, so the mount holds none of its bytes."""
    if is_parallel and not HAS_BACKING_MOUNT:
        pytest.skip("parallel writes need FUSE passthrough")
    testbed.use_private_mount({"mount.staging_size": "8MiB", "mount.passthrough": is_parallel})
    file, _ = testbed.open_base_file(size=16 * MIB)
    with testbed.stall_store("puts"):
        calls = [BackgroundCall(file.write_random, 6 * MIB, 10 * MIB)]
        wait_until(lambda: testbed.local.get_stats()["dirty_bytes"] == 8 * MIB, "staging to fill")
        for index in range(WRITER_COUNT):
            calls.append(BackgroundCall(file.write_random, index * WRITE_SIZE, WRITE_SIZE))
        expected_bytes = (len(calls) - BLOCKED_BUFFER_COUNT) * WRITE_SIZE if is_parallel else 0
        wait_until(lambda: testbed.local.get_counter("overflow_bytes") >= expected_bytes, "the writes to block")
    for call in calls:
        call.result()
    assert (testbed.local.get_counter("overflow_bytes") > 0) == is_parallel
    file.close()
    testbed.assert_head(file.expected)
