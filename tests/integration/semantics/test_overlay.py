"""Holes, dirty ranges and staging state of one open file."""

import errno
import os

import pytest

from harness.cluster import wait_until
from support.file_model import (
    CHUNK_SIZE,
    FILE_SIZE,
    KIB,
    MIB,
    BackgroundCall,
    assert_same_bytes,
    expect_errno,
    generate_bytes,
)


@pytest.mark.parametrize("has_first_write", [True, False])
def test_unfetched_ranges_keep_the_base_after_a_commit(testbed, has_first_write):
    file, base = testbed.open_base_file()
    revisions = [base, file.write_random()] if has_first_write else [base]
    file.fsync()
    file.assert_range(3 * CHUNK_SIZE, MIB)
    assert testbed.local.get_fetched_bytes() >= MIB
    revisions.append(file.write_random(2 * CHUNK_SIZE + 7, 5000))
    file.fsync()
    file.close()
    testbed.open_file(file.path, os.O_RDONLY, file.expected).assert_contents()
    testbed.assert_history(*revisions)


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_RDWR], ids=["read-only", "read-write"])
def test_second_handle_reads_and_commits_the_writes_of_the_first(testbed, flags):
    file, base = testbed.open_base_file()
    file.write_random()
    second_file = testbed.open_file(file.path, flags, file.expected)
    second_file.assert_contents()
    second_file.fsync()
    testbed.assert_history(base, file.expected)


@pytest.mark.parametrize("is_cached", [False, True])
def test_rapid_reopens_lose_no_write(testbed, is_cached):
    size = CHUNK_SIZE + MIB
    revisions = [testbed.publish_file(size=size)]
    if is_cached:
        assert_same_bytes((testbed.local / "model").read_bytes(), revisions[0])
    for index in range(30):
        file = testbed.open_file(testbed.local / "model", expected=revisions[-1])
        revisions.append(file.write_random(index * (size // 30), 3000))
        file.close()
    testbed.assert_history(*revisions)


def test_late_fill_does_not_overwrite_a_write(testbed):
    file, base = testbed.open_base_file()
    file.assert_range(FILE_SIZE - 1, 1)  # Loads the tree, so that the stalled request is for file data.
    with testbed.stall_call("gets", file.read, CHUNK_SIZE, MIB):
        file.write_random(CHUNK_SIZE + 1000, 100 * KIB)
    file.assert_contents()
    file.fsync()
    testbed.assert_history(base, file.expected)


def test_late_read_ahead_does_not_overwrite_a_write(testbed):
    file, base = testbed.open_base_file(size=64 * MIB)
    file.assert_range(64 * MIB - 1, 1)

    def read_sequentially():
        for offset in range(0, 64 * MIB, MIB):
            file.read(offset, MIB)

    with testbed.inject_faults(latency_ms=300):
        reader = BackgroundCall(read_sequentially)
        for round_index in range(1, 5):
            wait_until(lambda: reader.done() or testbed.local.get_counter("cache_read_ahead_bytes") > 0, "read-ahead")
            for offset in range(0, 64 * MIB, MIB):
                file.write(offset + round_index * 100 * KIB, generate_bytes(1000))
        reader.result()
    assert testbed.local.get_counter("cache_read_ahead_bytes") > 0
    file.assert_contents()
    file.fsync()
    testbed.assert_history(base, file.expected)


def test_writes_at_chunk_edges_are_exact(testbed):
    file, base = testbed.open_base_file()
    block = generate_bytes(64 * KIB)
    revisions = [base]
    for writes in [
        [(CHUNK_SIZE - 1, b"\0")],
        [(CHUNK_SIZE, b"\0")],
        [(CHUNK_SIZE + 1, b"\0")],
        [(2 * CHUNK_SIZE + 10, block[:100]), (2 * CHUNK_SIZE + 111, block[100:200])],
        [(CHUNK_SIZE - 5, bytes(CHUNK_SIZE + 10))],
        [(0, block * (3 * CHUNK_SIZE // len(block)))],
        [(CHUNK_SIZE + 77, block[:999]), (FILE_SIZE, block)],
    ]:
        for offset, data in writes:
            file.write(offset, data)
        file.fsync()
        revisions.append(bytes(file.expected))
    file.assert_contents()
    testbed.assert_history(*revisions)


def test_staged_writes_of_a_killed_mount_never_return(testbed):
    testbed.use_private_mount()
    file, base = testbed.open_base_file()
    file.assert_contents()
    file.write_random(0, 2 * CHUNK_SIZE)
    testbed.cluster.kill(testbed.local.name)
    shorter = testbed.publish_file(size=CHUNK_SIZE + 99)
    testbed.cluster.restart(testbed.local.name)
    file = testbed.open_file(file.path, expected=shorter)
    file.write_random(1000, 1000)
    with expect_errno(errno.EIO):  # It reports the writes that the crash has lost.
        file.fsync()
    file.fsync()
    file.assert_contents()
    testbed.assert_history(base, shorter, file.expected)


def test_eviction_keeps_dirty_data_and_the_cache_budget(testbed):
    testbed.use_private_mount({"cache.size": "32MiB", "cache.memory_size": "16MiB", "mount.staging_size": "8MiB"})
    file, base = testbed.open_base_file(size=128 * MIB)
    file.write_random()
    for _ in range(2):
        file.assert_contents()
    assert testbed.local.get_fetched_bytes() > 1.5 * len(base), "nothing was evicted"
    with os.scandir(f"/proc/{testbed.local.get_pid()}/fd") as links:
        local_files = [link for link in links if link.is_file()]
    local_files = [link for link in local_files if os.readlink(link).startswith(str(testbed.local.data_directory))]
    assert 0 < sum(link.stat().st_blocks * 512 for link in local_files) <= (32 + 8 + 1) * MIB
    file.fsync()
    testbed.assert_history(base, file.expected)


def test_second_mount_on_the_same_data_directory_is_refused(testbed):
    testbed.is_cluster_reusable = False  # The refused node stays in the cluster's list.
    file, base = testbed.open_base_file()
    file.write_random()
    with pytest.raises(RuntimeError, match="in use"):
        testbed.add_host({"mount.data_directory": testbed.local.data_directory})
    file.fsync()
    testbed.assert_history(base, file.expected)
