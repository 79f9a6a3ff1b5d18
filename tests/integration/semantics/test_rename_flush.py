"""A file that takes the name of another has its writes committed first."""

import errno
import os

import pytest

from support.file_model import MIB, Mapping, check_libc_result, expect_errno, libc
from support.live_mounts import SHORT_TIMEOUT_CONFIG
from support.slot_writers import open_slot_file

AT_FDCWD = -100
RENAME_EXCHANGE = 2


def create_temporary_file(testbed):
    return testbed.open_file(testbed.local / "tmp", os.O_RDWR | os.O_CREAT)


@pytest.mark.parametrize("source_name", ["tmp", "hard_link"])
def test_rename_over_a_file_commits_the_open_source(testbed, source_name):
    base = testbed.publish_file()
    file = create_temporary_file(testbed)
    os.link(file.path, testbed.local / "hard_link")
    contents = file.write_random(0, 6 * MIB)
    os.rename(testbed.local / source_name, testbed.local / "model")
    testbed.assert_head(contents)
    file.close()
    testbed.assert_history(base, contents)


def test_rename_over_a_file_commits_stores_to_a_mapping(testbed):
    testbed.publish_file()
    file = create_temporary_file(testbed)
    os.ftruncate(file.descriptor, MIB)
    expected = bytearray(MIB)
    with Mapping(file.descriptor, MIB) as mapping:
        mapping.store_random(expected, 0, MIB)
        os.rename(file.path, testbed.local / "model")
        testbed.assert_head(expected)
        mapping.store_random(expected, 100, 100)
        mapping.msync()
    testbed.assert_head(expected)


def test_rename_over_a_file_commits_only_whole_writes(testbed):
    testbed.use_private_mount({"mount.staging_size": "64MiB"})
    writers, file = open_slot_file(testbed, 1, 16 * MIB)
    path = file.path
    with writers.write_in_background(file.descriptor):
        for index in range(4):
            target = testbed.local / f"target-{index}"
            target.touch()
            writers.wait_for_writes(2)
            minimum_counts = writers.get_acknowledged_counts()
            path = path.rename(target)
            writers.check_revision((testbed.cold / target.name).read_bytes(), minimum_counts)


def test_rename_fails_if_the_source_cannot_be_committed(testbed):
    testbed.use_private_mount(SHORT_TIMEOUT_CONFIG)
    base = testbed.publish_file()
    file = create_temporary_file(testbed)
    with testbed.inject_faults(error_rate=1):
        contents = file.write_random(0, MIB)
        with expect_errno(errno.EIO):
            os.rename(file.path, testbed.local / "model")
    testbed.assert_history(base)
    os.rename(file.path, testbed.local / "model")
    testbed.assert_history(base, contents)


def test_rename_to_an_unused_name_commits_nothing(testbed):
    file, base = testbed.open_base_file(name="old")
    file.write_random()
    os.rename(file.path, testbed.local / "model")
    testbed.assert_history(base)


def test_exchange_commits_both_files(testbed):
    first, second = (testbed.open_base_file(name=name, size=1000)[0] for name in ("first", "second"))
    first.write_random(0, 100)
    second.write_random(0, 100)
    check_libc_result(libc.renameat2(AT_FDCWD, bytes(first.path), AT_FDCWD, bytes(second.path), RENAME_EXCHANGE))
    testbed.assert_head(first.expected, "second")
    testbed.assert_head(second.expected, "first")
