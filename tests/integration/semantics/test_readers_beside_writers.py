"""The readers and mappings of a file that this host edits in place."""

import mmap
import os

import pytest

from harness.cluster import wait_until
from support import raw_calls
from support.file_model import KIB, MIB, BackgroundCall, Mapping, assert_same_bytes, requires_backing_mount
from support.live_mounts import call_in_process

pytestmark = requires_backing_mount

CONFIG = {"mount.staging_size": "8MiB"}
READ_LENGTH = 256 * KIB


def create_edited_file(testbed, size=2 * MIB):
    """Returns the contents of a closed file that the local host has edited, and has not read."""
    testbed.use_private_mount(CONFIG)
    file, _ = testbed.open_base_file(size=size)
    file.write_random(size - 100, 100)
    file.close()
    return file.expected


@pytest.mark.parametrize("mapping_flags", [mmap.MAP_PRIVATE, mmap.MAP_SHARED], ids=["private", "shared"])
@pytest.mark.parametrize(
    "flags", [os.O_RDONLY, os.O_RDONLY | os.O_DIRECT, os.O_RDWR], ids=["cached", "direct", "O_RDWR"]
)
def test_writes_stay_parallel_beside_a_reader_and_a_mapping(testbed, flags, mapping_flags):
    """With staging full, each write that the kernel lets through waits for its reply, and not for the inode lock."""
    expected = create_edited_file(testbed, 13 * MIB)
    reader = testbed.open_file(testbed.local / "model", flags, expected)
    writer = testbed.open_file(reader.path, os.O_RDWR, expected)
    with Mapping(reader.descriptor, len(expected), mapping_flags, mmap.PROT_READ) as mapping:
        assert_same_bytes(mapping.load(), expected)
        with testbed.stall_store("puts"):
            calls = [BackgroundCall(writer.write_random, 4 * MIB, 9 * MIB)]
            wait_until(lambda: testbed.local.get_stats()["dirty_bytes"] == 8 * MIB, "staging to fill")
            calls += [BackgroundCall(writer.write_random, index * MIB, MIB).wait_until_blocked() for index in range(4)]
        for call in calls:
            call.result()
        assert_same_bytes(mapping.load(), expected)
    reader.assert_contents()
    writer.close()
    testbed.assert_head(expected)


def test_reader_of_an_edited_file_sees_unsynced_stores(testbed):
    expected = create_edited_file(testbed)
    reader = testbed.open_file(testbed.local / "model", os.O_RDONLY, expected)
    writer = testbed.open_file(reader.path, os.O_RDWR, expected)
    with Mapping(writer.descriptor, MIB) as mapping:
        for _ in range(2):
            mapping.store_random(expected, 4094, 4)
            reader.assert_contents()


@pytest.mark.parametrize("target_host", ["local", "remote"])
def test_read_from_an_edited_file_into_a_mapping_survives_a_drop_of_its_pages(testbed, target_host):
    expected = create_edited_file(testbed)[:READ_LENGTH]
    source = testbed.open_file(testbed.local / "model", os.O_RDONLY)
    target = testbed.open_file(getattr(testbed, target_host) / "target", os.O_RDWR | os.O_CREAT)
    target.truncate(READ_LENGTH)
    target.fsync()
    with mmap.mmap(target.descriptor, READ_LENGTH) as mapping:
        with testbed.stall_call("gets", os.preadv, source.descriptor, [mapping], 0):
            BackgroundCall(target.truncate, READ_LENGTH + 1).result()
        mapping.flush()
    testbed.assert_head(expected + b"\0", "target")


def read_with_ring_into_mapping(connection, directory, creates_ring_first):
    """Sends the result of a read from a descriptor that precedes the mapping, and then from a new descriptor."""
    ring = raw_calls.Ring() if creates_ring_first else None
    descriptor = os.open(directory / "model", os.O_RDONLY)
    ring = ring or raw_calls.Ring()
    mapping = mmap.mmap(os.open(directory / "target", os.O_RDWR), READ_LENGTH)
    for count in (1, 2):
        ring.add_operation(raw_calls.OPERATION_READ, descriptor, mapping, READ_LENGTH)
        ring.submit_operations(count)
        descriptor = os.open(directory / "model", os.O_RDONLY)
    mapping.flush()
    connection.send(ring.list_results())


@pytest.mark.parametrize("creates_ring_first", [True, False])
def test_asynchronous_read_into_a_mapping_succeeds(testbed, creates_ring_first):
    if not call_in_process(raw_calls.has_io_uring):
        pytest.skip("the kernel refuses io_uring")
    expected = create_edited_file(testbed)[:READ_LENGTH]
    testbed.publish_file("target", READ_LENGTH)
    child = testbed.start_process(read_with_ring_into_mapping, testbed.local.directory, creates_ring_first)
    assert child.receive_message() == [READ_LENGTH, READ_LENGTH]
    testbed.assert_head(expected, "target")


def read_directly_with_ring_into_mapping(connection, directory):
    ring = raw_calls.Ring()
    source = os.open(directory / "model", os.O_RDONLY | os.O_DIRECT)
    mapping = mmap.mmap(os.open(directory / "target", os.O_RDWR), READ_LENGTH)
    ring.add_operation(raw_calls.OPERATION_READ, source, mapping, READ_LENGTH)
    ring.submit_operations(1)
    mapping.flush()
    connection.send(ring.list_results())


def test_asynchronous_direct_read_into_a_mapping_survives_a_resize(testbed):
    if not call_in_process(raw_calls.has_io_uring):
        pytest.skip("the kernel refuses io_uring")
    expected = testbed.publish_file(size=READ_LENGTH)
    target = testbed.open_file(testbed.local / "target", os.O_WRONLY | os.O_CREAT)
    target.truncate(READ_LENGTH)
    target.fsync()
    testbed.open_file(testbed.local / "model", os.O_RDONLY | os.O_DIRECT)  # Fetches the tree before the stall.
    with testbed.stall_store("gets") as wait_for_stall:
        child = testbed.start_process(read_directly_with_ring_into_mapping, testbed.local.directory)
        wait_for_stall()
        BackgroundCall(target.truncate, READ_LENGTH + 1).result()
    assert child.receive_message() == [READ_LENGTH]
    target.fsync()
    testbed.assert_head(expected + b"\0", "target")
