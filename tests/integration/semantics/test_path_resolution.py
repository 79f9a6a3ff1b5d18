"""Which file a path leads to right after another host has renamed, removed or recreated part of it."""

import base64
import contextlib
import errno
import mmap
import multiprocessing.connection
import os
import random
import re
import subprocess
import time

import pytest

from harness.processes import wait_until
from support.file_model import (
    ATTRIBUTE_CACHE_SECONDS,
    KIB,
    MIB,
    Mapping,
    assert_same_bytes,
    expect_errno,
    generate_bytes,
    get_errno,
    repeat_in_background,
)
from support.interceptors import use_intercepted_mount
from support.live_mounts import call_in_process
from support.scheduling import use_shared_cpu

VISIBILITY_SECONDS = 10
MAX_BACKGROUND_COUNT = 2048

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount and inspect other processes")


def has_entry_key(body, name):
    """Whether the etcd request `body` names a directory entry called `name`."""
    keys = map(base64.b64decode, re.findall(rb'"key": ?"([^"]*)"', body))
    return any(key.startswith(b"sparsefs/entry/") and key.endswith(b"/" + name.encode()) for key in keys)


def read_tree(directory):
    paths = [path for path in directory.rglob("*") if path.is_file() and not path.is_symlink()]
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


def rotate_directory(directory):
    (directory / "current").rename(directory / "previous")
    (directory / "current/step").mkdir(parents=True)


def repoint_symlink(directory):
    (directory / "current").rename(directory / "previous")
    (directory / "next/step").mkdir(parents=True)
    (directory / "current").symlink_to("next")


PATH_OPERATIONS = {
    "overwrite": (lambda step: (step / "shard").write_bytes(b"written"), {"shard": b"written", "added": b"new"}),
    "create": (lambda step: (step / "created").write_bytes(b"x"), {"shard": b"new", "added": b"new", "created": b"x"}),
    "open a name that is new": (lambda step: os.truncate(step / "added", 1), {"shard": b"new", "added": b"n"}),
    "rename": (lambda step: (step / "shard").rename(step / "moved"), {"moved": b"new", "added": b"new"}),
    "unlink": (lambda step: (step / "shard").unlink(), {"added": b"new"}),
}


@pytest.mark.parametrize("rotate", [rotate_directory, repoint_symlink])
@pytest.mark.parametrize("operation", PATH_OPERATIONS)
def test_call_after_a_remote_directory_rotation_uses_the_new_directory(testbed, rotate, operation):
    run_operation, expected = PATH_OPERATIONS[operation]
    (testbed.remote / "current/step").mkdir(parents=True)
    (testbed.local / "current/step/shard").write_bytes(b"old")
    assert (testbed.local / "current/step/shard").stat().st_size == 3
    rotate(testbed.remote.directory)
    for name in ("shard", "added"):
        (testbed.remote / "current/step" / name).write_bytes(b"new")
    run_operation(testbed.local / "current/step")
    assert read_tree(testbed.remote / "previous/step") == {"shard": b"old"}
    assert read_tree(testbed.remote / "current/step") == expected


def test_write_follows_a_symlink_that_another_host_repointed(testbed):
    for step in range(5):
        (testbed.remote / "tmp").symlink_to(f"step-{step}")
        (testbed.remote / "tmp").rename(testbed.remote / "latest")
        (testbed.local / "latest").write_bytes(b"%d" % step)
    assert read_tree(testbed.remote.directory) == {f"step-{step}": b"%d" % step for step in range(5)}


def test_directory_descriptor_follows_a_directory_that_another_host_renamed(testbed):
    (testbed.remote / "current").mkdir()
    directory = testbed.open_file(testbed.local / "current", os.O_RDONLY | os.O_DIRECTORY)
    rotate_directory(testbed.remote.directory)
    os.close(os.open("shard", os.O_WRONLY | os.O_CREAT, dir_fd=directory.descriptor))
    assert read_tree(testbed.remote.directory) == {"previous/shard": b""}


@pytest.mark.parametrize("is_recreated", [False, True])
def test_open_never_writes_to_an_open_file_that_another_host_renamed(testbed, is_recreated):
    reader, base = testbed.open_base_file(os.O_RDONLY, "latest", 1000)
    (testbed.remote / "latest").rename(testbed.remote / "backup")
    if is_recreated:
        testbed.publish_file("latest", 10)
    reader.path.write_bytes(b"next step")
    reader.assert_contents()
    assert read_tree(testbed.remote.directory) == {"backup": base, "latest": b"next step"}


@pytest.mark.parametrize("kind", ["file", "open file", "directory"])
@pytest.mark.parametrize("lookup_count", [0, 1])
def test_one_of_two_hosts_that_rename_one_source_gets_enoent(testbed, kind, lookup_count):
    """The other host wins after `lookup_count` of the rename's two lookups. Both of them can find the same inode."""
    interceptor = use_intercepted_mount(testbed)
    source = testbed.remote / "pending"
    source.mkdir() if kind == "directory" else source.touch()
    if kind == "open file":
        testbed.open_file(testbed.local / "pending", os.O_RDONLY)
    directory = testbed.open_file(testbed.local.directory, os.O_RDONLY | os.O_DIRECTORY).descriptor
    assert os.listdir(directory) == ["pending"]
    winners = []

    def rename_before_lookup(body, forward):
        if not winners and has_entry_key(body, ["pending", "claimed"][lookup_count]):
            winners.append(source.rename(testbed.remote / "claimed"))
        return forward()

    with interceptor.use_rule(rename_before_lookup), expect_errno(errno.ENOENT):
        os.rename("pending", "claimed", src_dir_fd=directory, dst_dir_fd=directory)
    assert winners
    assert os.listdir(directory) == ["claimed"]


def test_rename_between_two_links_of_one_file_changes_nothing(testbed):
    contents = testbed.publish_file(size=10)
    os.link(testbed.remote / "model", testbed.remote / "link")
    file = testbed.open_file(testbed.local / "model", expected=contents)
    file.path.rename(testbed.local / "link")
    contents = file.write_random(0, 10)
    assert read_tree(testbed.local.directory) == {"model": contents, "link": contents}
    file.close()
    assert read_tree(testbed.remote.directory) == {"model": contents, "link": contents}


def test_host_reads_its_commit_that_went_to_a_replacement_which_it_has_open(testbed):
    writer, _ = testbed.open_base_file(size=1000)
    reader, _ = testbed.open_base_file(os.O_RDONLY, "candidate", 2000)
    (testbed.remote / "candidate").rename(testbed.remote / "model")
    expected = writer.write_random(0, 10)
    writer.close()
    time.sleep(ATTRIBUTE_CACHE_SECONDS)
    assert_same_bytes(writer.path.read_bytes(), expected)
    reader.assert_contents()
    testbed.assert_head(expected)


def test_open_succeeds_if_the_file_is_replaced_after_every_lookup(testbed):
    interceptor = use_intercepted_mount(testbed)
    versions = [testbed.publish_file(size=100)]

    def replace_after_read(body, forward):
        reply = forward()
        if has_entry_key(body, "model"):
            versions.append(testbed.publish_file("tmp", 100 + len(versions)))
            (testbed.remote / "tmp").rename(testbed.remote / "model")
            if len(versions) % 6 == 0:
                interceptor.intercept = lambda body, forward: forward()
        return reply

    with interceptor.use_rule(replace_after_read):
        assert (testbed.local / "model").read_bytes() in versions
    assert len(versions) > 2


def test_open_succeeds_however_long_the_metadata_takes_while_the_head_moves(testbed):
    """As in an election of etcd's leader."""
    interceptor = use_intercepted_mount(testbed)
    versions = [testbed.publish_file(size=100)]
    directory = testbed.open_file(testbed.local.directory, os.O_RDONLY | os.O_DIRECTORY).descriptor
    os.stat("model", dir_fd=directory)
    versions.append(testbed.publish_file(size=101))
    available_time = time.monotonic() + 3
    pin_count = 0

    def commit_and_delay(body, forward):
        nonlocal pin_count
        versions.append(testbed.publish_file(size=100 + len(versions)))
        if pin_count > 0 and time.monotonic() < available_time:
            return None
        pin_count += b"request_put" in body
        return forward()

    with interceptor.use_rule(commit_and_delay), open(os.open("model", os.O_RDONLY, dir_fd=directory), "rb") as file:
        assert file.read() in versions[1:]


@contextlib.contextmanager
def bind_file(source, target):
    target.touch()
    call_in_process(subprocess.run, ["mount", "--bind", source, target], check=True)
    try:
        yield target
    finally:
        call_in_process(subprocess.run, ["umount", "--lazy", target], check=True)


@requires_root
def test_bind_mount_of_one_file_follows_commits_in_place(testbed, tmp_path):
    testbed.publish_file(size=5000)
    with bind_file(testbed.local / "model", tmp_path / "bound") as bound:
        for size in (9000, 100, 100):
            contents = testbed.publish_file(size=size)
            file = testbed.open_file(bound, os.O_RDWR | os.O_APPEND, contents + b"appended")
            os.write(file.descriptor, b"appended")
            assert os.lseek(file.descriptor, 0, os.SEEK_CUR) == len(file.expected)
            with Mapping(file.descriptor, len(file.expected), mmap.MAP_PRIVATE) as mapping:
                assert_same_bytes(mapping.load(), file.expected)
            assert_same_bytes((testbed.local / "model").read_bytes(), file.expected)
            file.close()
            assert_same_bytes((testbed.remote / "model").read_bytes(), file.expected)


@requires_root
@pytest.mark.parametrize("host_name", ["local", "remote"])
@pytest.mark.parametrize("was_read", [False, True])
def test_bind_mount_of_one_file_keeps_the_old_file_after_a_rename_over_it(testbed, tmp_path, host_name, was_read):
    host = getattr(testbed, host_name)
    old_contents = testbed.publish_file(size=5000)
    with bind_file(testbed.local / "model", tmp_path / "bound") as bound:
        if was_read:
            assert bound.read_bytes() == old_contents
        old_contents = testbed.publish_file(size=6000)
        new_contents = testbed.publish_file("tmp", 100)
        (host / "tmp").rename(host / "model")
        assert (testbed.local / "model").read_bytes() == new_contents
        assert bound.read_bytes() == old_contents
        testbed.cluster.run_with_config("gc")
        reader = testbed.open_file(bound, os.O_RDONLY, old_contents)
        reader.assert_contents()
        with expect_errno(errno.ESTALE):
            bound.write_bytes(b"must not reach the replacement")
        assert (testbed.remote / "model").read_bytes() == new_contents


def test_reopen_through_proc_gets_the_newest_commit(testbed):
    testbed.publish_file(size=1000)
    path_descriptor = testbed.open_file(testbed.local / "model", os.O_PATH).descriptor
    for size in (2000, 500):
        contents = testbed.publish_file(size=size)
        with open(f"/proc/self/fd/{path_descriptor}", "rb") as file:
            assert file.read() == contents


def replace_by_rename(testbed):
    contents = testbed.publish_file("tmp", 2 * MIB)
    (testbed.remote / "tmp").rename(testbed.remote / "model")
    return contents


def overwrite_in_place(testbed):
    return testbed.publish_file(size=2 * MIB)


@pytest.mark.parametrize("publish", [overwrite_in_place, replace_by_rename])
@pytest.mark.parametrize(
    "open_flags, mapping_flags, protection",
    [
        (os.O_RDONLY, mmap.MAP_PRIVATE, mmap.PROT_READ | mmap.PROT_WRITE),
        (os.O_RDWR, mmap.MAP_PRIVATE, mmap.PROT_READ),
        (os.O_RDONLY, mmap.MAP_SHARED, mmap.PROT_READ),
    ],
)
def test_mapping_without_a_descriptor_keeps_its_bytes_and_hides_no_commit(
    testbed, publish, open_flags, mapping_flags, protection
):
    contents = testbed.publish_file(size=MIB)
    with contextlib.ExitStack() as stack:
        mappings = []
        for _ in range(3):
            file = testbed.open_file(testbed.local / "model", open_flags, contents)
            mappings.append((stack.enter_context(Mapping(file.descriptor, MIB, mapping_flags, protection)), contents))
            file.assert_contents()
            file.close()
            contents = publish(testbed)
        file = testbed.open_file(file.path, expected=contents)
        file.write_random(0, 100)
        file.close()
        testbed.assert_head(file.expected)
        testbed.cluster.run_with_config("gc", "--keep", "1")
        for mapping, mapped_contents in mappings:
            assert_same_bytes(mapping.load(), mapped_contents[:MIB])


@pytest.mark.parametrize("holder", ["duplicate", "shared mapping"])
def test_duplicate_or_writable_shared_mapping_holds_its_host(testbed, holder):
    file, base = testbed.open_base_file(size=MIB)
    with Mapping(file.descriptor, MIB, mmap.MAP_PRIVATE if holder == "duplicate" else mmap.MAP_SHARED):
        file.close_duplicate() if holder == "duplicate" else file.close()
        contents = testbed.publish_file(size=MIB)
        assert_same_bytes(file.path.read_bytes(), base)
    file.close()
    wait_until(lambda: file.path.read_bytes() == contents, "the new revision", timeout=VISIBILITY_SECONDS)


def dirty_separate_pages(connection, path, size):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, size)
    with Mapping(descriptor, size) as mapping:
        for offset in range(0, size, 8 * KIB):
            mapping.store(offset, generate_bytes(4 * KIB))
        mapping.msync()


def test_closed_file_is_not_stale_while_blocked_writeback_delays_its_release(testbed):
    """The kernel queues RELEASE behind page writeback, and sends only so many such requests at a time."""
    testbed.use_private_mount({"mount.staging_size": "8MiB"})
    old_contents, new_contents = testbed.publish_file(size=10), testbed.publish_file("tmp", 20)
    with testbed.stall_store("puts") as wait_for_stall:
        child = testbed.start_process(dirty_separate_pages, testbed.local / "tensor", 64 * MIB)
        wait_for_stall()
        wait_until(
            lambda: testbed.local.get_stats()["background_requests"] >= MAX_BACKGROUND_COUNT, "a full background queue"
        )
        assert (testbed.local / "model").read_bytes() == old_contents
        (testbed.remote / "tmp").rename(testbed.remote / "model")
        assert (testbed.local / "model").read_bytes() == new_contents
    assert child.wait_for_exit() == 0


def test_closed_file_is_not_stale_while_read_ahead_delays_its_release(testbed):
    testbed.publish_file(size=MIB)
    with testbed.stall_store("gets") as wait_for_stall:
        with open(testbed.local / "model", "rb") as file:
            os.posix_fadvise(file.fileno(), 0, MIB, os.POSIX_FADV_WILLNEED)
            wait_for_stall()
        contents = testbed.publish_file(size=10)
        reopened_file = testbed.open_file(testbed.local / "model", expected=contents)
    reopened_file.assert_contents()


def test_stat_of_a_listed_name_reads_no_metadata(testbed):
    interceptor = use_intercepted_mount(testbed)
    (testbed.remote / "a/b").mkdir(parents=True)
    testbed.publish_file("a/b/model", 10)
    path = testbed.local / "a/b/model"
    lookup_times = []

    def record_lookup(body, forward):
        if has_entry_key(body, "model"):
            lookup_times.append(time.monotonic())
        return forward()

    start_time = time.monotonic()
    with interceptor.use_rule(record_lookup):
        assert [path.stat().st_size for _ in range(500)] == [10] * 500
    assert 1 <= len(lookup_times) <= 2 + 4 * (time.monotonic() - start_time) / ATTRIBUTE_CACHE_SECONDS


def repeat_writable_open(connection, path):
    """Reports each errno. Its low priority prolongs the time between a lookup and the OPEN."""
    use_shared_cpu(niceness=19)
    while True:
        if error_number := get_errno(lambda: os.close(os.open(path, os.O_RDWR))):
            connection.send(error_number)
        time.sleep(random.uniform(0, 0.01))


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a race: the kernel repeats an open only once")
def test_preempted_open_for_writing_succeeds_beside_replacements_and_a_reader(testbed):
    testbed.publish_file(size=100)

    def replace_file():
        testbed.publish_file("tmp", 100)
        (testbed.remote / "tmp").rename(testbed.remote / "model")

    def hold_file():
        with contextlib.suppress(OSError), (testbed.local / "model").open("rb"):
            time.sleep(random.uniform(0, 0.02))
        time.sleep(random.uniform(0, 0.02))

    openers = [testbed.start_process(repeat_writable_open, testbed.local / "model") for _ in range(4)]
    with repeat_in_background(replace_file, hold_file):
        ready_connections = multiprocessing.connection.wait([opener.connection for opener in openers], timeout=30)
    assert [connection.recv() for connection in ready_connections] == []
