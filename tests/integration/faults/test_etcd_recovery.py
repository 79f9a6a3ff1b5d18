"""A member that cannot use its data keeps it, and a recovery from one member has the space that it needs."""

import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.disk import Disk
from support.etcd_members import (
    BUNDLED_ETCD_PROGRAM,
    MEMBERS,
    disguise_etcd,
    encode,
    get_data_directory,
    kill_members,
    remove_filesystem_record,
    replace_disk,
    request_recovery,
)


def flip_bit_in_log_header(directory):
    (path,) = directory.glob("etcd/member/wal/*.wal")
    with path.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 40)[0] ^ 1]), 40)


def remove_log(directory):
    shutil.rmtree(directory / "etcd/member/wal")


@pytest.mark.parametrize("damage", [flip_bit_in_log_header, remove_log])
def test_single_member_with_an_unreadable_log_keeps_its_database(start_members, damage):
    cluster, _ = start_members(meta=1, mounts=1)  # On S3, only a mount creates the keys of a filesystem.
    cluster.down()
    directory = get_data_directory(cluster, "meta-0")
    database = (directory / "etcd/member/snap/db").read_bytes()
    damage(directory)
    result = cluster.run_cluster_command("restart", "meta-0", check=False)
    assert result.returncode != 0 and "its log is corrupt or missing" in result.stderr
    is_unchanged = (directory / "etcd/member/snap/db").read_bytes() == database
    assert is_unchanged


@pytest.mark.parametrize("stopped_names", [MEMBERS[:1], MEMBERS])
def test_member_with_an_unreadable_log_sets_its_data_aside_and_copies_the_others(start_members, stopped_names):
    cluster, etcd = start_members(mounts=1)  # On S3, only a mount creates the keys of a filesystem.
    etcd.write_keys("meta-0")
    kill_members(cluster, stopped_names)
    directory = get_data_directory(cluster, "meta-0")
    flip_bit_in_log_header(directory)
    cluster.restart(*stopped_names)
    assert (directory / "etcd.previous/member/snap/db").exists()
    etcd.assert_complete()


def test_new_cluster_recovers_metadata_of_over_half_the_quota(start_members):
    quota = 16 * 2**20
    cluster, etcd = start_members(mounts=1, quota=quota, compaction_retention="1s")
    target = "x" * 3000

    def create_links(name):
        (cluster.mounts[0] / name).mkdir()
        for index in range(25):
            (cluster.mounts[0] / name / str(index)).symlink_to(target)

    names = []
    with ThreadPoolExecutor(4) as pool:
        while int(etcd.get_status("meta-0")["dbSizeInUse"]) < 0.75 * quota:
            names += [str(len(names) + index) for index in range(4)]
            list(pool.map(create_links, names[-4:]))
    kill_members(cluster, MEMBERS[1:])
    for name in MEMBERS[1:]:
        replace_disk(cluster, name)
    cluster.kill("meta-0")
    request_recovery(cluster, "meta-0", "--new-cluster")
    result = cluster.run_cluster_command("restart", *MEMBERS, check=False)
    assert result.returncode == 0, result.stderr
    with cluster.open_cold_mount() as mountpoint:
        assert sorted(os.listdir(mountpoint), key=int) == names
        assert os.readlink(mountpoint / names[0] / "0") == target


def test_trust_disk_is_refused_during_an_unfinished_recovery(start_members):
    cluster, _ = start_members(meta=1)
    cluster.kill("meta-0")
    request_recovery(cluster, "meta-0", "--new-cluster")
    (get_data_directory(cluster, "meta-0") / "recovery.backup").touch()
    result = request_recovery(cluster, "meta-0", "--trust-disk", check=False)
    assert result.returncode != 0 and "is unfinished" in result.stderr


def test_etcd_that_acknowledges_before_its_sync_is_refused(start_members, tmp_path):
    with pytest.raises(RuntimeError, match="must be etcd 3.5.5"):
        start_members(meta=1, etcd_program=disguise_etcd(tmp_path, BUNDLED_ETCD_PROGRAM, "3.5.4"))


def zero_last_log_entries(path, entry_count):
    """Leaves what a power loss does after etcd has stored entries in its database, but not yet in its log."""
    with path.open("r+b") as file:
        contents, offset, entry_offsets = file.read(8 * 2**20), 0, []
        while header := int.from_bytes(contents[offset : offset + 8], "little"):
            if contents[offset + 8 : offset + 10] == b"\x08\x02":
                entry_offsets.append(offset)
            offset += 8 + header % 2**56 + (header >> 56) % 8
        file.seek(entry_offsets[-entry_count])
        file.write(bytes(offset - entry_offsets[-entry_count]))


def test_new_cluster_recovers_a_database_that_is_ahead_of_its_log_and_keeps_the_original(start_members):
    cluster, etcd = start_members(mounts=1)
    (cluster.mounts[0] / "file").write_bytes(b"contents")
    etcd.write_keys("meta-0", 10)
    etcd.call_until_success("meta-0", "maintenance/hash")  # Commits the database.
    kill_members(cluster, MEMBERS)
    for name in MEMBERS[1:]:
        replace_disk(cluster, name)
    directory = get_data_directory(cluster, "meta-0")
    (log_path,) = directory.glob("etcd/member/wal/*.wal")
    zero_last_log_entries(log_path, 8)
    log = log_path.read_bytes()
    request_recovery(cluster, "meta-0", "--new-cluster")
    cluster.restart(*MEMBERS)
    etcd.assert_complete()
    with cluster.open_cold_mount() as mountpoint:
        assert (mountpoint / "file").read_bytes() == b"contents"
    is_preserved = (directory / "etcd.previous/member/wal" / log_path.name).read_bytes() == log
    assert is_preserved


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/dev/loop-control"), reason="a loop device needs root")
def test_single_member_acknowledges_no_write_before_it_is_on_disk(start_members, tmp_path):
    cluster, etcd = start_members(meta=1)
    cluster.kill("meta-0")
    directory = get_data_directory(cluster, "meta-0")
    disk = Disk(directory, tmp_path / "disk")
    try:
        cluster.restart("meta-0")
        for _ in range(3):
            etcd.write_keys("meta-0")
            subprocess.run(["fsfreeze", "--freeze", directory.resolve().parent], check=True)
            try:
                reply = etcd.call("meta-0", "kv/put", key=encode(b"key"))
            finally:
                subprocess.run(["fsfreeze", "--unfreeze", directory.resolve().parent], check=True)
            assert reply is None
    finally:
        cluster.kill_all()
        disk.unmount()


def test_mount_of_a_lost_filesystem_creates_no_empty_one(start_members):
    cluster, etcd = start_members(meta=1, mounts=1)
    (cluster.mounts[0] / "file").write_bytes(b"contents")
    cluster.down()
    for name in ("store-0", "meta-0"):
        replace_disk(cluster, name)
    cluster.restart("meta-0", "store-0")
    with pytest.raises(RuntimeError, match="etcd holds no filesystem"):
        cluster.restart("mount-0", config={"meta.connect_timeout": "3s"})
    assert encode(b"sparsefs/format") not in etcd.list_keys("meta-0", b"sparsefs")
    cluster.run_with_config("format")
    with pytest.raises(RuntimeError, match="than this mount served before"):
        cluster.restart("mount-0")
    remove_filesystem_record(cluster, "mount-0")
    cluster.restart("mount-0")
    assert os.listdir(cluster.mounts[0]) == []
