"""Every completed store to a shared mapping reaches the next read, flush and archive."""

import ctypes
import errno
import io
import mmap
import os
import signal
import subprocess
import sys
import tarfile
import time
from pathlib import Path

import pytest

from harness.cluster import REPOSITORY, wait_until
from support.file_model import (
    KIB,
    MAPPING_OPEN_FLAGS,
    MIB,
    BackgroundCall,
    Mapping,
    assert_same_bytes,
    check_libc_result,
    generate_bytes,
    get_errno,
    libc,
    requires_shared_mappings,
    run_concurrently,
)
from support.jobs import Job, apply_delta, publish_synced_file, sync_path
from support.live_mounts import call_in_process
from support.scheduling import requires_full_preemption

FALLOC_FL_ZERO_RANGE = 16
RACE_SECONDS = int(os.environ.get("SPARSEFS_TEST_RACE_SECONDS", 10))
COMPILER = REPOSITORY / ".env/bin/x86_64-conda-linux-gnu-gcc"


@pytest.fixture(scope="module")
def race_program(tmp_path_factory):
    program = tmp_path_factory.mktemp("race") / "write_fault_race"
    source = Path(__file__).parents[1] / "support/write_fault_race.c"
    call_in_process(subprocess.run, [COMPILER, "-O2", "-pthread", source, "-o", program], check=True)
    return program


@pytest.mark.parametrize("mode", ["free", pytest.param("preempted", marks=requires_full_preemption)])
@pytest.mark.parametrize("call_name", ["pread", "msync", "close", "unlock"])
def test_store_during_the_write_fault_of_another_thread_is_not_missed(testbed, race_program, call_name, mode):
    """Only a guest with preempt=full reaches the state reliably: `make test-write-faults`."""
    arguments = [testbed.local / "model", testbed.remote / "model", str(RACE_SECONDS), call_name, mode]
    result = call_in_process(subprocess.run, [race_program, *arguments], capture_output=True, text=True, check=True)
    check_count, failure_count = map(int, result.stdout.split())
    print(f"{failure_count} of {check_count} checks failed")
    assert check_count > 0
    assert failure_count == 0


def test_fsync_of_a_mapped_file_ends_beside_a_rename_in_the_root_directory(testbed):
    """The rename holds the root's lock, which the barrier helper may need, and waits for the file's."""
    paths = [testbed.local.mountpoint / f"{testbed.local.directory.name}-{index}" for index in range(2)]
    file = testbed.open_file(paths[0], os.O_RDWR | os.O_CREAT)
    file.truncate(MIB)
    with Mapping(file.descriptor, MIB) as mapping:
        for index in range(20):
            mapping.store_random(file.expected, index * KIB, 8)
            run_concurrently(lambda call: call(), [mapping.msync, lambda: paths[0].rename(paths[1])])
            paths.reverse()
    paths[0].rename(testbed.local / "model")
    testbed.assert_head(file.expected)


def test_pages_that_were_cached_before_the_open_for_writing_are_not_checked(testbed):
    """No mapping of the direct handle can have them, and the check takes time for each page."""
    testbed.publish_file()
    reader = testbed.open_file(testbed.local / "model", os.O_RDONLY)
    file = testbed.open_file(reader.path, os.O_RDWR, reader.read(0, 64 * MIB))
    expected = file.write_random()
    file.assert_contents()
    file.fsync()
    file.close()
    assert testbed.local.get_counter("write_fault_wait_seconds_count") == 0
    testbed.assert_head(expected)


@requires_shared_mappings
def test_fsync_commits_the_stores_of_a_cache_that_several_processes_check(testbed):
    size = 520 * MIB  # Each process of the barrier helper takes 256 MiB.
    stores = {offset: generate_bytes(KIB) for offset in (0, 256 * MIB - 1, 300 * MIB, size - KIB)}
    with (testbed.local / "model").open("w+b", buffering=0) as file:
        file.truncate(size)
        with Mapping(file.fileno(), size) as mapping:
            for offset in range(0, size, 8 * MIB):
                mapping.load(offset, 8 * MIB)
            for offset, data in stores.items():
                mapping.store(offset, data)
            os.fsync(file.fileno())
            assert testbed.local.get_counter("write_fault_wait_seconds_count") > 0
            with (testbed.remote / "model").open("rb") as remote_file:
                assert {offset: os.pread(remote_file.fileno(), KIB, offset) for offset in stores} == stores


def zero_range(file):
    check_libc_result(libc.fallocate(file.descriptor, FALLOC_FL_ZERO_RANGE, MIB // 2, MIB))
    file.expected[MIB // 2 : 3 * MIB // 2] = bytes(MIB)


@pytest.mark.parametrize(
    "change_range", [zero_range, lambda file: file.write_random(MIB // 2, MIB)], ids=["fallocate", "pwrite"]
)
def test_stores_are_kept_on_pages_that_a_synchronous_write_filled(testbed, change_range):
    """The direct change spans a MiB with a cached page and one with none."""
    file, _ = testbed.open_base_file(os.O_RDWR | os.O_DSYNC, size=4 * MIB)
    with Mapping(file.descriptor, 4 * MIB) as mapping:
        check_libc_result(libc.madvise(ctypes.c_void_p(mapping.address), 4 * MIB, mmap.MADV_RANDOM))
        mapping.load(0, 1)
        change_range(testbed.open_file(file.path, os.O_WRONLY, file.expected))
        file.write_random(MIB + 64 * KIB, 8 * KIB)
        mapping.store_random(file.expected, MIB + 64 * KIB, 8 * KIB)
        mapping.msync()
    testbed.assert_head(file.expected)


def test_sparse_archive_has_the_stores_that_are_not_written_back(testbed):
    file = testbed.open_file(testbed.local / "model", os.O_RDWR | os.O_CREAT)
    file.truncate(8 * MIB)
    assert os.fstat(file.descriptor).st_blocks == 0
    with Mapping(file.descriptor, 8 * MIB) as mapping:
        mapping.store_random(file.expected, MIB, 3 * MIB)
        assert 3 * MIB <= os.fstat(file.descriptor).st_blocks * 512 <= 8 * MIB
        command = ["tar", "--sparse", "--create", "--directory", testbed.local.directory, "model"]
        archive = call_in_process(subprocess.check_output, command)
    with tarfile.open(fileobj=io.BytesIO(archive)) as members:
        assert_same_bytes(members.extractfile("model").read(), file.expected)
    file.close()
    wait_until(lambda: file.path.stat().st_blocks * 512 == 3 * MIB, "st_blocks to count the data alone")


def test_seek_hole_returns_after_more_cached_ranges_than_the_mount_tracks(testbed):
    size, range_count = 200 << 30, 66_000
    testbed.use_private_mount()
    file = testbed.open_file(testbed.local / "model", os.O_RDWR | os.O_CREAT)
    os.ftruncate(file.descriptor, size)
    reader = testbed.open_file(file.path, os.O_RDONLY)
    os.posix_fadvise(reader.descriptor, 0, 0, os.POSIX_FADV_RANDOM)
    for index in range(range_count):
        reader.read(index * 2 * MIB, 1)
    call = BackgroundCall(os.lseek, reader.descriptor, 0, os.SEEK_HOLE)
    try:
        assert call.result(30) == size
    finally:
        if not call.done():
            testbed.kill_nodes(testbed.local.name)


def test_parallel_reads_into_a_mapping_need_no_more_than_the_smallest_staging_area(testbed):
    part_size, part_count = 2 * MIB, 16
    testbed.use_private_mount({"mount.staging_size": "8MiB"})
    source, data = testbed.open_base_file(os.O_RDWR, "source", part_count * part_size)
    target = testbed.open_file(testbed.local / "model", os.O_RDWR | os.O_CREAT)
    target.truncate(len(data))
    mapping = Mapping(target.descriptor, len(data))

    def read_part(offset):
        assert libc.pread(source.descriptor, mapping.address + offset, part_size, offset) == part_size

    call = BackgroundCall(run_concurrently, read_part, range(0, len(data), part_size))
    try:
        call.result(100)
    finally:
        if not call.done():
            testbed.kill_nodes(testbed.local.name)
    with mapping:
        mapping.msync()
    testbed.assert_head(data)


@requires_shared_mappings
def test_read_into_a_mapping_succeeds_beside_the_mapping_of_an_orphan(testbed):
    base = publish_synced_file(testbed)
    shard = testbed.publish_file("shard", MIB)
    job = Job(testbed).run_statements("fd = os.open(path, os.O_RDWR); mapping = mmap.mmap(fd, 0); mapping[0]")
    job.send_statements("result = os.fork() or time.sleep(600)")
    testbed.child_stack.callback(os.kill, int(job.process.stdout.readline()), signal.SIGKILL)
    job.run_statements("os.pwrite(fd, b'half an edit', 0)").kill_process()
    Job(testbed).run_statements(
        "mapping = mmap.mmap(os.open(path, os.O_RDWR), 0); "
        f"os.preadv(os.open({str(testbed.local / 'shard')!r}, os.O_RDWR), [mapping], 0); mapping.flush()"
    )
    testbed.assert_head(shard + base[MIB:])


def test_direct_read_of_a_mapped_range_does_not_wait_for_an_fsync(testbed):
    file, _ = testbed.open_base_file(size=64 * KIB)
    with Mapping(file.descriptor, 64 * KIB) as mapping:
        mapping.load(0, 1)
        with testbed.stall_call("puts", lambda: (file.write_random(32 * KIB, 4 * KIB), file.fsync())):
            BackgroundCall(file.assert_range, 32 * KIB, 4 * KIB).result(60)


def start_mapping_job(testbed):
    return Job(testbed).run_statements(
        f"sys.path[:0] = {sys.path!r}; from support.file_model import Mapping; "
        f"fd = os.open(path, {MAPPING_OPEN_FLAGS}); mapping = Mapping(fd, {2 * MIB})"
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="writeback names the handle that was mapped last")
def test_stores_after_a_close_are_committed_at_the_exit_beside_a_later_idle_mapping(testbed):
    base = testbed.publish_file()
    writer = start_mapping_job(testbed).run_statements("os.close(fd)")
    start_mapping_job(testbed).run_statements("mapping.load(0, 8)")
    writer.run_statements(f"mapping.store(0, b'x' * {MIB})").exit_process()
    wait_until(lambda: (testbed.remote / "model").read_bytes() == apply_delta(base), "the commit", timeout=10)


CACHED_OPENER_MARK = pytest.mark.xfail(strict=True, raises=AssertionError, reason="its mmap would drop no page")


@pytest.mark.parametrize("flags", [os.O_RDWR, pytest.param(os.O_RDWR | os.O_DSYNC, marks=CACHED_OPENER_MARK)])
def test_close_by_an_idle_opener_does_not_publish_the_stores_of_another_process(testbed, flags):
    base = publish_synced_file(testbed)
    start_mapping_job(testbed).run_statements(f"mapping.store(0, b'x' * {MIB})")
    Job(testbed).run_statements(f"os.close(os.open(path, {flags}))")
    testbed.assert_head(base)


def map_during_write(connection, source_path, target_path):
    with source_path.open("rb") as source, target_path.open("w+b", buffering=0) as target:
        buffer = mmap.mmap(source.fileno(), 0, access=mmap.ACCESS_READ)
        target.truncate(2 * len(buffer))
        write = BackgroundCall(os.pwrite, target.fileno(), buffer, 0)
        time.sleep(0.003)
        with Mapping(target.fileno(), len(buffer), offset=len(buffer)):
            write.result()


@requires_shared_mappings
@pytest.mark.skipif("SPARSEFS_TEST_GUEST" not in os.environ, reason="the deadlock blocks every reader of /proc")
def test_shared_mapping_during_a_write_from_a_nonresident_buffer_does_not_deadlock(testbed, tmp_path):
    data = generate_bytes(16 * MIB)
    (tmp_path / "source").write_bytes(data)
    for index in range(3):
        job = testbed.start_process(map_during_write, tmp_path / "source", testbed.local / f"model-{index}")
        assert job.wait_for_exit() == 0
    testbed.assert_head(data + bytes(len(data)), "model-0")


def test_direct_read_of_a_clean_page_writes_back_no_other_page(testbed):
    file = testbed.open_file(testbed.local / "model", os.O_RDWR | os.O_CREAT)
    file.truncate(8 * MIB)
    with Mapping(file.descriptor, 8 * MIB) as mapping:
        mapping.load(0, 1)
        mapping.store_random(file.expected, 4 * MIB, MIB)
        file.assert_range(0, 2 * MIB)
        assert testbed.local.get_counter("write_fault_wait_seconds_count") == 0
        file.assert_contents()
        mapping.msync()
    testbed.assert_head(file.expected)


@requires_shared_mappings
def test_fsync_of_a_mapped_file_keeps_the_write_lease_of_its_caller(testbed):
    testbed.publish_file(size=MIB)
    Job(testbed).run_statements(
        "signal.signal(signal.SIGIO, signal.SIG_IGN); fd = os.open(path, os.O_RDWR); "
        "fcntl.fcntl(fd, fcntl.F_SETLEASE, fcntl.F_WRLCK); mapping = mmap.mmap(fd, 0); mapping[0] = 1; os.fsync(fd); "
        "result = fcntl.fcntl(fd, fcntl.F_GETLEASE) == fcntl.F_WRLCK",
        expected=True,
    )


@requires_shared_mappings
@pytest.mark.parametrize(
    "flush_statements",
    [
        "mapping.msync()",
        "os.close(fd)",
        "assert os.pread(fd, 5, 0) == b'store'; os.fsync(fd)",
        "fcntl.flock(fd, fcntl.LOCK_EX); fcntl.flock(fd, fcntl.LOCK_UN)",
    ],
    ids=["msync", "close", "read", "unlock"],
)
def test_flush_commits_the_stores_of_a_lease_holder_without_a_signal(testbed, flush_statements):
    base = testbed.publish_file()
    job = start_mapping_job(testbed).run_statements("signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])")
    job.run_statements("fcntl.fcntl(fd, fcntl.F_SETLEASE, fcntl.F_WRLCK); mapping.store(0, b'store')")
    job.run_statements(f"{flush_statements}; result = list(signal.sigpending())", expected=[])
    testbed.assert_head(apply_delta(base, b"store"))


@requires_shared_mappings
def test_write_lease_is_granted_directly_after_an_fsync(testbed):
    testbed.publish_file()
    start_mapping_job(testbed).run_statements(
        "for _ in range(20): mapping.load(0, 1); os.fsync(fd); "
        "fcntl.fcntl(fd, fcntl.F_SETLEASE, fcntl.F_WRLCK); fcntl.fcntl(fd, fcntl.F_SETLEASE, fcntl.F_UNLCK)"
    )


@requires_shared_mappings
@pytest.mark.parametrize(
    "store_statements",
    ["open('/dev/zero', 'rb', 0).readinto(mapping)", "open(path, 'rb').read(); mapping[0] = 1"],
    ids=["readinto", "cached page"],
)
def test_crash_of_the_mount_reports_stores_that_had_no_page_fault_in_user_mode(testbed, store_statements):
    testbed.use_private_mount()
    publish_synced_file(testbed)
    job = Job(testbed).run_statements(f"mapping = mmap.mmap(os.open(path, os.O_RDWR), 0); {store_statements}")
    testbed.cluster.kill(testbed.local.name)
    job.exit_process()
    testbed.cluster.restart(testbed.local.name, is_cold=True)
    assert get_errno(sync_path, testbed.local / "model") == errno.EIO


@requires_shared_mappings
def test_rename_does_not_publish_the_unsynced_stores_of_a_second_thread(testbed):
    testbed.cluster.run("policy", "set", testbed.local.directory, "commit=fsync")
    base = generate_bytes(2 * MIB)
    with (testbed.remote / "model").open("wb", buffering=0) as file:
        file.write(base)
        os.fsync(file.fileno())
    job = Job(testbed).run_statements("import threading; fd = os.open(path, os.O_RDWR)")
    job.send_statements("result = os.fork() or time.sleep(600)")
    testbed.child_stack.callback(os.kill, int(job.process.stdout.readline()), signal.SIGKILL)
    job.run_statements(
        "mapping = mmap.mmap(fd, 0); thread = threading.Thread(target=mapping.write, args=[b'half an edit']); "
        "thread.start(); thread.join(); mapping.close(); os.close(fd)"
    )
    assert get_errno(os.rename, testbed.local / "model", testbed.local / "model.old") == errno.EIO
    testbed.assert_head(base)
