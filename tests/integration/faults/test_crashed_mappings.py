"""After a crash of the mount, a mappable file gives EIO exactly if stores to it were lost."""

import errno
import json
import mmap
import subprocess

import pytest

from support.file_model import MIB, expect_errno, requires_shared_mappings
from support.jobs import Job, publish_synced_file, sync_path
from support.live_mounts import call_in_process
from support.users import requires_root

pytestmark = requires_shared_mappings
MAP_FILE = "fd = os.open(path, os.O_RDWR); mapping = mmap.mmap(fd, 0); mapping[0]"


@pytest.fixture(autouse=True)
def use_private_mount(testbed):
    testbed.use_private_mount()
    publish_synced_file(testbed)


def crash_mount(testbed):
    testbed.cluster.kill(testbed.local.name)
    testbed.cluster.restart(testbed.local.name)


@pytest.mark.parametrize("has_handover", [False, True])
@pytest.mark.parametrize(
    "statements",
    [
        "fd = os.open(path, os.O_RDWR); open(path, 'rb').read()",
        MAP_FILE,
        f"{MAP_FILE}; mapping[0] = 1; mapping.flush()",
    ],
    ids=["idle descriptor", "read mapping", "synced store"],
)
def test_file_that_has_lost_no_store_gives_no_error(testbed, statements, has_handover):
    Job(testbed).run_statements(statements)
    if has_handover:
        testbed.cluster.restart(testbed.local.name)
    crash_mount(testbed)
    sync_path(testbed.local / "model")


@pytest.mark.parametrize(
    "change", ["mapping[0] = 1", "os.pwrite(fd, b'x', 0)", "mapping[0] = 1; mapping.flush(); mapping[0] = 2"]
)
def test_lost_change_is_reported_after_a_later_crash_beside_a_clean_mapping(testbed, change):
    Job(testbed).run_statements(f"{MAP_FILE}; {change}")
    crash_mount(testbed)
    Job(testbed).run_statements("fd = os.open(path, os.O_RDWR)")
    crash_mount(testbed)
    with expect_errno(errno.EIO):
        sync_path(testbed.local / "model")


def test_store_whose_writeback_the_crash_has_failed_is_reported(testbed):
    job = Job(testbed).run_statements(f"{MAP_FILE}; mapping[0] = 1")
    testbed.cluster.kill(testbed.local.name)
    job.send_statements("mapping.flush()")
    assert json.loads(job.process.stdout.readline()) in (errno.ENOTCONN, errno.EIO)
    job.kill_process()
    testbed.cluster.restart(testbed.local.name)
    with expect_errno(errno.EIO):
        sync_path(testbed.local / "model")


def use_small_data_disk(testbed, tmp_path):
    call_in_process(subprocess.run, ["mount", "-t", "tmpfs", "-o", "size=4m,huge=never", "tmpfs", tmp_path], check=True)
    testbed.exit_stack.callback(subprocess.run, ["umount", "--lazy", tmp_path], check=True)
    testbed.use_private_mount({"mount.data_directory": tmp_path / "data"})


def fill_data_disk(tmp_path):
    # Empty lines fill the log's last page, so that the next append needs a new one.
    with (tmp_path / "data/discards.jsonl").open("ab") as log_file:
        log_file.write(b"\n" * (-log_file.tell() % mmap.PAGESIZE))
    with expect_errno(errno.ENOSPC):
        (tmp_path / "filler").write_bytes(bytes(4 * MIB))


@requires_root
@pytest.mark.parametrize("is_mapped", [False, True])
@pytest.mark.parametrize("has_handover", [False, True])
def test_lost_write_is_reported_if_the_data_directory_was_full(testbed, tmp_path, is_mapped, has_handover):
    use_small_data_disk(testbed, tmp_path)
    job = Job(testbed).run_statements(MAP_FILE if is_mapped else "fd = os.open(path, os.O_WRONLY)")
    fill_data_disk(tmp_path)
    job.run_statements("os.pwrite(fd, b'x', 0)")
    if has_handover:
        testbed.cluster.restart(testbed.local.name)
    testbed.cluster.kill(testbed.local.name)
    (tmp_path / "filler").unlink()
    testbed.cluster.restart(testbed.local.name)
    with expect_errno(errno.EIO):
        sync_path(testbed.local / "model")


@requires_root
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a full disk has no space for a new reserve")
def test_lost_write_is_reported_if_the_first_start_was_on_a_full_data_directory(testbed, tmp_path):
    use_small_data_disk(testbed, tmp_path)
    # Release 0.3.0 has no reserve. The rename keeps its blocks allocated.
    (tmp_path / "data/discards.jsonl.reserve").rename(tmp_path / "allocated")
    fill_data_disk(tmp_path)
    testbed.cluster.restart(testbed.local.name)
    with expect_errno(errno.ENOSPC):
        (tmp_path / "second_filler").write_bytes(bytes(4 * MIB))
    Job(testbed).run_statements("fd = os.open(path, os.O_WRONLY); os.pwrite(fd, b'x', 0)")
    crash_mount(testbed)
    Job(testbed).run_statements("os.fsync(os.open(path, os.O_RDONLY))", errno.EIO)


@requires_root
def test_write_that_was_synced_on_a_full_data_directory_gives_no_error_after_a_crash(testbed, tmp_path):
    use_small_data_disk(testbed, tmp_path)
    job = Job(testbed).run_statements("fd = os.open(path, os.O_WRONLY); os.pwrite(fd, b'x', 0)")
    fill_data_disk(tmp_path)
    job.run_statements("os.fsync(fd); os.close(fd)")
    crash_mount(testbed)
    Job(testbed).run_statements("os.fsync(os.open(path, os.O_RDONLY))")
