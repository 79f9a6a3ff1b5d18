"""What a host sees, and what it commits, while other hosts change the same file."""

import contextlib
import mmap
import os
import signal
import threading
import time
from pathlib import Path

import pytest

from harness.cluster import wait_until
from support.file_model import (
    ATTRIBUTE_CACHE_SECONDS,
    CHUNK_SIZE,
    FILE_SIZE,
    KIB,
    MIB,
    Mapping,
    assert_same_bytes,
    generate_bytes,
    repeat_in_background,
    run_concurrently,
)
from support.interceptors import use_intercepted_mount

VISIBILITY_SECONDS = 10
REMOTE_SIZES = {"shorter": CHUNK_SIZE + 5, "longer": FILE_SIZE + CHUNK_SIZE + 5, "equal": FILE_SIZE}


def run_in_pid_namespace(connection, command):
    os.execvp("unshare", ["unshare", "--pid", "--kill-child=SIGTERM", *command])


def wait_for_visibility(path, old_contents, new_contents):
    """Fails if an open that starts after the visibility bound is still old, or if any read is a mixture."""
    deadline = time.monotonic() + VISIBILITY_SECONDS
    while True:
        is_overdue = time.monotonic() > deadline
        contents = path.read_bytes()
        if contents != old_contents or is_overdue:
            return assert_same_bytes(contents, new_contents)


@pytest.mark.parametrize("remote_size", REMOTE_SIZES)
def test_remote_revision_under_open_handles_changes_nothing(testbed, remote_size):
    file, base = testbed.open_base_file()
    file.assert_range(0, 100 * KIB)
    file.write_random()
    remote_revision = testbed.publish_file(size=REMOTE_SIZES[remote_size])
    time.sleep(ATTRIBUTE_CACHE_SECONDS)
    assert file.path.stat().st_size == FILE_SIZE
    assert [entry.stat().st_size for entry in os.scandir(testbed.local.directory)] == [FILE_SIZE]
    testbed.open_file(file.path, os.O_RDONLY, file.expected).assert_contents()
    assert testbed.local.get_fetched_bytes() >= FILE_SIZE - 2 * MIB
    file.truncate(FILE_SIZE + MIB)
    file.assert_contents()
    file.fsync()
    testbed.assert_history(base, remote_revision, file.expected)


def test_open_racing_remote_commits_builds_on_one_base(testbed):
    published = {}

    def publish_revision():
        size = 50 * KIB + len(published) * 7919 % (200 * KIB)
        contents = generate_bytes(size)
        published[contents[1000:1016]] = contents
        (testbed.remote / "model").write_bytes(contents)

    def read_revision():
        contents = (testbed.local / "model").read_bytes()
        assert_same_bytes(contents[1000:], published[contents[1000:1016]][1000 : max(len(contents), 40 * KIB)])

    def publish_at_most_500_revisions():
        if len(published) < 500:
            publish_revision()
        else:
            time.sleep(0.01)

    publish_revision()
    changes = []
    with repeat_in_background(publish_at_most_500_revisions):
        for index in range(40):
            # Each truncation has a new size, because one that keeps the size commits no revision.
            changes.append(generate_bytes(1000) if index % 2 else 40 * KIB + 40 - index)
            if isinstance(changes[-1], bytes):
                with open(testbed.local / "model", "r+b") as file:
                    file.write(changes[-1])
            else:
                os.truncate(testbed.local / "model", changes[-1])
            run_concurrently(lambda _: read_revision(), range(4))
    log = testbed.get_log()
    revisions = dict(zip((entry["sequence"] for entry in log), testbed.read_history(), strict=True))
    local_entries = [entry for entry in log if entry["host"] != log[0]["host"]]
    for entry, change in zip(local_entries, changes, strict=True):
        base = revisions[entry["base_sequence"]]
        expected = change + base[1000:] if isinstance(change, bytes) else base[:change]
        assert_same_bytes(revisions[entry["sequence"]], expected)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can create a PID namespace")
def test_opens_race_remote_commits_when_the_daemon_is_in_its_own_pid_namespace(testbed):
    """As in a container that serves the host: the kernel then reports the thread ID of every caller as 0."""
    testbed.use_private_mount()
    command = Path(f"/proc/{testbed.local.get_pid()}/cmdline").read_text().split("\0")[:-1]
    testbed.cluster.kill(testbed.local.name, signal.SIGTERM)
    testbed.is_cluster_reusable = False
    child = testbed.start_process(run_in_pid_namespace, command)
    wait_until(lambda: os.path.ismount(testbed.local.mountpoint), "the mount")

    def read_during_commits(name):
        versions = [testbed.publish_file(name, 1000)]

        def publish_version():
            versions.append(generate_bytes(1000))
            (testbed.remote / name).write_bytes(versions[-1])

        with repeat_in_background(publish_version):
            for _ in range(50):
                assert (testbed.local / name).read_bytes() in versions

    try:
        run_concurrently(read_during_commits, [f"model-{index}" for index in range(4)])
    finally:
        child.process.kill()
        wait_until(lambda: not os.path.ismount(testbed.local.mountpoint), "the unmount")


@pytest.mark.parametrize("has_committed", [False, True])
def test_flush_with_nothing_new_keeps_the_remote_commit(testbed, has_committed):
    file, base = testbed.open_base_file()
    revisions = [base, file.write_random()] if has_committed else [base]
    file.fsync()
    remote_revision = testbed.publish_file()
    file.fsync()
    file.close()
    assert_same_bytes(file.path.read_bytes(), remote_revision)
    testbed.assert_history(*revisions, remote_revision)


def test_rewriting_equal_bytes_still_commits(testbed):
    file, base = testbed.open_base_file()
    file.write(CHUNK_SIZE, base[CHUNK_SIZE : 2 * CHUNK_SIZE])
    remote_revision = testbed.publish_file()
    file.fsync()
    testbed.assert_history(base, remote_revision, base)


def test_handles_and_mappings_pin_their_revision_until_the_last_is_gone(testbed):
    file, base = testbed.open_base_file(os.O_RDONLY)
    mapped_file, mapped_base = testbed.open_base_file(name="mapped")
    file.assert_range(0, FILE_SIZE // 2)
    with Mapping(mapped_file.descriptor, FILE_SIZE) as mapping:
        mapped_file.close()
        assert_same_bytes(mapping.load(0, MIB), mapped_base[:MIB])
        remote_revision, remote_mapped_revision = testbed.publish_file(), testbed.publish_file("mapped")
        time.sleep(1.5 * VISIBILITY_SECONDS)
        assert_same_bytes(file.path.read_bytes(), base)
        file.assert_contents()
        assert_same_bytes(mapped_file.path.read_bytes(), mapped_base)
        assert_same_bytes(mapping.load(), mapped_base)
    file.close()
    wait_for_visibility(mapped_file.path, mapped_base, remote_mapped_revision)
    wait_for_visibility(file.path, base, remote_revision)


def test_revision_with_the_same_size_and_mtime_replaces_cached_pages(testbed):
    path = testbed.local / "model"
    contents = testbed.publish_file()
    mtime_ns = path.stat().st_mtime_ns
    for mapped_length in (FILE_SIZE, FILE_SIZE // 2, FILE_SIZE):
        file = testbed.open_file(path, os.O_RDONLY, contents)
        file.assert_contents()
        with Mapping(file.descriptor, mapped_length, protection=mmap.PROT_READ) as mapping:
            assert_same_bytes(mapping.load(), contents[:mapped_length])
        file.close()
        remote_file = testbed.open_file(testbed.remote / "model", expected=contents)
        contents = remote_file.write_random(0, FILE_SIZE)
        os.utime(remote_file.descriptor, ns=(mtime_ns, mtime_ns))
        remote_file.close()
        assert remote_file.path.stat().st_mtime_ns == mtime_ns


@pytest.mark.parametrize("remote_size", [5000, 100])
def test_open_after_a_cached_stat_takes_size_and_bytes_from_the_newest_commit(testbed, remote_size):
    base = testbed.publish_file(size=1000)
    assert (testbed.local / "model").stat().st_size == 1000
    remote_revision = testbed.publish_file(size=remote_size)
    file = testbed.open_file(testbed.local / "model", os.O_RDWR | os.O_APPEND, remote_revision)
    file.assert_contents()
    os.write(file.descriptor, b"appended")
    file.close()
    testbed.assert_history(base, remote_revision, remote_revision + b"appended")


def test_open_sees_the_newest_commit_at_once(testbed):
    expected = b""
    for index in range(200):
        with open((testbed.local, testbed.remote)[index % 2] / "model", "a+b", buffering=0) as file:
            assert os.pread(file.fileno(), MIB, 0) == expected
            expected += f"{index}\n".encode()
            file.write(f"{index}\n".encode())
    testbed.assert_head(expected)


def test_open_sees_the_newest_commit_after_another_process_abandoned_an_open(testbed):
    """The kernel retries an open of an outdated inode. A kill, or here a new mode, can end it after the lookup."""
    testbed.publish_file(size=1000)
    (testbed.remote / "model").chmod(0o755)
    assert (testbed.local / "model").stat().st_size == 1000
    testbed.publish_file(size=2000)
    (testbed.remote / "model").chmod(0o644)
    with pytest.raises(PermissionError):
        os.posix_spawn(testbed.local / "model", ["model"], {})
    expected = testbed.publish_file(size=3000)
    assert_same_bytes((testbed.local / "model").read_bytes(), expected)


def test_cached_attributes_and_names_expire_within_a_second(testbed):
    for name in ("model", "removed", "listed"):
        testbed.publish_file(name, 1000)
    assert [entry.stat().st_size for entry in os.scandir(testbed.local.directory)] == [1000] * 3
    time.sleep(ATTRIBUTE_CACHE_SECONDS / 2)
    assert (testbed.local / "model").stat().st_size == 1000 and (testbed.local / "removed").exists()
    testbed.publish_file("model", 2000)
    (testbed.remote / "listed").chmod(0o600)
    (testbed.remote / "removed").unlink()
    time.sleep(ATTRIBUTE_CACHE_SECONDS)
    assert (testbed.local / "model").stat().st_size == 2000
    assert (testbed.local / "listed").stat().st_mode & 0o777 == 0o600
    assert not (testbed.local / "removed").exists()


def test_delayed_metadata_replies_never_restore_an_older_revision(testbed):
    interceptor = use_intercepted_mount(testbed)
    path = testbed.local / "model"
    testbed.publish_file(size=1000)
    delayed_replies = threading.Semaphore(0)

    def delay_reads(body, forward):
        reply = forward()
        if b"request_put" not in body:
            delayed_replies.release()
            time.sleep(0.1)
        return reply

    def list_directory():
        for entry in os.scandir(testbed.local.directory):
            entry.stat()

    revisions = [generate_bytes(2000 + 1000 * index) for index in range(6)]
    with interceptor.use_rule(delay_reads), repeat_in_background(path.stat, list_directory, list_directory):
        for contents in revisions:
            path.write_bytes(contents)
            for _ in range(3):
                assert path.stat().st_size == len(contents)
                assert_same_bytes(path.read_bytes(), contents)
                assert delayed_replies.acquire(timeout=60)
    (testbed.remote / "model").write_bytes(revisions[0])
    assert_same_bytes(path.read_bytes(), revisions[0])


def test_concurrent_commits_replace_each_other_whole(testbed):
    file, base = testbed.open_base_file()
    remote_file = testbed.open_file(testbed.remote / "model", expected=base)
    first_revision = file.write_random(0, MIB)
    remote_file.write_random(2 * CHUNK_SIZE, MIB)
    file.fsync()
    remote_file.fsync()
    testbed.assert_history(base, first_revision, remote_file.expected)
    file.write_random(3 * CHUNK_SIZE, MIB)
    file.fsync()
    testbed.assert_history(base, first_revision, remote_file.expected, file.expected)


def test_simultaneous_commits_never_interleave(testbed):
    base = testbed.publish_file(size=MIB)
    files = [testbed.open_file(host / "model", expected=base) for host in (testbed.local, testbed.remote)]

    def commit_revisions(file):
        revisions = []
        for index in range(25):
            revisions.append(file.write_random(index * 40 * KIB, 30 * KIB))
            file.fsync()
        return revisions

    expected_histories = run_concurrently(commit_revisions, files)
    history = list(testbed.read_history())
    assert len(history) == 51
    for expected_history in expected_histories:
        assert [*map(history.index, expected_history)] == sorted(map(history.index, expected_history))
    testbed.assert_head(history[-1])


def test_sharded_checkpoint_is_whole_once_its_index_is_visible(testbed):
    hosts = [testbed.remote, *(testbed.add_host() for _ in range(3))]
    shards = [generate_bytes(5 * MIB + index) for index in range(len(hosts))]
    index_path = testbed.local / "step/index.json"

    def write_shard(index):
        (hosts[index] / "step").mkdir(exist_ok=True)
        with open(hosts[index] / f"step/shard-{index}", "wb", buffering=0) as file:
            file.write(shards[index])
            os.fsync(file.fileno())

    def probe_shards():
        for index in range(len(hosts)):
            with contextlib.suppress(FileNotFoundError):
                (testbed.local / f"step/shard-{index}").stat()
        assert not index_path.exists()

    with repeat_in_background(probe_shards):
        run_concurrently(write_shard, range(len(hosts)))
    (hosts[0] / "step/index.tmp").write_bytes(b"[0, 1, 2, 3]")
    (hosts[0] / "step/index.tmp").rename(hosts[0] / "step/index.json")
    wait_until(index_path.exists, "the index", timeout=VISIBILITY_SECONDS)
    assert index_path.read_bytes() == b"[0, 1, 2, 3]"
    assert len(os.listdir(index_path.parent)) == len(hosts) + 1
    for index, shard in enumerate(shards):
        assert_same_bytes((testbed.local / f"step/shard-{index}").read_bytes(), shard)
