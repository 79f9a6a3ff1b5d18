"""Mappings, the page cache, and the kernel's locks."""

import ctypes
import itertools
import mmap
import os
import random
import threading
import time

import pytest

from harness.cluster import wait_until
from support.file_model import (
    ATTRIBUTE_CACHE_SECONDS,
    CHUNK_SIZE,
    FILE_SIZE,
    KERNEL_VERSION,
    KIB,
    MIB,
    BackgroundCall,
    Mapping,
    assert_same_bytes,
    generate_bytes,
    repeat_in_background,
    requires_backing_mount,
)

PAGE_SIZE = mmap.PAGESIZE


def wait_for_head(testbed, expected):
    wait_until(lambda: (testbed.cold / "model").read_bytes() == expected, "the commit at release", timeout=60)


def test_mappings_and_every_kind_of_handle_agree(testbed):
    size = 256 * KIB
    file, _ = testbed.open_base_file(size=size)
    direct_file = testbed.open_file(file.path, os.O_RDWR | os.O_DIRECT, file.expected)
    cached_file = testbed.open_file(file.path, os.O_RDWR | os.O_DSYNC, file.expected)
    page = mmap.mmap(-1, PAGE_SIZE)
    generator = random.Random(1)
    with Mapping(file.descriptor, size) as shared, Mapping(cached_file.descriptor, size) as second_shared:
        for index in range(400):
            offset, length = generator.randrange(size - 10_000), generator.randint(1, 10_000)
            page_offset = offset // PAGE_SIZE * PAGE_SIZE
            match generator.choice(["store", "store", "pwrite", "pwrite", "O_DIRECT", "O_DSYNC"]):
                case "store":
                    generator.choice([shared, second_shared]).store_random(file.expected, offset, length)
                case "pwrite":
                    file.write_random(offset, length)
                case "O_DIRECT":
                    page[:] = generate_bytes(PAGE_SIZE)
                    direct_file.write(page_offset, page)
                case "O_DSYNC":
                    cached_file.write_random(offset, length)
            match generator.choice(["load", "pread", "O_DIRECT", "O_DSYNC", "nothing"]):
                case "load":
                    assert_same_bytes(shared.load(), file.expected, f"mapping at step {index}")
                case "pread":
                    file.assert_contents()
                case "O_DIRECT":
                    assert os.preadv(direct_file.descriptor, [page], page_offset) == PAGE_SIZE
                    assert_same_bytes(page[:], file.expected[page_offset : page_offset + PAGE_SIZE])
                case "O_DSYNC":
                    cached_file.assert_contents()
        shared.msync()
        testbed.assert_head(file.expected)


def test_private_mapping_sees_earlier_writes_and_commits_nothing(testbed):
    file, base = testbed.open_base_file()
    for _ in range(2):
        file.write_random()
        with Mapping(file.descriptor, FILE_SIZE, mmap.MAP_PRIVATE) as mapping:
            assert_same_bytes(mapping.load(), file.expected)
            mapping.store(CHUNK_SIZE, b"private")
    file.close()
    testbed.assert_history(base, file.expected)


def test_sendfile_sees_each_write(testbed, tmp_path):
    file, _ = testbed.open_base_file(size=MIB)
    for _ in range(3):
        file.write_random(1000, 100 * KIB)
        with open(tmp_path / "copy", "wb") as copy:
            assert os.sendfile(copy.fileno(), file.descriptor, 0, MIB) == MIB
        assert_same_bytes((tmp_path / "copy").read_bytes(), file.expected)


def test_io_whose_buffer_is_a_mapping_of_the_same_file_completes(testbed):
    file, base = testbed.open_base_file()
    with Mapping(file.descriptor, FILE_SIZE) as mapping:
        buffer = (ctypes.c_char * (2 * MIB)).from_address(mapping.address)
        assert BackgroundCall(os.pwrite, file.descriptor, buffer, 0).result() == 2 * MIB
        assert BackgroundCall(os.pwrite, file.descriptor, buffer, 2 * MIB).result() == 2 * MIB
        assert BackgroundCall(os.preadv, file.descriptor, [buffer], 2 * CHUNK_SIZE).result() == 2 * MIB
        mapping.msync()
    testbed.assert_history(base, base[2 * CHUNK_SIZE :][: 2 * MIB] + base[: 2 * MIB] + base[4 * MIB :])


def test_stores_after_close_are_committed_by_msync_and_by_munmap(testbed):
    file, base = testbed.open_base_file()
    with Mapping(file.descriptor, FILE_SIZE) as mapping:
        file.close()
        mapping.store_random(file.expected, CHUNK_SIZE - 10, 20)
        mapping.msync()
        synced = bytes(file.expected)
        testbed.assert_history(base, synced)
        mapping.store_random(file.expected, FILE_SIZE - 20, 20)
    wait_for_head(testbed, file.expected)
    testbed.assert_history(base, synced, file.expected)


def store_and_exit(connection, path, data):
    descriptor = os.open(path, os.O_RDWR)
    mapping = Mapping(descriptor, FILE_SIZE)
    os.close(descriptor)
    mapping.store(0, data)
    os._exit(0)


@pytest.mark.parametrize("has_reader", [False, True])
def test_stores_of_an_exited_process_are_committed(testbed, has_reader):
    reader, base = testbed.open_base_file(os.O_RDONLY)
    if not has_reader:
        reader.close()
    data = generate_bytes(MIB)
    assert testbed.start_process(store_and_exit, reader.path, data).wait_for_exit() == 0
    wait_for_head(testbed, data + base[MIB:])
    testbed.assert_history(base, data + base[MIB:])


def test_reopen_racing_the_release_of_a_mapping_sees_its_stores(testbed):
    expected = bytearray(testbed.publish_file(size=MIB))
    for index in range(100):
        file = testbed.open_file(testbed.local / "model", expected=expected)
        file.assert_contents()
        with Mapping(file.descriptor, MIB) as mapping:
            file.close()
            mapping.store_random(expected, index * 10 * KIB, 100)
    wait_for_head(testbed, expected)


@pytest.mark.parametrize("method", ["ftruncate", "O_TRUNC"])
def test_truncation_discards_dirty_pages_past_the_end(testbed, method):
    file, _ = testbed.open_base_file(size=MIB)
    with Mapping(file.descriptor, MIB) as mapping:
        mapping.store_random(file.expected, 0, MIB)
        if method == "ftruncate":
            file.truncate(1000)
        else:
            testbed.open_file(file.path, os.O_WRONLY | os.O_TRUNC, file.expected)
        file.truncate(MIB)
        assert_same_bytes(mapping.load(), file.expected)
    file.fsync()
    testbed.assert_head(file.expected)


@pytest.mark.parametrize("remote_change", ["commit", "unlink"])
def test_remote_change_during_a_stalled_page_fault_hangs_nothing(testbed, remote_change):
    file, base = testbed.open_base_file()
    file.assert_range(0, 1)
    with Mapping(file.descriptor, FILE_SIZE) as mapping:
        with testbed.stall_store("gets") as wait_for_stall:
            fault = BackgroundCall(mapping.load, 2 * CHUNK_SIZE, PAGE_SIZE)
            wait_for_stall()
            if remote_change == "commit":
                os.truncate(testbed.remote / "model", 0)
            else:
                (testbed.remote / "model").unlink()
            time.sleep(ATTRIBUTE_CACHE_SECONDS)
            assert BackgroundCall(file.path.stat).result().st_size == FILE_SIZE
            BackgroundCall(os.listdir, testbed.local.directory).result()
        assert_same_bytes(fault.result(), base[2 * CHUNK_SIZE :][:PAGE_SIZE])
        assert_same_bytes(mapping.load(), base)


@requires_backing_mount
def test_32_writes_to_one_file_are_in_the_daemon_at_once(testbed):
    """With staging full, each write that the kernel lets through waits for its reply, and not for the inode lock."""
    testbed.use_private_mount({"mount.staging_size": "8MiB"})
    file, base = testbed.open_base_file(size=41 * MIB)
    with testbed.stall_store("puts"):
        calls = [BackgroundCall(file.write_random, 32 * MIB, 9 * MIB)]
        wait_until(lambda: testbed.local.get_stats()["dirty_bytes"] == 8 * MIB, "staging to fill")
        calls += [BackgroundCall(file.write_random, index * MIB, MIB) for index in range(32)]
        for call in calls:
            call.wait_until_blocked()
    for call in calls:
        call.result()
    file.close()
    testbed.assert_history(base, file.expected)


def test_fsync_blocks_only_the_writers_of_its_own_file(testbed):
    file, base = testbed.open_base_file()
    other_file, _ = testbed.open_base_file(name="other")
    synced = file.write_random()
    with testbed.stall_call("puts", file.fsync):
        blocked_write = BackgroundCall(file.write_random, FILE_SIZE - 100, 100)
        BackgroundCall(file.assert_range, 0, 3 * CHUNK_SIZE).result()
        reader = BackgroundCall(testbed.open_file, file.path, os.O_RDONLY, file.expected).result()
        BackgroundCall(os.pread, reader.descriptor, FILE_SIZE, 0).result()
        if KERNEL_VERSION >= (7, 0):  # Linux 6.12 takes the inode lock in every close.
            BackgroundCall(reader.close).result()
        BackgroundCall(other_file.write_random).result()
        BackgroundCall(other_file.assert_contents).result()
    blocked_write.result()
    testbed.assert_history(base, synced)


def store_counter_until_message(connection, path):
    with Mapping(os.open(path, os.O_RDWR), PAGE_SIZE) as mapping:
        for counter in itertools.count(1):
            mapping.store(0, counter.to_bytes(8))
            if counter % 2000 == 1:
                mapping.msync()
            assert mapping.load(0, 8) == counter.to_bytes(8)
            if counter == 1:
                connection.send("running")
            if connection.poll():
                break
        mapping.msync()
    connection.send(counter)


def test_page_writeback_never_reverts_a_write(testbed):
    file, base = testbed.open_base_file(size=PAGE_SIZE)
    child = testbed.start_process(store_counter_until_message, file.path)
    child.receive_message()
    file.write(2048, bytes(8))
    with Mapping(file.descriptor, PAGE_SIZE) as mapping:
        for counter in range(1, 1000):
            assert file.read(2048, 8) == mapping.load(2048, 8) == (counter - 1).to_bytes(8)
            file.write(2048, counter.to_bytes(8))
    child.connection.send("stop")
    file.expected[:8] = child.receive_message().to_bytes(8)
    file.close()
    testbed.assert_head(file.expected)
    counters = [revision[2048:2056] for revision in testbed.read_history() if revision[2048:2056] != base[2048:2056]]
    assert counters == sorted(counters)


def test_stores_and_writes_to_neighboring_bytes_are_all_kept(testbed):
    """Unlike an fsync, which takes the inode lock, these stores and reads run during the writes."""
    file, _ = testbed.open_base_file(size=4 * PAGE_SIZE)
    completed_writes = threading.Semaphore(0)

    def change_slot(change, read, offset):
        assert read(offset, 8) == file.expected[offset : offset + 8], f"the bytes at {offset} were reverted"
        file.expected[offset : offset + 8] = data = generate_bytes(8)
        change(offset, data)
        if change == file.write:
            completed_writes.release()
        time.sleep(0)  # Yields the GIL.

    with Mapping(file.descriptor, 4 * PAGE_SIZE) as mapping:
        with repeat_in_background(
            lambda: change_slot(mapping.store, mapping.load, 0),
            lambda: change_slot(mapping.store, file.read, 8),
            lambda: change_slot(file.write, mapping.load, 16),
            lambda: change_slot(file.write, file.read, 24),
        ):
            for _ in range(4000):
                if not completed_writes.acquire(timeout=10):
                    break
        mapping.msync()
    testbed.assert_head(file.expected)
