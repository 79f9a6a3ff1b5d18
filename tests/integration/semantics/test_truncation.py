"""File size: truncation, extension, appends and holes."""

import errno
import os
import subprocess
import threading

import pytest

from support.file_model import (
    CHUNK_SIZE,
    FALLOC_FL_KEEP_SIZE,
    FALLOC_FL_PUNCH_HOLE,
    FILE_SIZE,
    GIB,
    KIB,
    MIB,
    BackgroundCall,
    assert_same_bytes,
    check_libc_result,
    expect_errno,
    generate_bytes,
    libc,
    repeat_in_background,
    run_concurrently,
)
from support.live_mounts import call_in_process

MID_CHUNK_SIZE = CHUNK_SIZE + 123_457


@pytest.mark.parametrize("is_dirty", [False, True])
@pytest.mark.parametrize("has_fsync", [False, True])
def test_shrink_then_grow_reads_zeros(testbed, is_dirty, has_fsync):
    file, base = testbed.open_base_file()
    revisions = [base]
    if is_dirty:
        file.write_random(CHUNK_SIZE, MIB)
    file.truncate(MID_CHUNK_SIZE)
    if has_fsync:
        file.fsync()
        revisions.append(bytes(file.expected))
    file.truncate(FILE_SIZE)
    file.assert_contents()
    file.fsync()
    file.assert_contents()
    testbed.assert_history(*revisions, file.expected)


def test_truncate_by_path_commits_before_it_returns(testbed):
    base = testbed.publish_file()
    with testbed.stall_call("puts", os.truncate, testbed.local / "model", MID_CHUNK_SIZE) as call:
        assert not call.done()
    testbed.assert_history(base, base[:MID_CHUNK_SIZE])


def test_truncating_open_is_committed_by_close(testbed):
    file, base = testbed.open_base_file(os.O_WRONLY | os.O_TRUNC)
    file.close()
    testbed.assert_history(base, b"")


def test_truncating_open_drops_the_base_and_publishes_no_empty_revision(testbed):
    file, base = testbed.open_base_file(os.O_RDWR | os.O_TRUNC)
    file.write_random(0, 5000)
    second_file = testbed.open_file(file.path, expected=file.expected)
    second_file.truncate(FILE_SIZE)
    second_file.assert_contents()
    testbed.assert_history(base)
    second_file.fsync()
    testbed.assert_history(base, file.expected)


def test_gaps_past_the_end_read_as_zeros_and_cost_no_upload(testbed):
    file, _ = testbed.open_base_file()
    assert os.pwrite(file.descriptor, b"", 2 * FILE_SIZE) == 0
    file.fsync()
    assert file.get_size() == FILE_SIZE and len(testbed.get_log()) == 1
    file.write(FILE_SIZE, b"a")
    file.write(FILE_SIZE + 2, b"b")
    far_offset = 16 * KIB * GIB
    os.pwrite(file.descriptor, b"c", far_offset)
    file.fsync()
    assert testbed.local.get_counter("store_sent_bytes") < 64 * KIB
    for reader in (file, testbed.open_file(testbed.cold / "model", os.O_RDONLY)):
        assert reader.get_size() == far_offset + 1
        assert_same_bytes(reader.read(0, FILE_SIZE + MIB), file.expected + bytes(MIB - 3))
        assert_same_bytes(reader.read(far_offset // 2, MIB), bytes(MIB))
        assert_same_bytes(reader.read(far_offset - MIB, 2 * MIB), bytes(MIB) + b"c")


@pytest.mark.parametrize("has_shared_handle", [False, True])
def test_appends_from_32_threads_lose_no_record(testbed, has_shared_handle):
    shared_file, base = testbed.open_base_file(os.O_WRONLY | os.O_APPEND, size=1000)
    records = [[f"{thread:02} {index:03} ".encode() * 20 + b"\n" for index in range(100)] for thread in range(32)]

    def append_records(thread_records):
        file = shared_file if has_shared_handle else testbed.open_file(shared_file.path, os.O_WRONLY | os.O_APPEND)
        for record in thread_records:
            assert os.write(file.descriptor, record) == len(record)
        file.close_duplicate()

    with repeat_in_background(lambda: [entry.stat() for entry in os.scandir(testbed.local.directory)]):
        run_concurrently(append_records, records)
    contents = (testbed.cold / "model").read_bytes()
    assert contents.startswith(base)
    lines = contents[len(base) :].splitlines(keepends=True)
    assert sorted(lines, key=lambda line: line[:2]) == sum(records, [])


def test_fill_that_outlasts_a_shrink_does_not_restore_the_tail(testbed):
    file, base = testbed.open_base_file()
    file.assert_range(0, 1)
    with testbed.stall_call("gets", file.read, FILE_SIZE - MIB, MIB):
        file.truncate(MID_CHUNK_SIZE)
    file.truncate(FILE_SIZE)
    file.assert_contents()
    file.fsync()
    testbed.assert_history(base, file.expected)


@pytest.mark.parametrize("method", ["ftruncate", "O_TRUNC"])
def test_write_racing_a_truncation_fits_one_serial_order(testbed, method):
    kept_size = 1000 if method == "ftruncate" else 0
    file, base = testbed.open_base_file(size=1000)
    start_barrier = threading.Barrier(2)

    def write_data(data):
        start_barrier.wait()
        os.pwrite(file.descriptor, data, kept_size)

    def read_kept_bytes():
        assert file.read(0, kept_size) == base[:kept_size]

    with repeat_in_background(read_kept_bytes):
        for round_index in range(40):
            data = generate_bytes(8 * MIB)
            writer = BackgroundCall(write_data, data)
            start_barrier.wait()
            while round_index % 2 and not writer.done() and not file.read(MIB, 1):
                pass
            if method == "ftruncate":
                os.ftruncate(file.descriptor, kept_size)
            else:
                testbed.open_file(file.path, os.O_WRONLY | os.O_TRUNC)
            writer.result()
            size = file.get_size()
            expected = base[:kept_size] + (data if size > kept_size else b"")
            assert_same_bytes(file.read(0, 9 * MIB), expected, f"round {round_index}")
            assert size == len(expected)
            if round_index % 8 == 0:
                file.fsync()
                testbed.assert_head(expected)
            os.ftruncate(file.descriptor, kept_size)


def test_size_follows_the_last_local_change_during_commits(testbed):
    file, _ = testbed.open_base_file()
    sizes = [FILE_SIZE]  # A size is appended before its call starts.
    acknowledged_count = 1

    def check_size(get_size):
        first_index = acknowledged_count - 1
        assert get_size() in sizes[first_index:]

    def get_size_of_new_handle():
        with open(file.path, "rb") as reader:
            return reader.seek(0, os.SEEK_END)

    def get_listed_size():
        return [entry.stat().st_size for entry in os.scandir(testbed.local.directory)][0]

    with repeat_in_background(
        lambda: check_size(lambda: file.path.stat().st_size),
        lambda: check_size(get_size_of_new_handle),
        lambda: check_size(get_listed_size),
        file.close_duplicate,
    ):
        for index in range(1, 300):
            sizes.append(FILE_SIZE + index * (1000 if index % 2 else -1000))
            if index % 4 == 1:
                file.write(sizes[-1] - 1, b"x")
            else:
                file.truncate(sizes[-1])
            acknowledged_count += 1
            assert file.get_size() == sizes[-1]
    file.fsync()
    testbed.assert_head(file.expected)


def test_unfetched_data_is_not_reported_as_a_hole(testbed, tmp_path):
    file, base = testbed.open_base_file()
    assert os.fstat(file.descriptor).st_blocks * 512 >= FILE_SIZE
    assert os.lseek(file.descriptor, 100, os.SEEK_DATA) == 100
    assert os.lseek(file.descriptor, 100, os.SEEK_HOLE) == FILE_SIZE
    file.write_random(2 * FILE_SIZE, 1000)
    for command in [
        ["cp", "--sparse=auto", file.path, tmp_path / "copy"],
        ["tar", "--sparse", "-cf", tmp_path / "archive", "-C", file.path.parent, "model"],
        ["tar", "-xf", tmp_path / "archive", "-C", tmp_path],
    ]:
        call_in_process(subprocess.run, command, check=True)
    for name in ("copy", "model"):
        assert_same_bytes((tmp_path / name).read_bytes(), file.expected, name)
    testbed.assert_history(base)


def test_punched_hole_is_committed_as_zeros(testbed):
    file, base = testbed.open_base_file()
    check_libc_result(libc.fallocate(file.descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 1001, CHUNK_SIZE))
    file.expected[1001 : 1001 + CHUNK_SIZE] = bytes(CHUNK_SIZE)
    file.assert_contents()
    file.fsync()
    testbed.assert_history(base, file.expected)
    with expect_errno(errno.ENXIO):
        os.lseek(file.descriptor, FILE_SIZE, os.SEEK_DATA)
