"""The keys of `sparsefs policy`, and how files inherit them."""

import errno
import fcntl
import json
import mmap
import os
import signal
import sqlite3
import subprocess
import time
from contextlib import closing

import pytest

from harness.cluster import format_overrides
from harness.processes import wait_until
from support.file_model import (
    MIB,
    TIMEOUT_SECONDS,
    BackgroundCall,
    expect_errno,
    generate_bytes,
    repeat_in_background,
    requires_shared_mappings,
    run_concurrently,
)
from support.interceptors import use_intercepted_mount
from support.jobs import WRITE_DELTA, Job, apply_delta, assert_unpublished, sync_path, write_unpublished_file
from support.maintenance_support import collect_garbage

DEFAULT_POLICY = {
    "commit": "close",
    "conflict": "replace",
    "visibility": "host",
    "locks": "cluster",
    "keep_revisions": None,
    "keep_for": None,
    "own_keys": [],
}
# What follows half of a save.
INTERRUPTIONS = {
    "close": "os.close(fd); sys.exit()",
    "keyboard_interrupt": "raise KeyboardInterrupt",
    "sigterm_handler": "signal.signal(signal.SIGTERM, lambda *_: os._exit(143)); signal.raise_signal(signal.SIGTERM)",
    "closed_duplicate": "os.close(os.dup(fd)); os.kill(os.getpid(), 9)",
    "other_opener": "subprocess.run(['sh', '-c', ': <> \"$0\"', path]); os.kill(os.getpid(), 9)",
    "exception_under_flock": "fcntl.flock(fd, fcntl.LOCK_EX); 1 / 0",
    "exit_under_range_lock": "fcntl.lockf(fd, fcntl.LOCK_EX, 1); sys.exit()",
    "kill_under_range_lock": "fcntl.lockf(fd, fcntl.LOCK_EX, 1); os.kill(os.getpid(), 9)",
    "mapping": "mapping = mmap.mmap(fd, 0); os.close(fd); mapping[0] = ord('x'); sys.exit()",
}


def set_policy(testbed, *settings, name=""):
    testbed.cluster.run("policy", "set", testbed.remote / name, *settings)


def get_policy(cluster, path):
    return json.loads(cluster.run("policy", "show", path, "--json").stdout)


def write_synced_file(path, contents, mode="wb"):
    with path.open(mode, buffering=0) as file:
        file.write(contents)
        os.fsync(file)


def test_policy_is_inherited_key_by_key_on_every_host(testbed):
    (testbed.local / "run/step").mkdir(parents=True)
    (testbed.local / "run/step/old").touch()
    assert get_policy(testbed.cluster, testbed.local / "run/step/old") == DEFAULT_POLICY
    set_policy(testbed, "keep_revisions=20", "keep_for=48h", name="run")
    set_policy(testbed, "commit=fsync", "keep_revisions=3")
    (testbed.local / "run/step/new").touch()
    expected = DEFAULT_POLICY | {"commit": "fsync", "keep_revisions": 20, "keep_for": "2d"}
    subdirectory_host = testbed.add_host({"mount.subdirectory": f"/{testbed.local.directory.name}/run/step"})
    for directory in (testbed.local / "run/step", subdirectory_host.mountpoint):
        assert [get_policy(testbed.cluster, directory / name) for name in ("", "old", "new")] == [expected] * 3
    set_policy(testbed, "keep_revisions=inherit", name="run")
    assert get_policy(testbed.cluster, testbed.local / "run")["own_keys"] == ["keep_for"]
    assert get_policy(testbed.cluster, testbed.local / "run/step/old") == expected | {"keep_revisions": 3}


def test_renamed_file_or_directory_takes_the_policy_of_its_new_parent(testbed):
    for name in ("logs", "run/step"):
        (testbed.local / name).mkdir(parents=True)
    (testbed.local / "run/step/log").touch()
    set_policy(testbed, "commit=always", name="logs")
    (testbed.local / "run").rename(testbed.local / "logs/run")
    assert get_policy(testbed.cluster, testbed.remote / "logs/run/step/log")["commit"] == "always"
    (testbed.local / "logs/run/step/log").rename(testbed.local / "log")
    assert get_policy(testbed.cluster, testbed.remote / "log") == DEFAULT_POLICY


def test_invalid_policy_command_changes_nothing(testbed):
    (testbed.local / "file").touch()
    read_only_host = testbed.add_host({"mount.read_only": True})
    for path, setting, message in [
        (testbed.local / "", "conflict=merge", "conflict must be replace, refuse, append or inherit"),
        (testbed.local / "", "size=1", "is not a policy key"),
        (testbed.local / "", "conflict", "is not KEY=VALUE"),
        (testbed.local / "file", "conflict=refuse", "only be set on a directory"),
        (testbed.local / ".sparsefs", "conflict=refuse", "read-only"),
        (read_only_host / "", "conflict=refuse", "read-only"),
    ]:
        result = testbed.cluster.run("policy", "set", path, "commit=fsync", setting, check=False)
        assert result.returncode == 1
        assert message in result.stderr
    assert get_policy(testbed.cluster, testbed.remote / "file") == DEFAULT_POLICY


def test_retention_keys_apply_and_a_backup_restores_them(start_cluster):
    cluster = start_cluster(mounts=1, meta=1, maintenance=0)
    settings = {"few": ["keep_revisions=2"], "many": ["keep_revisions=9"], "aged": ["keep_revisions=1", "keep_for=1h"]}
    paths = [cluster.mounts[0] / name / "model" for name in settings]
    for path in paths:
        path.parent.mkdir()
        cluster.run("policy", "set", path.parent, *settings[path.parent.name])
        for index in range(10):
            path.write_bytes(b"%d" % index)
    collect_garbage(cluster)
    assert [len(cluster.get_log(path)) for path in paths] == [2, 9, 10]
    backup_path = cluster.directory / "backup"
    cluster.run_with_config("metadata", "backup", backup_path)
    cluster.run("policy", "set", paths[0].parent, "keep_revisions=5")
    cluster.run_with_config("metadata", "restore", backup_path, "--overwrite")
    cluster.restart("mount-0")
    assert get_policy(cluster, paths[0])["keep_revisions"] == 2
    cluster.restart("mount-0", is_cold=True)
    assert get_policy(cluster, paths[0])["keep_revisions"] == 2


def test_interrupted_save_is_a_draft_with_commit_fsync(testbed):
    bases = {name: testbed.publish_file(name, 2 * MIB) for name in INTERRUPTIONS}
    set_policy(testbed, "commit=fsync")
    for name, base in bases.items():
        job = Job(testbed, name).run_statements(WRITE_DELTA)
        job.send_statements(INTERRUPTIONS[name])
        job.process.wait(TIMEOUT_SECONDS)
        assert (testbed.local / name).read_bytes() == base, name
        testbed.assert_draft(base, apply_delta(base), name)


@pytest.mark.parametrize(
    "call",
    [
        "os.fsync(fd)",
        "mmap.mmap(fd, 0).flush()",
        "fcntl.flock(fd, fcntl.LOCK_EX); fcntl.flock(fd, fcntl.LOCK_UN)",
        "os.rename(path, path + '.new'); os.rename(path + '.new', path)",
    ],
)
def test_sync_unlock_and_rename_publish_with_commit_fsync(testbed, call):
    base = testbed.publish_file(size=2 * MIB)
    set_policy(testbed, "commit=fsync")
    parent = Job(testbed).run_statements("fd = os.open(path, os.O_RDWR)")
    Job(testbed).run_statements(WRITE_DELTA).exit_process()
    assert (testbed.remote / "model").read_bytes() == base
    parent.run_statements(call)
    assert (testbed.remote / "model").read_bytes() == apply_delta(base)


def test_killed_save_of_a_new_name_is_unreadable_with_commit_fsync(testbed):
    set_policy(testbed, "commit=fsync")
    Job(testbed).run_statements("file = open(path, 'wb', 0); file.write(b'half')").kill_process()
    with expect_errno(errno.EIO):
        (testbed.local / "model").rename(testbed.local / "final")
    with expect_errno(errno.EIO):  # As the copy by which shutil.move answers that error.
        (testbed.local / "model").read_bytes()
    for host in (testbed.local, testbed.cold):
        with expect_errno(errno.EIO):
            (host / "model").read_bytes()
    wait_until(lambda: list(testbed.read_history()) == [b"half"], "the draft")
    assert not testbed.get_log()[0]["was_head"]


def test_next_save_never_joins_an_unsynced_close(testbed):
    set_policy(testbed, "commit=fsync")
    path = testbed.local / "model"
    write_synced_file(path, b"00")
    for index in range(20):
        with path.open("r+b") as file:
            file.write(b"xx")
        with path.open("r+b", buffering=0) as file:
            file.write(bytes([index]))
            with expect_errno(errno.EIO):  # It reports the unsynced close of the same process.
                os.fsync(file)
            os.fsync(file)
        assert (testbed.remote / "model").read_bytes() == bytes([index]) + b"0"


def test_rename_or_sync_after_close_publishes_only_a_new_file(testbed):
    set_policy(testbed, "commit=fsync")
    for index in range(5):
        contents = generate_bytes(MIB + index)
        (testbed.local / "temporary").write_bytes(contents)
        (testbed.local / "temporary").replace(testbed.local / "model")
        assert [(host / "model").read_bytes() for host in (testbed.local, testbed.remote)] == [contents] * 2
    (testbed.local / "copy").write_bytes(b"copy")
    sync_path(testbed.local / "copy")
    assert [(host / "copy").read_bytes() for host in (testbed.local, testbed.remote)] == [b"copy"] * 2
    assert testbed.cluster.get_log(testbed.remote / "copy")[0]["is_synced"]
    for publish_file in (sync_path, lambda path: path.rename(testbed.local / "previous")):
        (testbed.local / "model").write_bytes(b"half")
        with expect_errno(errno.EIO):
            publish_file(testbed.local / "model")
        assert (testbed.remote / "model").read_bytes() == contents


def test_sync_after_close_never_publishes_over_a_later_commit(testbed):
    set_policy(testbed, "commit=fsync")
    write_unpublished_file(testbed.local / "model", b"half")
    wait_until(lambda: (testbed.local / "model").stat().st_size == 0, "the discard")
    wait_until(testbed.get_log, "the draft")
    assert (testbed.cold / "model").stat().st_size == 0
    assert not any(entry["was_head"] for entry in testbed.get_log())
    write_synced_file(testbed.remote / "model", b"complete")
    with expect_errno(errno.EIO):
        sync_path(testbed.local / "model")
    sync_path(testbed.local / "model")
    testbed.assert_head(b"complete")


@pytest.mark.skipif(os.geteuid() != 0, reason="PID namespaces need root")
def test_commit_fsync_needs_no_procfs(testbed, tmp_path):
    base = testbed.publish_file()
    set_policy(testbed, "commit=fsync")
    mountpoint = tmp_path / "mountpoint"
    mountpoint.mkdir()
    overrides = format_overrides({"mount.mountpoint": mountpoint, "mount.data_directory": tmp_path / "data"})
    command = [testbed.cluster.binary, "mount", "--config", testbed.cluster.config_path, *overrides]
    with subprocess.Popen(["unshare", "--pid", "--fork", "--kill-child", *command]):
        try:
            path = mountpoint / testbed.local.directory.name / "model"
            wait_until(path.exists, "the mount")
            Job(testbed, path).run_statements(WRITE_DELTA).kill_process()
            assert path.read_bytes() == base
            testbed.assert_draft(base, apply_delta(base))
            write_synced_file(path, b"complete")
            testbed.assert_head(b"complete")
        finally:
            subprocess.run(["umount", "--lazy", mountpoint])


def test_stopped_mount_follows_the_commit_policy(testbed):
    testbed.use_private_mount()
    for policy, mode in (("fsync", "ab"), ("always", "r+b")):
        (testbed.remote / policy).mkdir()
        set_policy(testbed, f"commit={policy}", name=policy)
        write_synced_file(testbed.remote / policy / "model", b"base")
        Job(testbed, f"{policy}/model").run_statements(f"file = open(path, {mode!r}, 0); file.write(b'K')")
    testbed.cluster.kill(testbed.local.name, signal.SIGTERM)
    testbed.assert_draft(b"base", b"baseK", "fsync/model")
    testbed.assert_head(b"Kase", "always/model")


def test_killed_edit_of_a_synced_file_is_committed_with_commit_always(testbed):
    set_policy(testbed, "commit=always")
    write_synced_file(testbed.remote / "model", b"base")
    Job(testbed).run_statements("file = open(path, 'r+b', 0); file.write(b'K')").kill_process()
    wait_until(lambda: (testbed.remote / "model").read_bytes() == b"Kase", "the commit")


@pytest.mark.parametrize(
    ("has_idle_opener", "has_idle_mapper"),
    [
        pytest.param(False, False, id="running commit"),
        pytest.param(True, False, id="later commit"),
        pytest.param(False, True, id="idle mapper", marks=requires_shared_mappings),
    ],
)
def test_periodic_commit_of_a_killed_job_does_not_replace_a_later_change(testbed, has_idle_opener, has_idle_mapper):
    set_policy(testbed, "commit=always")
    write_synced_file(testbed.remote / "model", b"base")
    if has_idle_opener:
        Job(testbed).run_statements("fd = os.open(path, os.O_WRONLY)")
    if has_idle_mapper:
        Job(testbed).run_statements("mapping = mmap.mmap(os.open(path, os.O_RDWR), 0); mapping[0]")
    with testbed.stall_store("puts"):
        job = Job(testbed).run_statements("file = open(path, 'r+b', 0); file.write(b'K' * 100000)")
        if has_idle_opener:
            job.kill_process()
        time.sleep(4)  # A periodic commit begins within 3 s.
        if not has_idle_opener:
            job.kill_process()
        os.truncate(testbed.remote / "model", 0)
    wait_until(lambda: len(testbed.get_log()) > 2, "the revision of the killed job")
    assert not testbed.get_log()[-1]["was_head"]
    testbed.assert_draft(b"", b"K" * 100000)


@requires_shared_mappings
def test_kill_does_not_cancel_the_periodic_commit_of_a_living_mapper(testbed):
    set_policy(testbed, "commit=always")
    write_synced_file(testbed.remote / "model", b"base")
    mapper, reader = (
        Job(testbed).run_statements("mapping = mmap.mmap(os.open(path, os.O_RDWR), 0); mapping[0]") for _ in range(2)
    )
    write_synced_file(testbed.remote / "model", b"next")
    with testbed.stall_store("puts") as wait_for_stall:
        mapper.run_statements("mapping[:1] = b'M'")
        wait_for_stall()
        time.sleep(4)  # A periodic commit begins within 3 s.
        reader.kill_process()
    wait_until(lambda: (testbed.remote / "model").read_bytes() == b"Mase", "the periodic commit")


@requires_shared_mappings
@pytest.mark.parametrize("delay_seconds", [0, 4])
def test_periodic_commit_of_a_killed_mapper_without_a_descriptor_does_not_replace_a_later_change(
    testbed, delay_seconds
):
    set_policy(testbed, "commit=always")
    write_synced_file(testbed.remote / "model", b"base")
    job = Job(testbed).run_statements(
        "mapping = mmap.mmap(os.open(path, os.O_RDWR), 0); mapping[0]; os.closerange(3, 100)"
    )
    with testbed.stall_store("puts") as wait_for_stall:
        job.run_statements("mapping[:1] = b'K'")
        wait_for_stall()
        time.sleep(delay_seconds)  # A periodic commit begins within 3 s.
        job.kill_process()
        os.truncate(testbed.remote / "model", 0)
    wait_until(lambda: len(testbed.get_log()) > 2, "the revision of the killed job")
    testbed.assert_head(b"")


@pytest.mark.parametrize("has_remote_change", [False, True])
def test_kill_during_a_periodic_commit_fails_an_idle_writer_only_if_its_writes_are_lost(testbed, has_remote_change):
    set_policy(testbed, "commit=always")
    write_synced_file(testbed.remote / "model", b"base")
    idle_writer = Job(testbed).run_statements("fd = os.open(path, os.O_WRONLY)")
    with testbed.stall_store("puts"):
        job = Job(testbed).run_statements("file = open(path, 'r+b', 0); file.write(b'K' * 100000)")
        time.sleep(4)  # A periodic commit begins within 3 s.
        job.kill_process()
        if has_remote_change:
            os.truncate(testbed.remote / "model", 0)
    wait_until(lambda: len(testbed.get_log()) > 1 + has_remote_change, "the revision of the killed job")
    idle_writer.run_statements("os.write(fd, b'I'); os.fsync(fd)", errno.EIO if has_remote_change else None)
    testbed.assert_head(b"" if has_remote_change else b"I" + b"K" * 99999)


def test_open_log_and_mapping_are_committed_with_commit_always(testbed):
    testbed.use_private_mount()
    set_policy(testbed, "commit=always")
    (testbed.remote / "status").write_bytes(b"-")
    log_job = Job(testbed, "log").run_statements("file = open(path, 'ab', 0)")
    status_job = Job(testbed, "status").run_statements("mapping = mmap.mmap(os.open(path, os.O_RDWR), 0)")
    for expected in ([b"1", b"1"], [b"12", b"2"]):
        log_job.run_statements(f"file.write({expected[1]})")
        status_job.run_statements(f"mapping[:] = {expected[1]}")
        wait_until(
            lambda expected=expected: [(testbed.remote / name).read_bytes() for name in ("log", "status")] == expected,
            "the periodic commits",
        )
    testbed.cluster.kill(testbed.local.name)
    testbed.assert_history(b"1", b"12", name="log")


@pytest.mark.parametrize(("commit", "close_error"), [("close", errno.ESTALE), ("fsync", None)])
@pytest.mark.parametrize("successor_name", ["model", "temporary"])
def test_stale_flush_is_a_draft_with_conflict_refuse(testbed, commit, close_error, successor_name):
    base = testbed.publish_file()
    set_policy(testbed, "conflict=refuse", f"commit={commit}")
    job = Job(testbed).run_statements(WRITE_DELTA)
    write_synced_file(testbed.remote / successor_name, b"successor")
    (testbed.remote / successor_name).replace(testbed.remote / "model")
    job.run_statements("os.fsync(fd)", errno.ESTALE).run_statements("os.close(fd)", close_error)
    assert_unpublished(testbed, b"successor", apply_delta(base))
    job.run_statements(f"{WRITE_DELTA}; os.fsync(fd); os.pwrite(fd, b'y', 0); os.fsync(fd)")
    testbed.assert_head(b"y" + b"x" * (MIB - 1))


@pytest.mark.parametrize("visibility", ["host", "open"])
def test_hosts_lose_no_row_with_conflict_append(testbed, visibility):
    set_policy(testbed, "conflict=append", "commit=always", f"visibility={visibility}")
    hosts = [testbed.local, testbed.remote] * 2

    def append_rows(writer):
        for batch in range(3):
            with (hosts[writer] / "log").open("ab", buffering=0) as file:
                for index in range(10):
                    file.write(b"%d %d\n" % (writer, 10 * batch + index))
                    if index % 3 == 1:
                        os.fsync(file)

    run_concurrently(append_rows, range(len(hosts)))
    for host in hosts[:2]:
        rows = [tuple(map(int, line.split())) for line in (host / "log").read_bytes().splitlines()]
        assert sorted(rows, key=lambda row: row[0]) == [(writer, index) for writer in range(4) for index in range(30)]


@pytest.mark.parametrize("is_applied", [False, True])
def test_moved_append_applies_once_and_its_writer_keeps_its_own_bytes(testbed, is_applied):
    interceptor = use_intercepted_mount(testbed)
    set_policy(testbed, "conflict=append", "keep_revisions=1")
    first, second = generate_bytes(5 * MIB), generate_bytes(100)
    with (testbed.local / "model").open("a+b", buffering=0) as file:
        file.write(first)
        write_synced_file(testbed.remote / "model", b"remote", "ab")
        with interceptor.hold_commits(is_applied=is_applied) as wait_for_commit:
            call = BackgroundCall(os.fsync, file)
            wait_for_commit()
        call.result()
        assert (testbed.remote / "model").read_bytes() == b"remote" + first
        write_synced_file(testbed.remote / "model", b"rotated")
        collect_garbage(testbed.cluster)
        file.write(second)
        os.fsync(file)
        assert os.pread(file.fileno(), 6 * MIB, 0) == first + second
    assert (testbed.local / "model").read_bytes() == b"rotated" + second
    collect_garbage(testbed.cluster)
    testbed.assert_head(b"rotated" + second)


def test_write_without_o_append_replaces_with_conflict_append(testbed):
    set_policy(testbed, "conflict=append")
    with (testbed.local / "config").open("wb") as file:
        (testbed.remote / "config").write_bytes(b"remote")
        file.write(b"local")
    assert (testbed.remote / "config").read_bytes() == b"local"
    job = Job(testbed, "array").run_statements("file = open(path, 'w+b'); file.truncate(5)")
    (testbed.remote / "array").write_bytes(b"remote")
    job.run_statements("mmap.mmap(file.fileno(), 0)[:] = b'local'; file.close()")
    assert (testbed.remote / "array").read_bytes() == b"local"


@pytest.mark.parametrize("change", ["commit", "rename", "unlink"])
def test_open_gets_the_head_beside_a_reader_with_visibility_open(testbed, change):
    set_policy(testbed, "visibility=open")
    (testbed.remote / "shard").write_bytes(b"old")
    with (testbed.local / "shard").open("rb") as reader, mmap.mmap(reader.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        if change == "unlink":
            (testbed.remote / "shard").unlink()
            with expect_errno(errno.ENOENT):
                (testbed.local / "shard").read_bytes()
        path = testbed.remote / ("temporary" if change == "rename" else "shard")
        path.write_bytes(b"step 2")
        path.replace(testbed.remote / "shard")
        assert (testbed.local / "shard").read_bytes() == b"step 2"
        assert (reader.read(), mapping[:]) == (b"old", b"old")


def test_open_sees_unsynced_local_writes_with_visibility_open(testbed):
    set_policy(testbed, "visibility=open")
    with (testbed.local / "model").open("wb", buffering=0) as file:
        file.write(b"local")
        (testbed.remote / "model").write_bytes(b"remote")
        assert (testbed.local / "model").read_bytes() == b"local"


def test_lock_file_loses_no_update_beside_readers_with_visibility_open(testbed):
    set_policy(testbed, "visibility=open")
    (testbed.remote / "counter").write_bytes(b"0")

    def increment_counter(host):
        for _ in range(15):
            with (host / "lock").open("a") as lock_file:
                fcntl.flock(lock_file, fcntl.LOCK_EX)
                value = int((host / "counter").read_bytes())
                (host / "counter").write_bytes(b"%d" % (value + 1))

    with (testbed.local / "counter").open("rb"), repeat_in_background(*[(testbed.local / "counter").read_bytes] * 3):
        run_concurrently(increment_counter, [testbed.local, testbed.remote])
    assert (testbed.remote / "counter").read_bytes() == b"30"


@pytest.mark.parametrize("open_count", [1, 10])
def test_lock_moves_a_used_handle_to_the_head_with_visibility_open(testbed, open_count):
    """Like torch.distributed.FileStore, each rank polls under a shared lock, and appends under an exclusive one."""
    set_policy(testbed, "visibility=open")
    (testbed.remote / "store").touch()

    def append_sizes(host):
        for _ in range(open_count):
            with (host / "store").open("rb", 0) as reader, (host / "store").open("a+b", 0) as writer:
                for _ in range(10 // open_count):
                    fcntl.flock(writer, fcntl.LOCK_EX)
                    size = len(os.pread(writer.fileno(), 100, 0))
                    writer.write(bytes([size]))
                    fcntl.flock(writer, fcntl.LOCK_UN)
                    fcntl.flock(reader, fcntl.LOCK_SH)
                    assert os.pread(reader.fileno(), 100, 0).startswith(bytes(range(size + 1)))
                    fcntl.flock(reader, fcntl.LOCK_UN)

    run_concurrently(append_sizes, [testbed.local, testbed.remote] * 2)
    assert (testbed.remote / "store").read_bytes() == bytes(range(40))


def test_lock_never_moves_a_reader_without_locks_with_visibility_open(testbed):
    set_policy(testbed, "visibility=open")
    (testbed.remote / "model").write_bytes(b"old")
    with (testbed.local / "model").open("rb", 0) as reader, (testbed.local / "model").open("rb") as stale_file:
        assert reader.read(1) == b"o"
        (testbed.remote / "model").write_bytes(b"new")
        with expect_errno(errno.ESTALE):
            fcntl.flock(stale_file, fcntl.LOCK_SH)
        with (testbed.local / "model").open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH)
            assert (file.read(), reader.read()) == (b"new", b"ld")


def test_sqlite_connections_stay_open_with_visibility_open(testbed):
    set_policy(testbed, "visibility=open")
    with (
        closing(sqlite3.connect(testbed.local / "database", isolation_level=None)) as first,
        closing(sqlite3.connect(testbed.remote / "database", isolation_level=None)) as second,
    ):
        first.execute("CREATE TABLE trials (value)")
        for connection in [second, first] * 3:
            connection.execute("INSERT INTO trials SELECT count(*) FROM trials")
        assert second.execute("SELECT value FROM trials").fetchall() == [(index,) for index in range(6)]


def test_policies_of_open_files_survive_a_handover(testbed):
    testbed.use_private_mount()
    (testbed.remote / "logs").mkdir()
    base = testbed.publish_file()
    set_policy(testbed, "commit=fsync")
    set_policy(testbed, "commit=always", "conflict=append", "visibility=open", name="logs")
    save_job = Job(testbed).run_statements(WRITE_DELTA)
    log_job = Job(testbed, "logs/log").run_statements("file = open(path, 'a+b', 0)")
    write_synced_file(testbed.remote / "logs/log", b"0", "ab")
    log_job.run_statements("file.write(b'1'); os.fsync(file)")
    assert (testbed.local / "logs/log").read_bytes() == b"01"
    log_job.run_statements("file.write(b'2')")
    testbed.cluster.restart(testbed.local.name)
    collect_garbage(testbed.cluster)
    log_job.run_statements("file.write(b'3')")
    wait_until(lambda: (testbed.remote / "logs/log").read_bytes() == b"0123", "the periodic commit")
    log_job.run_statements("result = os.pread(file.fileno(), 9, 0).decode()", "123")
    save_job.exit_process()
    assert_unpublished(testbed, base, apply_delta(base))
