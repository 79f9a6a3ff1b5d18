"""What two stacked mounts must preserve of a single one: locks, the cut of an msync, and the end of a killed mount."""

import errno
import fcntl
import itertools
import os
import signal
import time
from contextlib import contextmanager

import pytest

from harness.cluster import wait_until
from harness.processes import list_child_pids
from support.file_model import (
    MIB,
    BackgroundCall,
    Mapping,
    expect_errno,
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
