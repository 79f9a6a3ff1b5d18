"""Unlink, rename and replacement of open files, on the same host and from another."""

import errno
import os
import time

import pytest

from harness.cluster import wait_until
from support.file_model import (
    ATTRIBUTE_CACHE_SECONDS,
    CHUNK_SIZE,
    KIB,
    MIB,
    BackgroundCall,
    assert_same_bytes,
    expect_errno,
    generate_bytes,
    repeat_in_background,
)
from support.interceptors import use_intercepted_mount
from support.live_mounts import SHORT_TIMEOUT_CONFIG


@pytest.mark.parametrize("is_flushing", [False, True])
def test_unlinked_file_works_until_closed_and_never_reappears(testbed, is_flushing):
    file, _ = testbed.open_base_file()
    file.write_random()
    if is_flushing:
        with testbed.stall_call("puts", file.close_duplicate):
            file.path.unlink()
    else:
        file.path.unlink()
    assert os.listdir(testbed.local.directory) == []
    assert os.fstat(file.descriptor).st_nlink == 0
    file.path.write_bytes(b"new file")
    file.write_random(2 * CHUNK_SIZE, 20 * MIB)
    file.fsync()
    testbed.cluster.run_with_config("gc")
    file.assert_contents()
    file.close()
    assert os.listdir(testbed.cold.directory) == ["model"]
    assert file.path.read_bytes() == b"new file"
    testbed.assert_history(b"new file")


@pytest.mark.parametrize("source, target, name", [("old/tmp", "old/new", "old/new"), ("old", "new", "new/tmp")])
def test_rename_during_a_flush_moves_all_the_data(testbed, source, target, name):
    (testbed.local / "old").mkdir()
    file = testbed.open_file(testbed.local / "old/tmp", os.O_RDWR | os.O_CREAT)
    first_revision = file.write_random(0, 6 * MIB)
    with testbed.stall_call("puts", file.close_duplicate):
        os.rename(testbed.local / source, testbed.local / target)
        file.write_random(6 * MIB, MIB)
    file.fsync()
    testbed.assert_history(first_revision, file.expected, name=name)
    assert not (testbed.cold / source).exists()
    assert testbed.local.get_counter("uploaded_bytes") == 7 * MIB
    assert testbed.local.get_fetched_bytes() < 64 * KIB


def test_refused_rename_keeps_the_source(testbed):
    file, base = testbed.open_base_file()
    file.write_random()
    (testbed.remote / "directory").mkdir()
    with expect_errno(errno.EISDIR):
        file.path.rename(testbed.local / "directory")
    file.close()
    testbed.assert_history(base, file.expected)


def test_rename_over_a_dirty_file_wins_over_its_close(testbed):
    file, base = testbed.open_base_file()
    file.write_random()
    replacement = generate_bytes(MIB)
    (testbed.local / "tmp").write_bytes(replacement)
    (testbed.local / "tmp").rename(file.path)
    assert_same_bytes(file.path.read_bytes(), replacement)
    file.assert_contents()
    file.close()
    testbed.assert_history(base, replacement)


def test_replacement_by_rename_is_atomic_for_other_hosts(testbed):
    versions = [testbed.publish_file(size=1000)]

    def read_version():
        assert (testbed.remote / "model").read_bytes() in versions

    with repeat_in_background(read_version, read_version, read_version, (testbed.remote / "model").stat):
        for index in range(100):
            old_file = testbed.open_file(testbed.local / "model")
            old_file.write(0, b"never the head of the replacement")
            versions.append(generate_bytes(1001 + index))
            (testbed.local / "tmp").write_bytes(versions[-1])
            (testbed.local / "tmp").rename(old_file.path)
            old_file.close()
    testbed.assert_history(*versions)


def test_close_racing_a_rename_over_its_file_never_replaces_the_new_file(testbed):
    testbed.publish_file(size=1000)
    for index in range(100):
        file = testbed.open_file(testbed.local / "model")
        file.write(0, b"old file")
        (testbed.local / "tmp").write_bytes(b"%d" % index)
        close_call = BackgroundCall(file.close)
        time.sleep(index % 10 / 1000)
        (testbed.local / "tmp").rename(file.path)
        close_call.result()
        testbed.assert_head(b"%d" % index)


@pytest.mark.parametrize("status", [403, 429, 500, 503])
def test_failed_lookup_is_never_taken_for_absence(testbed, status):
    interceptor = use_intercepted_mount(testbed, SHORT_TIMEOUT_CONFIG)
    base = testbed.publish_file(size=1000)
    directory = testbed.open_file(testbed.local.directory, os.O_RDONLY | os.O_DIRECTORY)
    refused_bodies = []

    def refuse_request(body, forward):
        refused_bodies.append(body)
        return status, b'{"error": "injected"}'

    os.fstat(directory.descriptor)
    with interceptor.use_rule(refuse_request), expect_errno(errno.EIO, errno.EACCES):
        os.open("model", os.O_WRONLY | os.O_CREAT | os.O_APPEND, dir_fd=directory.descriptor)
    assert refused_bodies
    with open(testbed.local / "model", "ab") as file:
        file.write(b"appended")
    testbed.assert_history(base, base + b"appended")


def test_listing_keeps_a_new_file_that_has_no_commit(testbed):
    file = testbed.open_file(testbed.local / "model", os.O_RDWR | os.O_CREAT)
    file.write_random(0, 5000)
    testbed.publish_file("other", 10)
    time.sleep(ATTRIBUTE_CACHE_SECONDS)
    sizes = {entry.name: entry.stat().st_size for entry in os.scandir(testbed.local.directory)}
    assert sizes == {"model": 5000, "other": 10}
    file.close()
    testbed.assert_history(file.expected)


def replace_remotely(testbed):
    contents = testbed.publish_file("tmp", MIB)
    (testbed.remote / "tmp").rename(testbed.remote / "model")
    return contents


def assert_name_resolves_to(testbed, file):
    time.sleep(ATTRIBUTE_CACHE_SECONDS)
    file.assert_contents()
    assert file.path.stat().st_size == len(file.expected)
    assert_same_bytes(file.path.read_bytes(), file.expected)


def test_commit_follows_a_file_that_another_host_renamed(testbed):
    file, base = testbed.open_base_file()
    file.write_random()
    (testbed.remote / "model").rename(testbed.remote / "renamed")
    new_contents = testbed.publish_file(size=MIB)
    assert_same_bytes(file.path.read_bytes(), new_contents)
    assert_same_bytes((testbed.local / "renamed").read_bytes(), file.expected)
    file.close()
    testbed.assert_history(base, file.expected, name="renamed")
    testbed.assert_history(new_contents)
    assert_same_bytes(file.path.read_bytes(), new_contents)


def test_commit_goes_to_the_file_that_another_host_put_in_its_place(testbed):
    file, base = testbed.open_base_file()
    revisions = [base, replace_remotely(testbed), file.write_random()]
    assert_name_resolves_to(testbed, file)
    file.fsync()
    revisions.append(file.write_random(0, 100))
    file.close()
    assert_same_bytes(file.path.read_bytes(), file.expected)
    testbed.assert_history(*revisions)


def test_commit_to_a_file_that_another_host_removed_gives_estale(testbed):
    file, _ = testbed.open_base_file()
    file.write_random()
    (testbed.remote / "model").unlink()
    assert_name_resolves_to(testbed, file)
    for flush in (file.fsync, file.fsync, file.close):
        file.assert_contents()
        with expect_errno(errno.ESTALE):
            flush()
    assert os.listdir(testbed.cold.directory) == []


@pytest.mark.parametrize("local_state", ["closed", "open for reading", "flush failed"])
def test_create_after_a_remote_removal_makes_a_new_file(testbed, local_state):
    file, _ = testbed.open_base_file(os.O_RDWR if local_state == "flush failed" else os.O_RDONLY)
    if local_state == "closed":
        file.close()
    (testbed.remote / "model").unlink()
    if local_state == "flush failed":
        file.write_random()
        with expect_errno(errno.ESTALE):
            file.fsync()
    file.path.write_bytes(b"new file")
    testbed.assert_history(b"new file")
    if local_state != "closed":
        file.assert_contents()


def test_earlier_unlink_of_another_link_does_not_hide_a_remote_removal(testbed):
    base = testbed.publish_file(size=1000)
    os.link(testbed.remote / "model", testbed.remote / "link")
    (testbed.local / "model").stat()
    keeper = testbed.open_file(testbed.local / "model", os.O_PATH)  # Keeps the kernel's inode, but is no handle.
    keeper.path.unlink()
    file = testbed.open_file(testbed.local / "link", expected=base)
    file.write_random(0, 100)
    (testbed.remote / "link").unlink()
    with expect_errno(errno.ESTALE):
        file.fsync()


def test_commit_reaches_a_link_that_only_another_host_knows(testbed):
    file, base = testbed.open_base_file()
    os.link(testbed.remote / "model", testbed.remote / "link")
    file.write_random()
    file.path.unlink()
    file.close()
    testbed.assert_history(base, file.expected, name="link")


def test_open_follows_a_symlink_that_another_host_put_in_place(testbed):
    testbed.publish_file(size=1000)
    (testbed.local / "model").read_bytes()
    target_contents = testbed.publish_file("target", 2000)
    assert (testbed.local / "target").stat().st_size == len(target_contents)
    target_contents = testbed.publish_file("target", 3000)
    (testbed.remote / "tmp").symlink_to("target")
    (testbed.remote / "tmp").rename(testbed.remote / "model")
    assert_same_bytes((testbed.local / "model").read_bytes(), target_contents)


def test_opens_of_a_hard_linked_file_survive_remote_renames(testbed):
    contents = testbed.publish_file(size=1000)
    os.link(testbed.remote / "model", testbed.remote / "link-0")

    def read_file():
        assert (testbed.local / "model").read_bytes() == contents

    with repeat_in_background(read_file, read_file, lambda: list(os.scandir(testbed.local.directory))):
        for index in range(100):
            (testbed.remote / f"link-{index}").rename(testbed.remote / f"link-{index + 1}")
    wait_until(lambda: (testbed.local / "link-100").exists())
