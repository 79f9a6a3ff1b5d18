"""What two stacked mounts must preserve of a single one: locks, the cut of an msync, and the end of a killed mount."""

import errno
import fcntl
import itertools
import mmap
import os
import signal
import time
from contextlib import contextmanager

import pytest

from harness.cluster import wait_until
from harness.processes import list_child_pids
from support.file_model import (
    HAS_BACKING_MOUNT,
    KIB,
    MIB,
    BackgroundCall,
    Mapping,
    expect_errno,
    generate_bytes,
    repeat_in_background,
    requires_backing_mount,
    requires_shared_mappings,
)
from support.jobs import Job

BLOCK_SIZE = 4 * MIB
WRITER_COUNT = 3


def try_lock(path):
    with path.open("rb") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
    return True


@requires_shared_mappings
def test_flock_lasts_until_its_mapping_ends(testbed):
    file, _ = testbed.open_base_file(size=MIB)
    fcntl.flock(file.descriptor, fcntl.LOCK_EX)
    with Mapping(file.descriptor, MIB) as mapping:
        file.close()
        mapping.store_random(file.expected, 0, 100)
        time.sleep(0.5)  # RELEASE is asynchronous.
        assert not try_lock(file.path)
        assert not try_lock(testbed.remote / "model")
    wait_until(lambda: try_lock(testbed.remote / "model"), "the end of the lock")
    testbed.assert_head(file.expected)


@pytest.mark.parametrize("competitor", ["none", "fsync", "O_DSYNC", "truncation"])
def test_msync_commits_only_whole_writes(testbed, competitor):
    """Each competitor holds the outer inode's lock while it needs the backing file."""
    size = (WRITER_COUNT + 1) * BLOCK_SIZE
    file = testbed.open_file(testbed.local / "model", os.O_RDWR | os.O_CREAT)
    file.truncate(size)
    synchronous_file = testbed.open_file(file.path, os.O_WRONLY | os.O_DSYNC)
    cold_path = testbed.cold / "model"  # Starts that mount before the load.
    values = itertools.count()

    def write_block(index):
        os.pwrite(file.descriptor, bytes([next(values) % 256]) * BLOCK_SIZE, index * BLOCK_SIZE)

    competitors = {
        "none": lambda: time.sleep(0.1),
        "fsync": file.fsync,
        "O_DSYNC": lambda: os.pwrite(synchronous_file.descriptor, b"synchronous", 100),
        "truncation": lambda: os.ftruncate(file.descriptor, size + next(values) % 5000),
    }
    writers = [lambda index=index: write_block(index) for index in range(1, WRITER_COUNT + 1)]
    with Mapping(file.descriptor, MIB) as mapping, repeat_in_background(*writers, competitors[competitor]):
        for marker in range(1, 7):
            mapping.store(0, bytes([marker]))
            BackgroundCall(mapping.msync).result()
            head = cold_path.read_bytes()
            assert head[0] == marker
            for offset in range(BLOCK_SIZE, size, BLOCK_SIZE):
                assert head.count(head[offset], offset, offset + BLOCK_SIZE) == BLOCK_SIZE


def read_with_sendfile(descriptor, offset, length):
    reader, writer = os.pipe()
    try:
        return os.read(reader, os.sendfile(writer, descriptor, offset, length))
    finally:
        os.close(reader)
        os.close(writer)


@requires_shared_mappings
def test_sendfile_from_a_writable_descriptor_has_every_earlier_store(testbed):
    """The threads share pages, so their page reads of the two inodes overlap."""
    slot_size = 3 * KIB
    file, _ = testbed.open_base_file(size=64 * KIB)

    def store_and_send(offset):
        for _ in range(200):
            mapping.store_random(file.expected, offset, slot_size)
            assert read_with_sendfile(file.descriptor, offset, slot_size) == file.expected[offset : offset + slot_size]

    with Mapping(file.descriptor, 64 * KIB) as mapping:
        store_and_send(0)
        for call in [BackgroundCall(store_and_send, index * slot_size) for index in range(4)]:
            call.result()
        mapping.msync()
    testbed.assert_head(file.expected)


@requires_shared_mappings
def test_madvise_remove_punches_a_hole(testbed):
    file, _ = testbed.open_base_file(size=4 * MIB)
    modification_time = os.fstat(file.descriptor).st_mtime_ns
    read_with_sendfile(file.descriptor, MIB, 100)
    with mmap.mmap(file.descriptor, 0) as mapping:
        mapping.madvise(mmap.MADV_REMOVE, MIB, 2 * MIB)
        file.expected[MIB : 3 * MIB] = bytes(2 * MIB)
        assert read_with_sendfile(file.descriptor, MIB, 100) == bytes(100)
        assert os.fstat(file.descriptor).st_mtime_ns > modification_time
        assert mapping[:] == file.expected
    file.close()
    testbed.assert_head(file.expected)


def test_read_reaches_the_size_that_stat_gave_beside_synchronous_appends(testbed):
    writer = testbed.open_file(testbed.local / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DSYNC)
    reader = testbed.open_file(writer.path, os.O_RDONLY)

    def read_last_byte():
        size = os.fstat(reader.descriptor).st_size
        assert len(os.pread(reader.descriptor, 1, size - 1)) == 1

    os.write(writer.descriptor, b"first")
    with repeat_in_background(read_last_byte, read_last_byte):
        for _ in range(150):
            os.write(writer.descriptor, generate_bytes(100))


@pytest.mark.xfail(HAS_BACKING_MOUNT, strict=True, reason="journal/bugs/cleared-append-flag-still-appends.md")
def test_synchronous_descriptor_stops_appending_when_its_flag_is_cleared(testbed):
    (testbed.local / "model").write_bytes(b"0123")
    file = testbed.open_file(testbed.local / "model", os.O_WRONLY | os.O_APPEND | os.O_DSYNC)
    fcntl.fcntl(file.descriptor, fcntl.F_SETFL, 0)
    os.pwrite(file.descriptor, b"ab", 0)
    testbed.assert_head(b"ab23")


@contextmanager
def stop_helper(host):
    (helper_pid,) = list_child_pids(host.get_pid())
    os.kill(helper_pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(helper_pid, signal.SIGCONT)


@requires_backing_mount
def test_synchronous_write_that_overtakes_the_barrier_of_an_msync_does_not_deadlock(testbed):
    testbed.use_private_mount()
    file, _ = testbed.open_base_file(size=2 * MIB)
    synchronous_file = testbed.open_file(file.path, os.O_WRONLY | os.O_DSYNC, file.expected)
    with Mapping(file.descriptor, MIB) as mapping:
        mapping.store_random(file.expected, 0, 100)
        file.write_random(MIB, 100)
        with expect_errno(errno.EOPNOTSUPP):
            os.getxattr(file.path, "security.capability")
        with stop_helper(testbed.local):
            sync = BackgroundCall(mapping.msync).wait_until_blocked()
            write = BackgroundCall(synchronous_file.write_random, MIB + 1000, 100)
            time.sleep(0.5)  # The write has the outer inode's lock, and waits for the msync.
        sync.result()
        write.result()
    testbed.assert_head(file.expected)


@requires_shared_mappings
@pytest.mark.skipif("SPARSEFS_TEST_GUEST" not in os.environ, reason="a failure leaves processes that cannot be killed")
@pytest.mark.parametrize("attempt", range(3))
def test_kill_of_a_mount_that_invalidates_dirty_pages_releases_every_caller(testbed, attempt):
    testbed.use_private_mount()
    testbed.publish_file(size=MIB)
    jobs = [Job(testbed).run_statements("fd = os.open(path, os.O_RDWR)") for _ in range(4)]
    jobs[0].run_statements("mapping = mmap.mmap(fd, 0); mapping[0] = 1").send_statements("while True: mapping[0] = 1")
    loops = ["os.pwrite(fd, b'write', 100)", f"os.ftruncate(fd, {MIB} + time.time_ns() % 999)", "os.pread(fd, 9, 0)"]
    for job, statement in zip(jobs[1:], loops, strict=True):
        job.send_statements(f"while True: {statement}")
    time.sleep(1)
    testbed.cluster.kill(testbed.local.name)
    for job in jobs:
        job.process.kill()
        job.process.wait(60)
    testbed.cluster.restart(testbed.local.name)
    assert len((testbed.local / "model").read_bytes()) >= MIB


@pytest.mark.parametrize(
    ("config", "message"),
    [
        ({"mount.parallel_writes": False}, "mount.parallel_writes has no effect"),
        ({"mount.passthrough": False}, "will serialize the writes to each file: mount.passthrough is false"),
    ],
)
def test_mount_reports_its_write_setting_once(testbed, config, message):
    testbed.use_private_mount(config)
    (testbed.local / "model").write_bytes(b"contents")
    testbed.assert_head(b"contents")
    # Earlier mounts with this name have written to the same log.
    *_, start_log, later_log = testbed.cluster.read_node_log(testbed.local.name).split("mount is ready")
    assert (start_log.count(message), later_log.count(message)) == (1, 0)
