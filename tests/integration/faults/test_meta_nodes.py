"""The life of etcd under `sparsefs meta`: restarts, old disks, recovery, backup."""

import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.processes import wait_until
from support.etcd_members import (
    MEMBERS,
    copy_disk,
    encode,
    get_data_directory,
    kill_members,
    replace_disk,
    request_recovery,
    wait_for_log,
)


def test_member_returns_with_an_old_or_empty_disk(start_members, tmp_path):
    cluster, etcd = start_members(snapshot_count=10)
    old_copy = copy_disk(cluster, "meta-1", tmp_path / "old")
    # More entries than etcd keeps behind a snapshot, so that the member has to receive the snapshot.
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda _: etcd.append_log_entries("meta-0", 320), range(16)))
    etcd.write_keys("meta-0")
    for name, disk in [("meta-1", old_copy), (wait_until(etcd.find_leader), None)]:
        member_id = etcd.get_member_id(name)
        cluster.kill(name)
        replace_disk(cluster, name, disk)
        cluster.restart(name)
        assert (etcd.get_member_id(name) == member_id) == (disk is not None)
        etcd.write_keys(name)
        etcd.assert_complete()


@pytest.mark.parametrize("is_full_stop", [True, False])
def test_old_disk_and_lagging_member_never_form_a_quorum(start_members, tmp_path, is_full_stop):
    cluster, etcd = start_members()
    etcd.write_keys("meta-0")
    old_copy = copy_disk(cluster, "meta-0", tmp_path / "old")
    cluster.kill("meta-1")
    etcd.write_keys("meta-2")
    cluster.kill("meta-0")
    replace_disk(cluster, "meta-0", old_copy)
    # Only meta-2 has the last writes, and it is unreachable while the other two start.
    (cluster.kill if is_full_stop else cluster.pause)("meta-2")
    with ThreadPoolExecutor() as pool:
        restart = pool.submit(cluster.restart, "meta-0", "meta-1")
        for name in ["meta-0", "meta-1"]:
            wait_for_log(cluster, name, "meta-2 is unreachable")
            assert etcd.call(name, "maintenance/status") is None
        (cluster.restart if is_full_stop else cluster.resume)("meta-2")
        restart.result()
    etcd.assert_complete()


def test_members_keep_their_data_from_a_cluster_that_started_without_its_disks(start_members, tmp_path):
    cluster, etcd = start_members()
    etcd.write_keys("meta-0")
    kill_members(cluster, MEMBERS)
    for name in MEMBERS:
        shutil.move(get_data_directory(cluster, name), tmp_path / name)
    cluster.restart(*MEMBERS)
    with ThreadPoolExecutor() as pool:
        restarts = []
        # The first disk returns beside a quorum of the new cluster, and the second beside its last member.
        for name in MEMBERS[:2]:
            cluster.kill(name)
            replace_disk(cluster, name, tmp_path / name)
            restarts.append(pool.submit(cluster.restart, name))
            wait_for_log(cluster, name, "meta-2 is unreachable (it belongs to another etcd cluster")
            assert etcd.call(name, "maintenance/status") is None
        cluster.kill("meta-2")
        replace_disk(cluster, "meta-2", tmp_path / "meta-2")
        cluster.restart("meta-2")
        for restart in restarts:
            restart.result()
    etcd.assert_complete()


@pytest.mark.parametrize("loses_disk", [False, True])
def test_cluster_returns_from_full_stops_during_a_restart(start_members, loses_disk):
    cluster, etcd = start_members()
    etcd.write_keys("meta-0")
    cluster.down()
    cluster.up()
    etcd.assert_complete()
    for name, delay in zip(MEMBERS, [0, 0.05, 0.25], strict=True):
        etcd.write_keys(name)
        start_count = cluster.read_node_log(name).count("beside a quorum")
        cluster.kill(name)
        other_pids = [node["pid"] for node in cluster.list_nodes("meta") if node["running"]]
        with ThreadPoolExecutor() as pool:
            pool.submit(cluster.restart, name)
            wait_for_log(cluster, name, "beside a quorum", start_count)
            time.sleep(delay)
            for pid in other_pids:
                os.killpg(pid, signal.SIGKILL)
            kill_members(cluster, [name])
        if loses_disk:
            replace_disk(cluster, MEMBERS[MEMBERS.index(name) - 1])
        cluster.restart(*MEMBERS)
        etcd.assert_complete()


def test_dead_learner_does_not_block_a_rejoin(start_members):
    cluster, etcd = start_members(meta=5)
    member_id = etcd.get_member_id("meta-4")
    members = etcd.call_until_success("meta-0", "cluster/member/list")["members"]
    peer_urls = next(member["peerURLs"] for member in members if member["ID"] == member_id)
    kill_members(cluster, ["meta-3", "meta-4"])
    etcd.write_keys("meta-0")
    etcd.call_until_success("meta-0", "cluster/member/remove", ID=member_id)
    etcd.call_until_success("meta-0", "cluster/member/add", peerURLs=peer_urls, isLearner=True)
    cluster.restart("meta-3")
    cluster.restart("meta-4")
    etcd.assert_complete()


def test_single_member_survives_the_death_of_etcd_and_of_its_supervisor(start_members):
    cluster, etcd = start_members(meta=1)
    etcd.write_keys("meta-0")
    os.kill(cluster.get_etcd_pid("meta-0"), signal.SIGKILL)
    wait_for_log(cluster, "meta-0", "was ended by signal 9")
    etcd.write_keys("meta-0")

    pid = cluster.get_etcd_pid("meta-0")
    cluster.send_signal("meta-0", signal.SIGKILL)
    wait_until(lambda: not Path(f"/proc/{pid}/exe").exists(), "the exit of etcd")
    cluster.restart("meta-0")
    etcd.assert_complete()


def test_operator_starts_a_quorum_without_a_missing_member(start_members):
    cluster, etcd = start_members()
    etcd.write_keys("meta-0")
    kill_members(cluster, MEMBERS)
    replace_disk(cluster, "meta-2")
    assert "no complete etcd data" in request_recovery(cluster, "meta-2", "--trust-disk", check=False).stderr
    for name in MEMBERS[:2]:
        request_recovery(cluster, name, "--trust-disk")
    cluster.restart(*MEMBERS[:2])
    etcd.write_keys("meta-1")
    cluster.restart("meta-2")
    etcd.assert_complete()


def test_operator_makes_a_new_cluster_from_one_survivor(start_members):
    cluster, etcd = start_members(mounts=1)
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"before")
    etcd.write_keys("meta-2")
    kill_members(cluster, MEMBERS[:2])
    for name in MEMBERS[:2]:
        replace_disk(cluster, name)
    request_recovery(cluster, "meta-2", "--new-cluster")
    cluster.restart(*MEMBERS[:2])
    etcd.assert_complete()
    with path.open("ab") as file:
        file.write(b" after")
    with cluster.open_cold_mount() as mountpoint:
        assert (mountpoint / "file").read_bytes() == b"before after"
    newest, previous = cluster.get_log(path)[:2]
    assert newest["sequence"] > previous["sequence"] + 2**32


def test_backup_restores_files_and_history_after_all_metadata_is_lost(start_members, tmp_path):
    cluster, _ = start_members(meta=1, mounts=1)
    path = cluster.mounts[0] / os.fsdecode(b"\xff name")
    contents = os.urandom(300_000)
    path.write_bytes(b"first")
    path.write_bytes(contents)
    history = cluster.get_log(path)
    backup = tmp_path / "backup"
    cluster.run_with_config("metadata", "backup", backup)
    assert backup.stat().st_mode & 0o077 == 0
    assert "--overwrite" in cluster.run_with_config("metadata", "restore", backup, check=False).stderr
    path.write_bytes(b"after the backup")

    cluster.down()
    replace_disk(cluster, "meta-0")
    cluster.restart("meta-0")
    if not cluster.minio:
        assert "start the store nodes" in cluster.run_with_config("metadata", "restore", backup, check=False).stderr
        cluster.restart("store-0")
    cluster.run_with_config("metadata", "restore", backup)
    if cluster.minio:
        cluster.run_with_config("metadata", "claim-bucket")
    cluster.up()
    assert cluster.get_log(path) == history
    with path.open("ab") as file:
        file.write(b"appended")
    cluster.run_with_config("gc", "--keep", "1")
    cluster.run_with_config("fsck")
    with cluster.open_cold_mount() as mountpoint:
        assert (mountpoint / path.name).read_bytes() == contents + b"appended"


def test_compaction_and_defragmentation_recover_a_full_database(start_members):
    quota = 8 * 2**20
    cluster, etcd = start_members(
        quota=quota, compaction_retention="2s", defragmentation_interval="1s", defragmentation_threshold="1MiB"
    )
    value = encode(os.urandom(2**19))

    def fill_database():
        etcd.call("meta-0", "kv/put", key=encode(b"filler/" + os.urandom(8)), value=value)
        return int(etcd.get_status("meta-0")["dbSize"]) >= quota

    wait_until(fill_database, "a full database", interval=0)
    etcd.call_until_success("meta-0", "kv/deleterange", key=encode(b"filler/"), range_end=encode(b"filler0"))
    etcd.write_keys("meta-0")
    for name in MEMBERS:
        wait_until(lambda name=name: int(etcd.get_status(name)["dbSize"]) < quota / 4, f"the defragmentation of {name}")
    etcd.assert_complete()


def test_mount_fails_over_from_a_paused_leader(start_members):
    cluster, etcd = start_members(mounts=1)
    for index in range(2):
        leader = wait_until(etcd.find_leader)
        cluster.pause(leader)
        (cluster.mounts[0] / "file").write_bytes(bytes([index]))
        cluster.resume(leader)
    assert len(cluster.get_log(cluster.mounts[0] / "file")) == 2
