"""Attributes, permissions, names and directories."""

import contextlib
import errno
import os
import stat
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import wait_until
from support.cold_files import CounterDelta

NOBODY = 65534


def run_as_nobody(*arguments):
    options = {"user": NOBODY, "group": NOBODY, "extra_groups": [], "capture_output": True}
    return subprocess.run(list(map(str, arguments)), **options).returncode


def test_attributes_reach_another_host(shared_directories):
    writer_path, reader_path = (directory / "file" for directory in shared_directories)
    with open(writer_path, "wb", buffering=0) as file:
        file.write(b"data")
        os.fchmod(file.fileno(), 0o604)
        os.utime(file.fileno(), ns=(5_000_000_001, 7_000_000_002))
    attributes = reader_path.stat()
    assert (stat.S_IMODE(attributes.st_mode), attributes.st_size) == (0o604, 4)
    assert (attributes.st_atime_ns, attributes.st_mtime_ns) == (5_000_000_001, 7_000_000_002)
    start = time.time()
    writer_path.write_bytes(b"newer")
    wait_until(lambda: reader_path.stat().st_mtime >= start - 1, "the new mtime", timeout=10)


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the owner needs root")
def test_permissions_are_enforced_on_another_host(shared_cluster, shared_directories):
    writer, reader = shared_directories
    for name, owner in (("own", NOBODY), ("foreign", 0)):
        (writer / name).write_bytes(b"secret")
        (writer / name).chmod(0o600)
        os.chown(writer / name, owner, owner)
    for name, is_allowed in (("own", True), ("foreign", False)):
        sequence = shared_cluster.get_log(writer / name)[0]["sequence"]
        assert (run_as_nobody("cat", reader / name) == 0) == is_allowed
        assert (run_as_nobody("cat", reader / f".sparsefs/revisions/{name}/{sequence}") == 0) == is_allowed
        assert (run_as_nobody("truncate", "-s", 1, reader / name) == 0) == is_allowed
    assert run_as_nobody("touch", reader / "new") != 0
    assert (writer / "foreign").read_bytes() == b"secret"


def test_links(shared_directories):
    writer, reader = shared_directories
    (writer / "file").write_bytes(b"old")
    (writer / "symbolic").symlink_to("file")
    (writer / "hard").hardlink_to(writer / "file")
    assert os.readlink(reader / "symbolic") == "file"
    assert (reader / "hard").stat().st_nlink == 2
    (reader / "hard").write_bytes(b"newer")
    assert (writer / "symbolic").read_bytes() == b"newer"
    (writer / "file").unlink()
    assert (reader / "hard").read_bytes() == b"newer"


def test_exclusive_create_has_one_winner_across_hosts(shared_directories):
    def try_create(path):
        try:
            os.close(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL))
        except FileExistsError:
            return False
        return True

    with ThreadPoolExecutor(4) as pool:
        for index in range(40):
            assert sum(pool.map(try_create, [directory / str(index) for directory in shared_directories * 2])) == 1


def test_any_byte_is_allowed_in_a_name(shared_cluster, shared_directories):
    writer, reader = (os.fsencode(directory) for directory in shared_directories)
    allowed = bytes(value for value in range(1, 256) if value != ord("/"))
    names = {allowed + b"x", b"-rf", b"a b\n", b"%2F", b'"{}\\', b"\xff\xfe", b"..."}
    for name in names:
        with open(writer + b"/" + name, "wb") as file:
            file.write(name)
    assert set(os.listdir(reader)) == names
    for name in names:
        with open(reader + b"/" + name, "rb") as file:
            assert file.read() == name
        assert shared_cluster.get_log(os.fsdecode(reader + b"/" + name))[0]["size"] == len(name)
    with pytest.raises(OSError) as refusal:
        os.mkdir(writer + b"/" + b"x" * 256)
    assert refusal.value.errno == errno.ENAMETOOLONG


def test_statfs_reports_the_store(shared_directories):
    usage = os.statvfs(shared_directories[0])
    assert 0 < usage.f_bavail <= usage.f_blocks
    assert usage.f_namemax == 255


def test_large_directory_lists_each_entry_once(cluster):
    """`SPARSEFS_DIRECTORY_SIZE=100000` runs the full size. The kernel serializes one mount's creates in a directory."""
    names = {f"entry-{index}" for index in range(int(os.environ.get("SPARSEFS_DIRECTORY_SIZE", 2500)))}
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(32) as pool:
        mounts = cluster.mounts + [stack.enter_context(cluster.open_cold_mount()) for _ in range(len(names) // 10_000)]
        list(pool.map(lambda name: os.mknod(mounts[hash(name) % len(mounts)] / name), names))
    for mountpoint in cluster.mounts:
        assert sorted(os.listdir(mountpoint)) == sorted(names)
    with cluster.open_cold_mount() as mountpoint, os.scandir(mountpoint) as entries:
        assert sum(stat.S_ISREG(entry.stat().st_mode) for entry in entries) == len(names)


def test_listing_with_attributes_needs_no_request_per_entry(cluster):
    for index in range(100):
        os.mknod(cluster.mounts[0] / f"entry-{index}")
    with cluster.open_cold_mount() as mountpoint:
        counters = CounterDelta(cluster, mountpoint)
        assert sum(stat.S_ISREG(path.stat().st_mode) for path in mountpoint.iterdir()) == 100
        assert counters["etcd_transaction_seconds_count"] < 50


def test_local_changes_show_in_the_attributes_of_the_root_at_once(shared_cluster):
    root = shared_cluster.mounts[0]
    for change, link_count_change in ((os.mkdir, 1), (os.rmdir, -1), (os.mknod, 0), (os.unlink, 0)):
        before = root.stat()
        change(root / "root-entry")
        after = root.stat()
        assert after.st_nlink == before.st_nlink + link_count_change
        assert after.st_mtime_ns > before.st_mtime_ns
