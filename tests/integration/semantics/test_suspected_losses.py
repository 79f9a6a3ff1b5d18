"""Sequences that were suspected of losing data (journal/data-leads.md)."""

import errno
import os

import pytest

from harness.processes import wait_until
from support.file_model import (
    MIB,
    BackgroundCall,
    Mapping,
    assert_same_bytes,
    expect_errno,
    repeat_in_background,
    requires_shared_mappings,
)
from support.jobs import Job, apply_delta, publish_synced_file


def test_direct_and_synchronous_appends_beside_stat_keep_every_row(testbed):
    path = testbed.local / "log"
    rows = []

    def append_row(descriptor, row):
        os.write(descriptor, row + b"\n")
        rows.append(row)

    direct, synchronous = (os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND | flag) for flag in (0, os.O_DSYNC))
    with repeat_in_background(path.stat), repeat_in_background(lambda: append_row(direct, b"d" * 99)):
        for _ in range(200):
            append_row(synchronous, b"s" * 149)
    os.close(direct)
    os.close(synchronous)
    assert_same_bytes(b"\n".join(sorted((testbed.cold / "log").read_bytes().split())), b"\n".join(sorted(rows)))


def test_read_only_truncation_beside_a_scan_leaves_no_old_page(testbed):
    for index in range(10):
        (testbed.remote / str(index)).write_bytes(b"x" * 64 * MIB)
        path = testbed.local / str(index)
        with path.open("rb", buffering=0) as reader:
            for _ in range(16 + index):
                reader.read(MIB)
            os.close(os.open(path, os.O_RDONLY | os.O_TRUNC))
            assert os.pread(reader.fileno(), 1, 40 * MIB) == b""
            os.truncate(path, 64 * MIB)
            assert_same_bytes(os.pread(reader.fileno(), 64 * MIB, 0), bytes(64 * MIB))
        path.unlink()


def test_failed_truncation_by_path_leaves_readers_with_what_is_committed(testbed):
    testbed.use_private_mount({"mount.io_timeout": "3s"})
    testbed.publish_file()
    path = testbed.local / "model"
    writer = Job(testbed).run_statements("fd = os.open(path, os.O_RDWR)")
    with path.open("rb", buffering=0) as reader:
        with testbed.stall_store("puts"):
            writer.run_statements("os.pwrite(fd, b'edit', 0)")
            os.pread(reader.fileno(), 4096, MIB)
            with expect_errno(errno.EIO):
                os.truncate(path, 8192)
        writer.run_statements(f"os.pwrite(fd, b'tail', {(testbed.remote / 'model').stat().st_size}); os.fsync(fd)")
        expected = (testbed.cold / "model").read_bytes()[MIB : MIB + 4096]
        wait_until(lambda: os.pread(reader.fileno(), 4096, MIB) == expected, "the invalidation", timeout=10)


@pytest.mark.parametrize("is_holder_killed", [True, False])
def test_update_after_a_killed_writer_under_a_lock_file_is_committed(testbed, is_holder_killed):
    base = publish_synced_file(testbed)
    take_lock = "lock = open(path + '.lock', 'a'); fcntl.flock(lock, fcntl.LOCK_EX)"
    holder, waiter = Job(testbed).run_statements(take_lock), Job(testbed)
    writer = holder if is_holder_killed else Job(testbed)
    waiter.run_statements("pass").send_statements(take_lock)
    writer.run_statements("os.pwrite(os.open(path, os.O_RDWR), b'half', 100)").kill_process()
    if not is_holder_killed:
        holder.exit_process()
    waiter.process.stdout.readline()
    waiter.run_statements("os.pwrite(os.open(path, os.O_RDWR), b'whole', 0)").exit_process()
    testbed.assert_head(apply_delta(base, b"whole"))
    Job(testbed).run_statements("os.fsync(os.open(path, os.O_RDONLY))", errno.EIO)  # For the killed writer.


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the exit gets the EIO of the earlier discard")
def test_update_after_a_killed_writer_without_a_lock_is_committed(testbed):
    base = publish_synced_file(testbed)
    updater = Job(testbed).run_statements("pass")
    Job(testbed).run_statements("os.pwrite(os.open(path, os.O_RDWR), b'half', 100)").kill_process()
    updater.run_statements("os.pwrite(os.open(path, os.O_RDWR), b'whole', 0)").exit_process()
    testbed.assert_head(apply_delta(base, b"whole"))


@requires_shared_mappings
def test_read_into_a_mapping_reaches_its_own_revision_with_open_visibility(testbed):
    testbed.cluster.run("policy", "set", testbed.local.directory, "visibility=open")
    shard = testbed.publish_file("shard", MIB)
    testbed.publish_file()
    map_file = "mapping = mmap.mmap(os.open(path, os.O_RDWR), 0); first_page = mapping[:4096]"
    older_job = Job(testbed).run_statements(map_file)
    newer = testbed.publish_file()
    Job(testbed).run_statements(map_file).run_statements(
        f"os.preadv(os.open({str(testbed.local / 'shard')!r}, os.O_RDWR), [mapping], 0); mapping.flush()"
    )
    testbed.assert_head(apply_delta(newer, shard))
    older_job.run_statements("result = mapping[:4096] == first_page", True)


@requires_shared_mappings
def test_writeback_ends_beside_overwrites_that_fill_the_staging_area(testbed):
    testbed.use_private_mount({"mount.staging_size": "8MiB"})
    file, _ = testbed.open_base_file(size=32 * MIB)

    def store_and_overwrite():
        with Mapping(file.descriptor, 32 * MIB) as mapping:
            for _ in range(3):
                mapping.store_random(file.expected, 0, 32 * MIB)
                for offset in range(100, 30 * MIB, 2 * MIB):
                    file.write_random(offset, MIB)
            mapping.msync()

    BackgroundCall(store_and_overwrite).result(200)
    testbed.assert_head(file.expected)


@requires_shared_mappings
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="writeback does not name the mapping of a store")
def test_mapped_save_through_proc_succeeds_beside_a_revoked_descriptor_that_was_never_mapped(testbed):
    base = publish_synced_file(testbed)
    reader = testbed.open_file(testbed.local / "model", os.O_RDONLY)
    holder = Job(testbed).run_statements("fd = os.open(path, os.O_RDWR)")
    holder.run_statements("if os.fork() == 0: os.write(fd, b'half'); os.kill(os.getpid(), signal.SIGKILL)\nos.wait()")
    assert_same_bytes(reader.path.read_bytes(), base)
    job = Job(testbed, f"/proc/{os.getpid()}/fd/{reader.descriptor}")
    job.run_statements("mapping = mmap.mmap(os.open(path, os.O_RDWR), 0); mapping[:4] = b'next'; mapping.flush()")
    testbed.assert_head(apply_delta(base, b"next"))


@requires_shared_mappings
def test_store_of_a_revoked_descriptor_that_has_read_no_page_does_not_enter_a_save_through_proc(testbed):
    base = publish_synced_file(testbed)
    reader = testbed.open_file(testbed.local / "model", os.O_RDONLY)
    holder = Job(testbed).run_statements("fd = os.open(path, os.O_RDWR)")
    holder.run_statements("if os.fork() == 0: os.write(fd, b'half'); os.kill(os.getpid(), signal.SIGKILL)\nos.wait()")
    assert_same_bytes(reader.path.read_bytes(), base)
    holder.run_statements("mapping = mmap.mmap(fd, 4096)")
    job = Job(testbed, f"/proc/{os.getpid()}/fd/{reader.descriptor}")
    job.run_statements("mapping = mmap.mmap(os.open(path, os.O_RDWR), 0); mapping[:4] = b'next'")
    holder.run_statements("mapping[8:14] = b'orphan'")
    job.run_statements("mapping.flush()", errno.EIO)
    testbed.assert_head(base)


@pytest.mark.parametrize("lost_length", [100, 8192])
def test_synchronous_append_after_a_discard_leaves_no_cached_row_at_its_old_offset(testbed, lost_length):
    log = testbed.open_file(testbed.local / "model", os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DSYNC)
    reader = testbed.open_file(log.path, os.O_RDONLY)
    worker = Job(testbed).run_statements(f"os.write(os.open(path, os.O_WRONLY | os.O_APPEND), b'w' * {lost_length})")
    (testbed.remote / "model").write_bytes(b"remote")
    worker.kill_process()
    wait_until(lambda: not testbed.get_log()[-1]["was_head"], "the worker's draft")
    with expect_errno(errno.EIO):  # Its FSYNC reports the discard.
        os.write(log.descriptor, b"a" * 8192)
    os.write(log.descriptor, b"b" * 8192)
    expected = b"a" * 8192 + b"b" * 8192
    testbed.assert_head(expected)
    assert_same_bytes(reader.read(0, MIB), expected)
