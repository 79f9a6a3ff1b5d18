"""A file that was opened with `conflict=append` or `refuse` never replaces a head that it has not read."""

import contextlib
import errno
import fcntl
import os
import time

import pytest

from harness.processes import wait_until
from support.file_model import BackgroundCall, expect_errno
from support.interceptors import use_intercepted_mount
from support.jobs import Job

APPEND_FLAGS = os.O_WRONLY | os.O_APPEND


def create_directory(testbed, name, conflict):
    (testbed.remote / name).mkdir()
    testbed.cluster.run("policy", "set", testbed.remote / name, f"conflict={conflict}")


def append_row(path, row):
    with path.open("ab") as file:
        file.write(row)


def sync_row(descriptor, row):
    os.write(descriptor, row)
    os.fsync(descriptor)


@pytest.mark.parametrize("has_second_open", [False, True])
def test_log_keeps_its_policy_after_a_move_to_another_directory(testbed, has_second_open):
    create_directory(testbed, "logs", "append")
    (testbed.remote / "logs/log").touch()
    descriptor = testbed.open_file(testbed.local / "logs/log", APPEND_FLAGS).descriptor
    append_row(testbed.remote / "logs/log", b"remote\n")
    (testbed.remote / "logs/log").rename(testbed.remote / "archive")
    testbed.open_file(testbed.local / "archive", APPEND_FLAGS if has_second_open else os.O_RDONLY)
    sync_row(descriptor, b"local\n")
    testbed.assert_head(b"remote\nlocal\n", "archive")


def test_checkpoint_keeps_its_policy_after_a_move_to_another_directory(testbed):
    create_directory(testbed, "run", "refuse")
    file, _ = testbed.open_base_file(name="run/model", size=10)
    contents = testbed.publish_file("run/model", 10)
    (testbed.local / "run/model").rename(testbed.local / "model")
    with expect_errno(errno.ESTALE):
        sync_row(file.descriptor, b"hung job")
    testbed.assert_head(contents)


def test_row_that_is_appended_during_a_rewrite_goes_to_the_end_of_the_head(testbed):
    interceptor = use_intercepted_mount(testbed)
    create_directory(testbed, "logs", "append")
    (testbed.remote / "logs/log").touch()
    logger = testbed.open_file(testbed.local / "logs/log", APPEND_FLAGS).descriptor
    header_file = testbed.open_file(testbed.local / "logs/log", os.O_WRONLY | os.O_TRUNC)
    header_file.write(0, b"header\n")
    with interceptor.hold_commits(is_applied=False) as wait_for_commit:
        close_call = BackgroundCall(header_file.close)
        wait_for_commit()
        os.write(logger, b"local\n")
    close_call.result()
    append_row(testbed.remote / "logs/log", b"remote\n")
    os.fsync(logger)
    testbed.assert_head(b"header\nremote\nlocal\n", "logs/log")


@pytest.mark.parametrize("local_row", [b"", b"local\n"])
def test_overwrite_of_a_log_that_lacks_rows_gives_estale(testbed, local_row):
    create_directory(testbed, "logs", "append")
    (testbed.remote / "logs/log").write_bytes(b"header\n")
    logger = testbed.open_file(testbed.local / "logs/log", APPEND_FLAGS).descriptor
    append_row(testbed.remote / "logs/log", b"remote\n")
    sync_row(logger, local_row)
    with expect_errno(errno.ESTALE):
        sync_row(testbed.open_file(testbed.local / "logs/log", os.O_WRONLY).descriptor, b"H")
    testbed.assert_head(b"header\nremote\n" + local_row, "logs/log")


def test_overwrite_of_a_current_log_succeeds(testbed):
    create_directory(testbed, "logs", "append")
    (testbed.remote / "logs/log").write_bytes(b"header\n")
    sync_row(testbed.open_file(testbed.local / "logs/log", os.O_WRONLY).descriptor, b"H")
    testbed.assert_head(b"Header\n", "logs/log")


@pytest.mark.parametrize("keep_file", [os.link, os.rename])
@pytest.mark.parametrize("has_lookup", [False, True])
def test_flush_gives_estale_if_another_file_has_its_name_with_conflict_refuse(testbed, keep_file, has_lookup):
    create_directory(testbed, "run", "refuse")
    file, base = testbed.open_base_file(name="run/latest", size=10)
    keep_file(testbed.remote / "run/latest", testbed.remote / "run/best")
    contents = testbed.publish_file("run/temporary", 10)
    (testbed.remote / "run/temporary").replace(testbed.remote / "run/latest")
    if has_lookup:
        (testbed.local / "run/latest").read_bytes()
    with expect_errno(errno.ESTALE):
        sync_row(file.descriptor, b"hung job")
    testbed.assert_head(base, "run/best")
    testbed.assert_head(contents, "run/latest")


@pytest.mark.parametrize("is_renamed", [False, True])
def test_flush_succeeds_after_its_own_host_has_freed_the_name_with_conflict_refuse(testbed, is_renamed):
    create_directory(testbed, "run", "refuse")
    file, _ = testbed.open_base_file(name="run/temporary", size=10)
    (os.rename if is_renamed else os.link)(file.path, testbed.local / "run/model")
    file.path.unlink(missing_ok=True)
    testbed.publish_file("run/temporary", 10)
    file.write_random(0, 5)
    file.fsync()
    testbed.assert_head(file.expected, "run/model")


def test_o_append_from_fcntl_appends_to_the_head(testbed):
    create_directory(testbed, "logs", "append")
    (testbed.remote / "logs/log").touch()
    descriptor = testbed.open_file(testbed.local / "logs/log", os.O_WRONLY).descriptor
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    append_row(testbed.remote / "logs/log", b"remote\n")
    sync_row(descriptor, b"local\n")
    testbed.assert_head(b"remote\nlocal\n", "logs/log")


@pytest.mark.parametrize("size", [0, 2])
def test_truncation_through_an_appender_is_not_merged_as_an_append(testbed, size):
    testbed.cluster.run("policy", "set", testbed.remote / "", "conflict=append")
    log = testbed.open_file(testbed.local / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    (testbed.remote / "log").write_bytes(b"row\n")
    os.ftruncate(log.descriptor, size)
    with expect_errno(errno.ESTALE) if size else contextlib.nullcontext():
        os.fsync(log.descriptor)
    testbed.assert_head(b"row\n" if size else b"", "log")


def test_stat_does_not_hide_later_rows_from_their_own_host(testbed):
    testbed.cluster.run("policy", "set", testbed.remote / "", "conflict=append", "visibility=open")
    with (testbed.local / "log").open("ab", buffering=0) as log:
        (testbed.remote / "log").write_bytes(b"remote\n")
        wait_until(lambda: (testbed.local / "log").stat().st_size > 0, "the remote row")
        log.write(b"local\n")
        assert b"local\n" in (testbed.local / "log").read_bytes()
        os.fsync(log)
        assert (testbed.local / "log").read_bytes() == b"remote\nlocal\n"


def test_failed_commit_of_a_killed_logger_does_not_revoke_another(testbed):
    with (testbed.local / "model").open("ab", buffering=0) as log:
        worker = Job(testbed).run_statements("os.write(os.open(path, os.O_WRONLY | os.O_APPEND), b'worker')")
        (testbed.remote / "model").write_bytes(b"remote")
        worker.kill_process()
        wait_until(lambda: not testbed.get_log()[-1]["was_head"], "the worker's draft")
        log.write(b"survivor")
        with expect_errno(errno.EIO):
            os.fsync(log)
        os.fsync(log)
    testbed.assert_head(b"survivor")


def test_refused_close_of_an_lmdb_writer_does_not_revoke_the_others(testbed):
    testbed.cluster.run("policy", "set", testbed.remote / "", "conflict=refuse")
    reader, base = testbed.open_base_file(name="data.mdb", size=10)
    writer = Job(testbed, testbed.local / "data.mdb").run_statements(
        "fd = os.open(path, os.O_RDWR); os.write(fd, b'new')"
    )
    testbed.publish_file("data.mdb", size=10)
    writer.run_statements("os.close(fd)", expected=errno.ESTALE)
    wait_until(lambda: not testbed.get_log("data.mdb")[-1]["was_head"], "the draft")
    assert os.pread(reader.descriptor, 10, 0) == base
    reader.write(0, b"new")
    with expect_errno(errno.ESTALE):
        reader.close()


def test_refused_lmdb_transaction_does_not_fail_a_later_sync(testbed):
    testbed.cluster.run("policy", "set", testbed.remote / "", "conflict=refuse")
    testbed.publish_file("data.mdb", size=10)
    writer = Job(testbed, testbed.local / "data.mdb").run_statements(
        "fd = os.open(path, os.O_RDWR); os.write(fd, b'new')"
    )
    testbed.publish_file("data.mdb", size=10)
    for statement in ("os.fsync(fd)", "os.close(fd)"):
        writer.run_statements(statement, expected=errno.ESTALE)
    testbed.open_file(testbed.local / "data.mdb").fsync()


@pytest.mark.parametrize("rows", [b"", b"local\n"])
def test_logger_can_remove_its_own_incomplete_row(testbed, rows):
    testbed.cluster.run("policy", "set", testbed.remote / "", "conflict=append")
    with (testbed.local / "log").open("ab", buffering=0) as log:
        log.write(rows + b"half")
        (testbed.remote / "log").write_bytes(b"remote\n")
        log.truncate(len(rows))
    testbed.assert_head(b"remote\n" + rows, "log")


def test_fsync_with_nothing_new_protects_a_moved_append_from_a_killed_writer(testbed):
    create_directory(testbed, "logs", "append")
    (testbed.remote / "logs/log").write_bytes(b"header\n")
    logger = testbed.open_file(testbed.remote / "logs/log", APPEND_FLAGS)
    append_row(testbed.local / "logs/log", b"local\n")
    append_row(testbed.remote / "logs/log", b"remote\n")
    os.fsync(logger.descriptor)
    logger.close()
    Job(testbed, "logs/log").run_statements("os.write(os.open(path, os.O_WRONLY | os.O_TRUNC), b'x')").kill_process()
    testbed.assert_draft(b"header\nlocal\nremote\n", b"x", "logs/log")


def test_truncation_during_the_upload_of_an_append_does_not_make_it_a_rewrite(start_cluster):
    cluster = start_cluster(meta=1, stores=1)
    cluster.run("policy", "set", cluster.mounts[0], "conflict=append")
    path, remote_path = (mount / "log" for mount in cluster.mounts)
    remote_path.write_bytes(b"header\n")
    logger = os.open(path, APPEND_FLAGS)
    append_row(remote_path, b"remote\n")
    with contextlib.suppress(OSError), path.open("r+b", buffering=0) as editor:
        cluster.pause("store-0")
        try:
            os.write(logger, b"local\n")
            close_call = BackgroundCall(os.close, logger).wait_until_blocked()
            time.sleep(0.5)  # For the cut of the close. A truncation that precedes it is a rewrite, and passes too.
            editor.truncate(0)
        finally:
            cluster.resume("store-0")
        close_call.result()
    head_sizes = [entry["size"] for entry in cluster.get_log(remote_path) if entry["was_head"]]
    assert len(b"header\nlocal\n") not in head_sizes


def test_two_local_saves_beside_a_remote_one_succeed_with_conflict_append(testbed):
    create_directory(testbed, "logs", "append")
    first, second = (Job(testbed, "logs/config").run_statements("file = open(path, 'wb', 0)") for _ in range(2))
    first.run_statements("file.write(b'first'); file.close()")
    (testbed.remote / "logs/config").write_bytes(b"remote")
    second.run_statements("file.write(b'second'); file.close()")
    assert (testbed.remote / "logs/config").read_bytes() == b"second"


def test_writer_that_truncated_twice_does_not_keep_replacing_remote_saves(testbed):
    create_directory(testbed, "logs", "append")
    job = Job(testbed, "logs/config").run_statements("file = open(path, 'wb', 0); file.truncate(0)")
    for _ in range(2):
        job.run_statements("os.pwrite(file.fileno(), b'local', 0); os.fsync(file)")
    (testbed.remote / "logs/config").write_bytes(b"remote")
    job.run_statements("os.pwrite(file.fileno(), b'stale', 0); os.fsync(file)", errno.ESTALE)
    assert (testbed.remote / "logs/config").read_bytes() == b"remote"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one saver's fsync and close count as two saves")
def test_two_synced_local_saves_beside_a_remote_one_succeed_with_conflict_append(testbed):
    create_directory(testbed, "logs", "append")
    first, second = (Job(testbed, "logs/config").run_statements("file = open(path, 'wb', 0)") for _ in range(2))
    first.run_statements("file.write(b'first'); os.fsync(file)")
    second.run_statements("file.write(b'sec')")
    first.run_statements("file.close()")
    (testbed.remote / "logs/config").write_bytes(b"remote")
    second.run_statements("file.write(b'ond'); os.fsync(file); file.close()")
    assert (testbed.remote / "logs/config").read_bytes() == b"second"


@pytest.mark.parametrize("remote_change", ["append", "save and append", "append and edit"])
def test_second_of_two_local_saves_does_not_drop_remote_rows(testbed, remote_change):
    create_directory(testbed, "logs", "append")
    first, second = (Job(testbed, "logs/log").run_statements("file = open(path, 'wb', 0)") for _ in range(2))
    first.run_statements("file.write(b'first'); file.close()")
    path = testbed.remote / "logs/log"
    with path.open("wb" if "save" in remote_change else "r+b", buffering=0) as file:
        append_row(path, b"row")
        if "edit" in remote_change:
            file.write(b"F")
    second.run_statements("file.write(b'second'); file.close()", errno.ESTALE)
    assert path.read_bytes().endswith(b"row")
