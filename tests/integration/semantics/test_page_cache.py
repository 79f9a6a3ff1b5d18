"""Calls that make the kernel drop or write back pages must lose no store to a mapping."""

import ctypes
import errno
import fcntl
import mmap
import os
import random
import time
from concurrent.futures import wait
from functools import partial

import numpy
import pytest

from harness.cluster import wait_until
from support.file_model import (
    FALLOC_FL_KEEP_SIZE,
    FALLOC_FL_PUNCH_HOLE,
    HAS_BACKING_MOUNT,
    KIB,
    MAPPING_OPEN_FLAGS,
    MIB,
    BackgroundCall,
    Mapping,
    apply_write,
    assert_same_bytes,
    check_libc_result,
    copy_range,
    expect_errno,
    generate_bytes,
    libc,
    repeat_in_background,
)

PAGE_SIZE = mmap.PAGESIZE
FALLOC_FL_ZERO_RANGE = 16
SOURCE_FLAGS = {"O_RDONLY": os.O_RDONLY, "O_RDWR": os.O_RDWR, "O_DIRECT": os.O_RDONLY | os.O_DIRECT}


def create_sparse_file(testbed, size, name="model", flags=os.O_RDWR):
    """Its page faults need no store node."""
    file = testbed.open_file(testbed.local / name, flags | os.O_CREAT)
    file.truncate(size)
    file.fsync()
    return file


def get_buffer(mapping, offset, length):
    return (ctypes.c_char * length).from_address(mapping.address + offset)


def map_privately(file):
    with Mapping(file.descriptor, PAGE_SIZE, mmap.MAP_PRIVATE, mmap.PROT_READ):
        pass


PAGE_DROPPING_CALLS = {
    "mmap": map_privately,
    "ftruncate": lambda file: file.truncate(len(file.expected) + 1),
    "pwrite": lambda file: file.write_random(0, 100),
    "SEEK_HOLE": lambda file: os.lseek(file.descriptor, 0, os.SEEK_HOLE),
}


@pytest.mark.parametrize("source_mode", SOURCE_FLAGS)
@pytest.mark.parametrize("call_name", PAGE_DROPPING_CALLS)
def test_read_into_a_mapping_survives_calls_that_drop_its_pages(testbed, source_mode, call_name):
    length = 256 * KIB
    source, data = testbed.open_base_file(SOURCE_FLAGS[source_mode], "source", length)
    target = create_sparse_file(testbed, MIB)
    with Mapping(target.descriptor, MIB) as mapping:
        with testbed.stall_call("gets", os.preadv, source.descriptor, [get_buffer(mapping, 100, length)], 0):
            BackgroundCall(PAGE_DROPPING_CALLS[call_name], target).result()
        target.expected[100 : 100 + length] = data
        assert_same_bytes(mapping.load(), target.expected[:MIB], "the mapping")
        mapping.msync()
    testbed.assert_head(target.expected)


@pytest.mark.xfail(not HAS_BACKING_MOUNT, strict=True, raises=AssertionError, reason="the kernel drops pinned pages")
@pytest.mark.parametrize("target_flags", [MAPPING_OPEN_FLAGS, os.O_RDWR | os.O_DSYNC], ids=["default", "page cache"])
def test_direct_read_of_another_filesystem_into_a_mapping_survives_a_resize(testbed, target_flags):
    length = 256 * KIB
    data = testbed.publish_file("source", length)
    source = testbed.open_file(testbed.cold / "source", os.O_RDWR)
    create_sparse_file(testbed, length).close()
    target = testbed.open_file(testbed.local / "model", target_flags, bytes(length))
    with mmap.mmap(target.descriptor, length) as mapping:
        with testbed.stall_call("gets", os.preadv, source.descriptor, [mapping], 0):
            BackgroundCall(target.truncate, length + 1).result()
        mapping.flush()
    assert_same_bytes((testbed.remote / "model").read_bytes()[:length], data)


@pytest.mark.parametrize("call_name", ["read", "pread", "readv", "preadv"])
def test_each_read_call_fills_exactly_its_buffers_in_a_mapping(testbed, call_name):
    """The call spans several requests, reaches the end of the source, and has a mapping at a file offset."""
    source, data = testbed.open_base_file(os.O_RDWR, "source", 3 * MIB)
    target = create_sparse_file(testbed, 5 * MIB)
    start, anonymous_buffer = 12345, bytearray(777)
    os.lseek(source.descriptor, start if call_name.startswith("read") else 1, os.SEEK_SET)
    with (
        Mapping(target.descriptor, 4 * MIB, offset=MIB) as mapping,
        repeat_in_background(lambda: map_privately(target)),
    ):
        if call_name.endswith("v"):
            buffers = [get_buffer(mapping, 3 * MIB, 5000), anonymous_buffer, get_buffer(mapping, 99, 3 * MIB - 99)]
            arguments = (start,) if call_name == "preadv" else ()
            count = getattr(os, call_name)(source.descriptor, buffers, *arguments)
            assert anonymous_buffer == data[start + 5000 :][:777]
            pieces = {4 * MIB: data[start:][:5000], MIB + 99: data[start + 5777 :]}
        else:
            arguments = (start,) if call_name == "pread" else ()
            count = getattr(libc, call_name)(source.descriptor, get_buffer(mapping, 99, 3 * MIB), 3 * MIB, *arguments)
            pieces = {MIB + 99: data[start:]}
        assert count == len(data) - start
        for offset, piece in pieces.items():
            target.expected[offset : offset + len(piece)] = piece
        mapping.store_random(bytearray(4 * MIB), 200, 8)
        target.expected[MIB + 200 : MIB + 208] = mapping.load(200, 8)
        mapping.msync()
    testbed.assert_head(target.expected)


def test_read_into_a_private_mapping_changes_no_file(testbed):
    source, data = testbed.open_base_file(os.O_RDWR, "source", 64 * KIB)
    target, base = testbed.open_base_file(size=64 * KIB)
    with Mapping(target.descriptor, 64 * KIB, mmap.MAP_PRIVATE) as mapping:
        os.preadv(source.descriptor, [get_buffer(mapping, 0, 64 * KIB)], 0)
        assert_same_bytes(mapping.load(), data)
    target.close()
    testbed.assert_history(base)


def merge_tensors(connection, directory, worker_index, tensor_count, tensor_size, source_mode):
    """Uses one mapping per tensor."""
    with open(directory / f"shard-{worker_index}", source_mode, buffering=0) as shard:
        with open(os.open(directory / "model", MAPPING_OPEN_FLAGS), "r+b") as model:
            for index in range(worker_index * tensor_count, (worker_index + 1) * tensor_count):
                tensor = numpy.memmap(model, mode="r+", offset=index * tensor_size, shape=tensor_size)
                assert shard.readinto(tensor) == tensor_size
            tensor.flush()


@pytest.mark.parametrize("source_mode", ["rb", "r+b"])
def test_workers_merge_shards_with_readinto_and_numpy_memmap(testbed, source_mode):
    tensor_count, tensor_size = 6, 300_001
    shards = [testbed.publish_file(f"shard-{index}", tensor_count * tensor_size) for index in range(4)]
    create_sparse_file(testbed, len(shards) * tensor_count * tensor_size).close()
    workers = [
        testbed.start_process(merge_tensors, testbed.local.directory, index, tensor_count, tensor_size, source_mode)
        for index in range(len(shards))
    ]
    assert [worker.wait_for_exit() for worker in workers] == [0] * len(workers)
    testbed.assert_head(b"".join(shards))


def test_read_only_shared_mapping_works_and_follows_writes(testbed):
    file, _ = testbed.open_base_file(size=64 * KIB)
    array = numpy.memmap(file.path, mode="r")
    for offset in (0, 5000, 5001):
        assert_same_bytes(array.tobytes(), file.expected)
        file.write_random(offset, 10_000)


@pytest.mark.parametrize("reader_flags", SOURCE_FLAGS.values(), ids=SOURCE_FLAGS)
def test_read_sees_unsynced_stores_to_the_mapping_of_a_synchronous_handle(testbed, reader_flags):
    reader, _ = testbed.open_base_file(reader_flags, size=2 * PAGE_SIZE)
    file = testbed.open_file(reader.path, os.O_RDWR | os.O_DSYNC, reader.expected)
    with Mapping(file.descriptor, 2 * PAGE_SIZE) as mapping:
        for _ in range(2):
            mapping.store_random(file.expected, PAGE_SIZE - 2, 4)
            reader.assert_contents()


def test_cached_reader_follows_every_kind_of_change(testbed):
    file, _ = testbed.open_base_file(size=20 * KIB)
    source, data = testbed.open_base_file(os.O_RDONLY, "source", 20 * KIB)
    reader = testbed.open_file(file.path, os.O_RDONLY, file.expected)
    generator = random.Random(1)
    for _ in range(150):
        offset, length = generator.randrange(len(file.expected) + 5000), generator.randint(1, 9000)
        match generator.choice(["pwrite", "append", "ftruncate", "clone"]):
            case "pwrite":
                file.write_random(offset, length)
            case "append":
                file.write_random(len(file.expected), length)
            case "ftruncate":
                file.truncate(offset)
            case "clone":
                offset -= offset % PAGE_SIZE
                copy_range(source.descriptor, file.descriptor, PAGE_SIZE, 5, offset)
                apply_write(file.expected, offset, data[5:][:PAGE_SIZE])
        reader.assert_contents()


@pytest.mark.parametrize("slot_size", [1000, PAGE_SIZE + 1000])
@pytest.mark.parametrize("call_name", ["copy_file_range", "punch", "zero", "ftruncate", "O_DSYNC", "pread"])
def test_change_of_part_of_a_page_keeps_the_stores_to_its_other_bytes(testbed, call_name, slot_size):
    """The changed slots start or end between two counters that other threads store to, while mmap() drops pages."""
    size = 4 * PAGE_SIZE
    file, _ = testbed.open_base_file(size=size)
    source, data = testbed.open_base_file(os.O_RDWR, "source", size)
    synchronous_file = testbed.open_file(file.path, os.O_RDWR | os.O_DSYNC, file.expected)
    generator = random.Random(2)

    def change_slot(mapping, offset):
        start = generator.randrange(size - slot_size)
        expected = data[start : start + slot_size]
        match call_name:
            case "copy_file_range":
                copy_range(source.descriptor, file.descriptor, slot_size, start, offset)
            case "punch" | "zero":
                mapping.store(offset, expected)
                mode = FALLOC_FL_PUNCH_HOLE if call_name == "punch" else FALLOC_FL_ZERO_RANGE
                check_libc_result(libc.fallocate(file.descriptor, mode | FALLOC_FL_KEEP_SIZE, offset, slot_size))
                expected = bytes(slot_size)
            case "ftruncate":
                mapping.store(offset, expected)
                file.truncate(size - 100 + start % 200)
            case "O_DSYNC":
                synchronous_file.write(offset, expected)
            case "pread":
                os.preadv(source.descriptor, [get_buffer(mapping, offset, slot_size)], start)
        file.expected[offset : offset + slot_size] = expected
        assert_same_bytes(mapping.load(offset, slot_size), expected, "the slot")

    def store_counter(mapping, offset):
        assert mapping.load(offset, 8) == file.expected[offset : offset + 8], f"the store at {offset} was lost"
        mapping.store_random(file.expected, offset, 8)

    with Mapping(file.descriptor, size) as mapping:
        slot_offsets = [100, 2 * PAGE_SIZE]
        counter_offsets = [92, 100 + slot_size, 2 * PAGE_SIZE + slot_size]
        background_calls = [lambda offset=offset: store_counter(mapping, offset) for offset in counter_offsets]
        with repeat_in_background(*background_calls, lambda: map_privately(file)):
            deadline = time.monotonic() + 10  # An emulated guest needs minutes for all rounds.
            for index in range(200):
                change_slot(mapping, slot_offsets[index % 2])
                if index >= 10 and time.monotonic() > deadline:
                    break
        mapping.msync()
    testbed.assert_head(file.expected)


def test_synchronous_write_survives_a_page_that_is_read_again_while_it_waits(testbed):
    testbed.use_private_mount({"mount.staging_size": "8MiB"})
    file, base = testbed.open_base_file(size=MIB)
    synchronous_file = testbed.open_file(file.path, os.O_RDWR | os.O_DSYNC, file.expected)
    other_file = testbed.open_file(testbed.local / "other", os.O_WRONLY | os.O_CREAT)
    with Mapping(file.descriptor, MIB) as mapping:
        mapping.load()
        with testbed.stall_call("puts", other_file.write_random, 0, 9 * MIB):
            wait_until(lambda: testbed.local.get_stats()["dirty_bytes"] == 8 * MIB, "staging to fill")
            write = BackgroundCall(synchronous_file.write_random, 0, MIB).wait_until_blocked()
            map_privately(file)
            assert_same_bytes(mapping.load(), base, "the page that was read again")
        write.result()
        assert_same_bytes(mapping.load(), file.expected, "the mapping")
        mapping.store_random(file.expected, 150, 100)
        mapping.msync()
    testbed.assert_head(file.expected)


def test_unaligned_copy_to_a_write_only_handle_shares_chunks(testbed):
    """This is what `cat shard-* > model` does."""
    shards = [testbed.publish_file(f"shard-{index}", MIB + 1) for index in range(3)]
    target = testbed.open_file(testbed.local / "model", os.O_WRONLY | os.O_CREAT)
    for index, shard in enumerate(shards):
        source = testbed.open_file(testbed.local / f"shard-{index}", os.O_RDONLY)
        copy_range(source.descriptor, target.descriptor, len(shard), 0, index * len(shard))
    testbed.open_file(target.path, os.O_RDWR, b"".join(shards)).assert_range(MIB, 2)
    target.close()
    assert testbed.local.get_counter("store_sent_bytes") < MIB
    testbed.assert_history(b"".join(shards))


def test_no_flush_succeeds_after_a_failed_page_writeback(testbed):
    testbed.use_private_mount({"mount.io_timeout": "2s", "mount.staging_size": "8MiB"})
    size = 12 * MIB
    file = create_sparse_file(testbed, size)
    other_file = testbed.open_file(file.path)
    with Mapping(file.descriptor, size) as mapping:
        with testbed.stall_store("puts"):
            mapping.store(0, generate_bytes(size))  # With little memory, the kernel starts writeback at once.
            with expect_errno(errno.EIO):
                mapping.msync()
        for flush in 2 * (mapping.msync, file.fsync, other_file.fsync, other_file.close_duplicate):
            with expect_errno(errno.EIO):
                flush()
    for handle in (file, other_file):
        with expect_errno(errno.EIO):
            handle.close()
    testbed.assert_head(bytes(size))

    # The lost stores were still in clean pages of the kernel.
    wait_until(lambda: file.path.read_bytes() == bytes(size), "the head on the writer's host")
    file = testbed.open_file(file.path, expected=bytes(size))
    file.write_random(0, 100)
    file.close()
    testbed.assert_head(file.expected)


@pytest.mark.parametrize("call_name", ["pread", "unlock", "rename"])
def test_read_and_unlock_include_stores_whose_writeback_has_begun(testbed, call_name):
    """Full staging holds the writeback. The call has to wait for it, although the kernel's pages are clean."""
    testbed.use_private_mount({"mount.staging_size": "8MiB"})
    file, _ = testbed.open_base_file(size=PAGE_SIZE)
    other_file = testbed.open_file(testbed.local / "other", os.O_WRONLY | os.O_CREAT)
    testbed.publish_file("target", PAGE_SIZE)
    filler = mmap.mmap(-1, 9 * MIB)  # Aligned, so that its requests leave no room in any staging segment.
    filler.write(generate_bytes(9 * MIB))
    with Mapping(file.descriptor, PAGE_SIZE) as mapping:
        if call_name == "unlock":
            fcntl.flock(file.descriptor, fcntl.LOCK_EX)
        mapping.load()
        with testbed.stall_call("puts", other_file.write, 0, filler):
            wait_until(lambda: testbed.local.get_stats()["dirty_bytes"] == 8 * MIB, "staging to fill")
            mapping.store_random(file.expected, 0, PAGE_SIZE)
            file.start_page_writeback()
            wait_until(lambda: testbed.local.get_stats()["background_requests"] > 0, "the writeback")
            unlock = partial(fcntl.flock, file.descriptor, fcntl.LOCK_UN)
            rename = partial(os.rename, file.path, testbed.local / "target")
            call = BackgroundCall({"pread": file.assert_contents, "unlock": unlock, "rename": rename}[call_name])
            assert not wait([call], timeout=1).done, f"the call returned, with exception {call.exception()!r}"
        call.result()
        if call_name != "pread":
            testbed.assert_head(file.expected, "target" if call_name == "rename" else "model")


def list_data_ranges(descriptor):
    ranges, offset = [], 0
    try:
        while True:
            start = os.lseek(descriptor, offset, os.SEEK_DATA)
            offset = os.lseek(descriptor, start, os.SEEK_HOLE)
            ranges.append((start, offset))
    except OSError as error:
        assert error.errno == errno.ENXIO
    return ranges


def test_data_and_holes_start_at_block_boundaries(testbed):
    block = 4 * KIB
    file = create_sparse_file(testbed, 100 * block + 10)
    # The gaps: none, within a block, across a boundary, exactly one block, and up to the last partial block.
    for offset, length in [
        (block + 5, 10),
        (block + 100, 1),
        (2 * block + 7, block - 7),
        (4 * block, 1),
        (100 * block, 1),
    ]:
        file.write_random(offset, length)
    expected = [(block, 3 * block), (4 * block, 5 * block), (100 * block, 100 * block + 10)]
    assert list_data_ranges(file.descriptor) == expected
    assert os.lseek(file.descriptor, block + 50, os.SEEK_DATA) == block + 50
    assert os.lseek(file.descriptor, block + 50, os.SEEK_HOLE) == 3 * block
    assert os.lseek(file.descriptor, 3 * block + 50, os.SEEK_HOLE) == 3 * block + 50
    file.close()
    assert list_data_ranges(testbed.open_file(testbed.remote / "model", os.O_RDONLY).descriptor) == expected


def test_unsynced_store_to_a_mapping_is_not_reported_as_a_hole(testbed):
    file = create_sparse_file(testbed, 64 * MIB)
    with Mapping(file.descriptor, 64 * MIB) as mapping:
        mapping.store(32 * MIB, b"data")
        ((start, end),) = list_data_ranges(file.descriptor)
        assert 0 < start <= 32 * MIB < end < 64 * MIB
