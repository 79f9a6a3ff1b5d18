"""Outages of the store and of the staging disk."""

import errno
import os
import shutil
import signal
import subprocess
import time

import pytest

from harness.cluster import wait_until
from harness.disk import Disk
from support.file_model import (
    ATTRIBUTE_CACHE_SECONDS,
    CHUNK_SIZE,
    FILE_SIZE,
    KIB,
    MIB,
    BackgroundCall,
    Mapping,
    expect_errno,
    generate_bytes,
    run_concurrently,
)
from support.interceptors import intercept_store_gets, use_intercepted_mount
from support.jobs import Job
from support.live_mounts import SHORT_TIMEOUT_CONFIG, call_in_process

STORE_NAMES = ["store-0", "store-1", "store-2"]
requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount a private staging disk")


def test_store_outage_gives_eio_and_a_later_fsync_commits_everything(testbed):
    testbed.use_private_mount(SHORT_TIMEOUT_CONFIG)
    file, base = testbed.open_base_file()
    testbed.kill_nodes(*STORE_NAMES)
    file.write_random(0, 5 * MIB)
    for call in [BackgroundCall(file.fsync), BackgroundCall(file.read, 3 * CHUNK_SIZE, KIB)]:
        with expect_errno(errno.EIO):
            call.result()
    file.write_random(FILE_SIZE - 10, MIB)
    file.assert_range(0, 5 * MIB)
    assert file.path.stat().st_size == len(file.expected)
    testbed.cluster.restart(*STORE_NAMES)
    file.fsync()
    file.assert_contents()
    testbed.assert_history(base, file.expected)


def test_calls_wait_out_a_store_outage_shorter_than_the_timeout(testbed):
    file, base = testbed.open_base_file()
    testbed.kill_nodes(*STORE_NAMES)
    file.write_random(0, MIB)
    calls = [BackgroundCall(file.fsync), BackgroundCall(file.assert_range, 3 * CHUNK_SIZE, MIB)]
    for call in calls:
        call.wait_until_blocked()
    testbed.cluster.restart(*STORE_NAMES)
    for call in calls:
        call.result()
    testbed.assert_history(base, file.expected)


def test_slow_upload_that_makes_progress_does_not_time_out(testbed):
    testbed.use_private_mount({"mount.io_timeout": "6s", "mount.chunk_size": "256KiB", "mount.upload_concurrency": 4})
    file, base = testbed.open_base_file()
    with testbed.inject_faults(bandwidth_mibps=1):
        file.write_random(0, 9 * MIB)
        file.fsync()
    testbed.assert_history(base, file.expected)


def test_failed_tree_fetch_fails_the_flush_and_commits_no_zeros(testbed):
    testbed.use_private_mount(SHORT_TIMEOUT_CONFIG)
    file, base = testbed.open_base_file()
    with testbed.stall_store("gets"):
        file.write_random(CHUNK_SIZE - 7, 100)
        with expect_errno(errno.EIO):
            file.fsync()
    file.fsync()
    testbed.assert_history(base, file.expected)


def load_mapped_page(connection, path):
    with Mapping(os.open(path, os.O_RDWR), FILE_SIZE) as mapping:
        connection.send(mapping.load(2 * CHUNK_SIZE, 4 * KIB))


def test_lasting_fetch_failure_under_a_mapping_is_sigbus_and_never_zeros(testbed):
    testbed.use_private_mount({"mount.io_timeout": "2s"})
    testbed.publish_file()
    with testbed.inject_faults(error_rate=1):
        assert testbed.start_process(load_mapped_page, testbed.local / "model").wait_for_exit() == -signal.SIGBUS


@pytest.mark.parametrize("payload", ["short body", "empty body", "error page", "wrong chunk"])
def test_bad_payload_from_the_store_never_reaches_a_reader(testbed, payload):
    base = testbed.publish_file()
    interceptors = intercept_store_gets(testbed)
    testbed.use_private_mount(SHORT_TIMEOUT_CONFIG)
    file = testbed.open_file(testbed.local / "model", expected=base)
    bodies = []

    def record_reply(body, forward):
        reply = forward()
        bodies.append(reply[1])
        return reply

    def replace_reply(body, forward):
        status, good_body = forward()
        bad_bodies = {"short body": good_body[:-1000], "empty body": b"", "error page": b"<html>Bad gateway</html>"}
        return status, bad_bodies.get(payload, bodies[-1])

    def set_rule(intercept, node_count):
        for index, interceptor in enumerate(interceptors):
            interceptor.intercept = intercept if index < node_count else record_reply

    set_rule(record_reply, 3)
    file.assert_range(128 * KIB, 4 * KIB)  # The last reply holds the same block of another chunk.
    set_rule(replace_reply, 3)
    with expect_errno(errno.EIO):
        file.read(2 * CHUNK_SIZE + 128 * KIB, 4 * KIB)
    set_rule(replace_reply, 2)
    file.assert_contents()


def test_hung_upload_blocks_only_its_own_flush(testbed):
    file, base = testbed.open_base_file()
    other_file, _ = testbed.open_base_file(name="other")
    file.write_random()
    with testbed.stall_call("puts", file.fsync):
        run_concurrently(lambda index: other_file.assert_range(index * 64 * KIB, 4 * KIB), range(200))
        file.assert_contents()
        other_file.write_random()
        (testbed.local / "new").touch()
        assert sorted(os.listdir(testbed.local.directory)) == ["model", "new", "other"]
    testbed.assert_history(base, file.expected)


def test_upload_whose_request_hangs_is_sent_elsewhere(testbed):
    file, base = testbed.open_base_file()
    testbed.is_cluster_reusable = False
    testbed.cluster.run_cluster_command("fault", "--node", "store-0", "--stall-puts", "--stall-gets")
    file.write_random(0, 2 * CHUNK_SIZE)
    BackgroundCall(file.fsync).result()
    assert testbed.count_injected_faults("stall") > 0
    testbed.assert_history(base, file.expected)


def test_metadata_outage_blocks_no_io_on_an_open_file(testbed):
    interceptor = use_intercepted_mount(testbed)
    file, base = testbed.open_base_file()
    dropped_bodies = []
    with interceptor.use_rule(lambda body, forward: dropped_bodies.append(body)):
        file.write_random()
        BackgroundCall(file.assert_contents).result()
        call = BackgroundCall(file.fsync).wait_until_blocked()
        wait_until(lambda: len(dropped_bodies) >= 3, "failed metadata requests")
    call.result()
    testbed.assert_history(base, file.expected)


def test_stats_answers_during_a_metadata_outage(testbed):
    interceptor = use_intercepted_mount(testbed)
    with interceptor.use_rule(lambda body, forward: None):
        time.sleep(ATTRIBUTE_CACHE_SECONDS)
        assert "store_sent_bytes" in BackgroundCall(testbed.local.get_stats).result(30)


def write_until_failure(file, error_numbers):
    """Appends until a write fails, and keeps the model equal to the acknowledged bytes."""
    with expect_errno(*error_numbers):
        for _ in range(1000):
            data = generate_bytes(MIB)
            file.expected += data[: os.pwrite(file.descriptor, data, len(file.expected))]


def test_writers_wait_for_uploads_when_staging_is_full(testbed):
    testbed.use_private_mount({"mount.staging_size": "8MiB"})
    file, base = testbed.open_base_file()
    with testbed.stall_call("puts", file.write_random, 1000, 40 * MIB) as call:
        wait_until(lambda: testbed.local.get_stats()["dirty_bytes"] == 8 * MIB, "staging to fill")
        assert not call.done()
    testbed.assert_history(base)
    file.fsync()
    testbed.assert_history(base, file.expected)


def test_flush_needs_no_free_staging_space(testbed):
    testbed.use_private_mount({"mount.staging_size": "8MiB", **SHORT_TIMEOUT_CONFIG})
    file, base = testbed.open_base_file()
    with testbed.inject_faults(error_rate=1):
        write_until_failure(file, [errno.EIO, errno.ENOSPC])
    file.fsync()
    testbed.assert_history(base, file.expected)


def test_full_store_gives_enospc(testbed):
    file, base = testbed.open_base_file()
    file.close()
    testbed.is_cluster_reusable = False
    testbed.cluster.restart(*STORE_NAMES, config={"store_node.capacity": "64MiB"})
    testbed.use_private_mount({"mount.staging_size": "16MiB", **SHORT_TIMEOUT_CONFIG})
    file = testbed.open_file(testbed.local / "model", expected=base)
    write_until_failure(file, [errno.ENOSPC])
    with expect_errno(errno.ENOSPC):
        file.fsync()
    testbed.cluster.restart(*STORE_NAMES, config={"store_node.capacity": "1GiB"})
    file.fsync()
    testbed.assert_history(base, file.expected)


def test_unchecked_close_on_a_full_store_fails_the_next_rename(testbed):
    base = testbed.publish_file()
    testbed.is_cluster_reusable = False
    testbed.cluster.restart(*STORE_NAMES, config={"store_node.capacity": "64MiB"})
    testbed.use_private_mount(SHORT_TIMEOUT_CONFIG)
    job = Job(testbed, "tmp").run_statements("fd = os.open(path, os.O_WRONLY | os.O_CREAT)")
    with testbed.stall_store("puts"):  # So that the write succeeds.
        job.run_statements(f"result = os.write(fd, os.urandom({96 * MIB}))", 96 * MIB)
    job.exit_process()
    with expect_errno(errno.EIO):
        (testbed.local / "tmp").rename(testbed.local / "model")
    testbed.assert_head(base)


@requires_root
def test_small_or_full_staging_disk_loses_no_acknowledged_byte(testbed, tmp_path):
    call_in_process(subprocess.run, ["mount", "-t", "tmpfs", "-o", "size=12m", "tmpfs", tmp_path], check=True)
    testbed.exit_stack.callback(subprocess.run, ["umount", "--lazy", tmp_path], check=True)
    testbed.use_private_mount(
        {"mount.data_directory": tmp_path / "data", "mount.staging_memory_size": "4MiB", **SHORT_TIMEOUT_CONFIG}
    )
    file, base = testbed.open_base_file()
    first_revision = file.write_random(1000, 40 * MIB)
    file.fsync()
    with testbed.inject_faults(error_rate=1):
        spilled_bytes = testbed.local.get_counter("spilled_bytes")
        write_until_failure(file, [errno.EIO, errno.ENOSPC])
        assert testbed.local.get_counter("spilled_bytes") > spilled_bytes
        assert shutil.disk_usage(tmp_path).free < MIB
    file.fsync()
    file.assert_contents()
    testbed.assert_history(base, first_revision, file.expected)


@requires_root
def test_staging_disk_with_no_free_space_gives_enospc(testbed, tmp_path):
    call_in_process(subprocess.run, ["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", tmp_path], check=True)
    testbed.exit_stack.callback(subprocess.run, ["umount", "--lazy", tmp_path], check=True)
    (tmp_path / "filler").write_bytes(bytes(4 * MIB))
    testbed.use_private_mount({"mount.data_directory": tmp_path / "data", "mount.staging_memory_size": 0})
    file, base = testbed.open_base_file()
    with expect_errno(errno.ENOSPC):
        file.write_random()
    file.assert_contents()
    (tmp_path / "filler").unlink()
    file.write_random()
    file.fsync()
    testbed.assert_history(base, file.expected)


@requires_root
def test_failing_staging_disk_commits_no_wrong_byte(testbed, tmp_path):
    (tmp_path / "data").mkdir(0o700)
    disk = call_in_process(Disk, tmp_path / "data", tmp_path / "disk")
    testbed.exit_stack.callback(disk.unmount)
    testbed.use_private_mount(
        {"mount.data_directory": tmp_path / "data", "mount.upload_concurrency": 1, "mount.staging_memory_size": "4MiB"}
    )
    file, base = testbed.open_base_file()
    with testbed.stall_store("puts"):
        file.write_random(0, 40 * MIB)
        assert testbed.local.get_counter("spilled_bytes") >= 32 * MIB
        disk.cut_power()
        write_until_failure(file, [errno.EIO])
    try:
        file.fsync()
    except OSError as error:
        assert error.errno == errno.EIO
        testbed.assert_history(base)
    else:
        testbed.assert_history(base, file.expected)
