"""Combinations of calls that reach the overlay by different paths: clones, punches, links and failed calls."""

import errno
import os
import random
import time

import pytest

from support.file_model import (
    ATTRIBUTE_CACHE_SECONDS,
    FALLOC_FL_KEEP_SIZE,
    FALLOC_FL_PUNCH_HOLE,
    KIB,
    MAPPING_OPEN_FLAGS,
    MIB,
    Mapping,
    apply_write,
    assert_same_bytes,
    check_libc_result,
    copy_range,
    expect_errno,
    libc,
    repeat_in_background,
)

AT_FDCWD = -100
RENAME_EXCHANGE = 2


def punch_hole(file, offset, length):
    check_libc_result(libc.fallocate(file.descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, length))
    file.expected[offset : offset + length] = bytes(len(file.expected[offset : offset + length]))


def clone_range(source, target, length, source_offset, target_offset):
    copy_range(source.descriptor, target.descriptor, length, source_offset, target_offset)
    apply_write(target.expected, target_offset, source.expected[source_offset : source_offset + length])


def test_one_commit_can_concatenate_hundreds_of_files(testbed):
    """This is what `cat shard-* > model` does."""
    target = testbed.open_file(testbed.local / "model", os.O_RDWR | os.O_CREAT)
    for index in range(200):
        source, _ = testbed.open_base_file(os.O_RDONLY, f"shard-{index}", 5000)
        clone_range(source, target, 5000, 0, len(target.expected))
        source.close()
    target.fsync()
    testbed.assert_history(target.expected)


def test_copy_to_a_synchronous_handle_is_durable_on_return(testbed):
    source, _ = testbed.open_base_file(os.O_RDONLY, "source", MIB)
    target, base = testbed.open_base_file(os.O_RDWR | os.O_SYNC, size=MIB)
    clone_range(source, target, 8 * KIB, 0, 4 * KIB)
    testbed.assert_history(base, target.expected)


def test_writeback_never_reverts_a_punched_hole(testbed):
    file, _ = testbed.open_base_file(size=4 * KIB)
    with Mapping(file.descriptor, 4 * KIB) as mapping:
        # A read makes the kernel write the page back, and does not take the inode lock.
        with repeat_in_background(*[lambda: (mapping.store(0, b"x"), file.read(0, 1))] * 3):
            for index in range(1500):
                file.write(2048, b"data")
                punch_hole(file, 2048, 4)
                assert file.read(2048, 4) == bytes(4), f"round {index}"


def test_failed_truncate_by_path_leaves_one_size_for_appends(testbed):
    testbed.use_private_mount({"mount.io_timeout": "2s"})
    file, base = testbed.open_base_file(os.O_RDWR | os.O_APPEND, size=MIB)
    with testbed.inject_faults(error_rate=1), expect_errno(errno.EIO):
        os.truncate(file.path, 1000)
    os.write(file.descriptor, b"appended")
    file.fsync()
    head = (testbed.cold / "model").read_bytes()
    assert_same_bytes(head, (base if len(head) > MIB else base[:1000]) + b"appended")


def test_many_failed_flushes_end_in_whole_revisions(testbed):
    testbed.use_private_mount({"mount.io_timeout": "100ms"})
    base = testbed.publish_file(size=MIB)
    file = retry_on_eio(lambda: testbed.open_file(testbed.local / "model", expected=base))
    states = [base]
    with testbed.inject_faults(error_rate=1):
        for index in range(24):
            if index % 5 == 4:
                file.truncate(MIB - index * KIB)
            states.append(file.write_random(index * 30 * KIB, 40 * KIB))
            with expect_errno(errno.EIO):
                file.fsync()
    retry_on_eio(file.fsync)
    state_indexes = [states.index(revision) for revision in testbed.read_history()]
    assert state_indexes == sorted(set(state_indexes)) and state_indexes[-1] == len(states) - 1


def retry_on_eio(function):
    for _ in range(1000):
        try:
            return function()
        except OSError as error:
            assert error.errno == errno.EIO
    raise AssertionError("1000 attempts gave EIO")


@pytest.mark.parametrize(
    "stat_name",
    [
        "backup",
        pytest.param("model", marks=pytest.mark.xfail(strict=True, raises=OSError, reason="the file loses its name")),
    ],
)
def test_commit_after_remote_rotations_goes_to_the_opened_name(testbed, stat_name):
    """The host also learns the file's second name from a listing, but never opens it."""
    file, base = testbed.open_base_file(size=1000)
    file.write_random(0, 100)
    replacements = []
    for _ in range(2):
        (testbed.remote / "model").rename(testbed.remote / "backup")
        replacements.append(testbed.publish_file(size=2000))
        time.sleep(ATTRIBUTE_CACHE_SECONDS)
        assert sorted(os.listdir(testbed.local.directory)) == ["backup", "model"]
        (testbed.local / stat_name).stat()
    file.close()
    testbed.assert_history(base, replacements[0], name="backup")
    testbed.assert_history(replacements[1], file.expected)


def replace_remotely(testbed, name):
    contents = testbed.publish_file("tmp", 2000)
    (testbed.remote / "tmp").rename(testbed.remote / name)
    return contents


def test_commit_after_all_hard_links_are_replaced_goes_to_the_opened_name(testbed):
    base = testbed.publish_file(size=1000)
    os.link(testbed.remote / "model", testbed.remote / "backup")
    (testbed.local / "backup").stat()
    file = testbed.open_file(testbed.local / "model", expected=base)
    file.write_random(0, 100)
    backup, model = replace_remotely(testbed, "backup"), replace_remotely(testbed, "model")
    file.close()
    testbed.assert_history(base, backup, name="backup")
    testbed.assert_history(base, model, file.expected)


def test_commit_goes_to_the_name_that_the_writer_opened_and_not_to_a_readers(testbed):
    _, base = testbed.open_base_file(os.O_RDONLY, size=1000)
    (testbed.remote / "model").rename(testbed.remote / "backup")
    model = testbed.publish_file(size=2000)
    file = testbed.open_file(testbed.local / "backup", expected=base)
    file.write_random(0, 100)
    backup = replace_remotely(testbed, "backup")
    file.close()
    testbed.assert_history(model)
    testbed.assert_history(base, backup, file.expected, name="backup")


def test_unlink_of_a_former_name_does_not_hide_a_remote_removal(testbed):
    _, base = testbed.open_base_file(os.O_RDONLY, size=1000)
    (testbed.remote / "model").rename(testbed.remote / "backup")
    testbed.publish_file(size=2000)
    (testbed.local / "model").unlink()
    file = testbed.open_file(testbed.local / "backup", expected=base)
    file.write_random(0, 100)
    (testbed.remote / "backup").unlink()
    with expect_errno(errno.ESTALE):
        file.fsync()


def test_truncate_to_zero_by_path_commits_while_the_caller_has_a_handle(testbed):
    _, base = testbed.open_base_file(size=1000)
    os.truncate(testbed.local / "model", 0)
    testbed.assert_history(base, b"")


def test_stores_after_a_punch_and_a_clone_are_kept(testbed):
    file, _ = testbed.open_base_file(size=64 * KIB)
    source, _ = testbed.open_base_file(os.O_RDONLY, "source", 64 * KIB)
    with Mapping(file.descriptor, 64 * KIB) as mapping:
        mapping.store_random(file.expected, 0, 64 * KIB)
        punch_hole(file, 100, 200)
        clone_range(source, file, 200, 0, 8 * KIB + 100)
        assert_same_bytes(mapping.load(), file.expected)
        for offset in (150, 8 * KIB + 150):
            mapping.store_random(file.expected, offset, 10)
        mapping.msync()
    testbed.assert_head(file.expected)


def test_name_that_was_only_listed_follows_remote_changes(testbed):
    testbed.open_base_file(os.O_RDONLY, size=1000)
    os.link(testbed.remote / "model", testbed.remote / "latest")
    assert (testbed.local / "latest").stat().st_size == 1000
    newer = replace_remotely(testbed, "latest")
    time.sleep(ATTRIBUTE_CACHE_SECONDS)
    assert_same_bytes((testbed.local / "latest").read_bytes(), newer)


@pytest.mark.parametrize("host", ["local", "remote"])
def test_commits_follow_exchanged_files(testbed, host):
    files = [testbed.open_base_file(name=name, size=1000)[0] for name in ("first", "second")]
    paths = [bytes(getattr(testbed, host) / name) for name in ("first", "second")]
    check_libc_result(libc.renameat2(AT_FDCWD, paths[0], AT_FDCWD, paths[1], RENAME_EXCHANGE))
    for file, name in zip(files, ("second", "first"), strict=True):
        file.write_random(0, 100)
        file.close()
        testbed.assert_head(file.expected, name)


def test_commit_never_goes_to_a_symlink_that_took_the_name(testbed):
    file, _ = testbed.open_base_file(size=1000)
    target_contents = testbed.publish_file("target", 1000)
    (testbed.remote / "tmp").symlink_to("target")
    (testbed.remote / "tmp").rename(testbed.remote / "model")
    file.write_random(0, 100)
    with expect_errno(errno.ESTALE):
        file.close()
    testbed.assert_history(target_contents, name="target")


@pytest.mark.parametrize("seed", range(3))
def test_random_operations_match_the_model_in_every_revision(testbed, seed):
    """Small chunks and staging make the operations cross every state of a layer, while a remote host commits too."""
    testbed.use_private_mount({"mount.staging_size": "8MiB", "mount.chunk_size": "64KiB"})
    generator = random.Random(seed)
    file, base = testbed.open_base_file(size=MIB)
    source, _ = testbed.open_base_file(os.O_RDONLY, "source", MIB)
    mapped_file = testbed.open_file(file.path, MAPPING_OPEN_FLAGS)
    revisions = [base]
    for _ in range(600):
        offset, length = generator.randrange(MIB), round(2 ** generator.uniform(0, 19))
        mapped_length = min(length, len(file.expected) - offset)
        operation = generator.choice(["write", "store", "load", "read"] * 4 + ["truncate", "punch", "clone", "flush"])
        if operation == "write":
            file.write_random(offset, length)
        elif operation == "truncate":
            file.truncate(offset + length)
        elif operation == "punch":
            punch_hole(file, offset, length)
        elif operation == "clone":
            clone_range(source, file, length, generator.randrange(MIB - length), offset)
        elif operation == "flush":
            file.write_random(offset, 1)
            revisions += [testbed.publish_file(size=length), bytes(file.expected)]
            generator.choice([file.fsync, file.close_duplicate])()
        elif operation == "read" or mapped_length <= 0:
            file.assert_range(offset, length)
        else:
            with Mapping(mapped_file.descriptor, len(file.expected)) as mapping:
                if operation == "store":
                    mapping.store_random(file.expected, offset, mapped_length)
                assert_same_bytes(mapping.load(), file.expected, "mapping")
    testbed.assert_history(*revisions)
