"""A member keeps its disk and identity, no old or empty disk loses a commit, and no restart needs an operator."""

import hashlib
import itertools
import os
import shutil
import signal
import statistics
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.processes import wait_until
from support.etcd_members import (
    BUNDLED_ETCD_PROGRAM,
    MEMBERS,
    OTHER_ETCD_PROGRAM,
    PREVIOUS_ETCD_PROGRAM,
    copy_disk,
    disguise_etcd,
    encode,
    get_data_directory,
    kill_members,
    list_metadata_problems,
    replace_disk,
    request_recovery,
)
from support.live_mounts import ChildProcess

LEADER_KILL_COUNT = int(os.environ.get("SPARSEFS_TEST_LEADER_KILLS", 6))


def describe_disks(cluster, etcd):
    """Returns what changes if a member loses its identity or its data directory."""
    directories = {name: get_data_directory(cluster, name) for name in etcd.addresses}
    return {
        name: (etcd.get_member_id(name), (path / "etcd/member/wal").stat().st_ino, (path / "etcd.previous").exists())
        for name, path in directories.items()
    }


def test_restarts_of_one_two_or_all_members_keep_disks_and_identities(start_members):
    cluster, etcd = start_members()
    etcd.write_keys("meta-0")
    disks = describe_disks(cluster, etcd)
    for name in MEMBERS:
        cluster.restart(name)
        etcd.write_keys(name)
    for names in (MEMBERS[:2], MEMBERS):
        kill_members(cluster, names)
        cluster.restart(*names)
        etcd.write_keys("meta-0")
    etcd.assert_complete()
    assert describe_disks(cluster, etcd) == disks


def test_old_disk_never_applies_its_uncommitted_entries(start_members, tmp_path):
    """A leader that remembers the newer disk tells the old one to commit whatever it has at those indexes."""
    cluster, etcd = start_members()
    leader = wait_until(etcd.find_leader)
    followers = [name for name in MEMBERS if name != leader]
    etcd.write_keys(leader)
    for name in followers:
        cluster.pause(name)
    with ThreadPoolExecutor(100) as pool:
        replies = pool.map(lambda index: etcd.call(leader, "kv/put", key=encode(b"uncommitted/%d" % index)), range(100))
        assert not any(replies)
    kill_members(cluster, MEMBERS)
    old_copy = shutil.copytree(get_data_directory(cluster, leader), tmp_path / "old")
    assert b"uncommitted/" in next(old_copy.glob("etcd/member/wal/*.wal")).read_bytes()
    for name in followers:
        request_recovery(cluster, name, "--trust-disk")
    cluster.restart(*followers)
    cluster.restart(leader)
    etcd.write_keys(leader)

    cluster.kill(leader)
    replace_disk(cluster, leader, old_copy)
    cluster.restart(leader)
    assert etcd.list_keys(leader, b"uncommitted") == set()
    etcd.assert_complete()


def test_member_replaces_data_that_etcd_rejects(start_members):
    cluster, etcd = start_members()
    etcd.write_keys("meta-0")
    member_id = etcd.get_member_id("meta-1")
    cluster.kill("meta-1")
    directory = get_data_directory(cluster, "meta-1")
    (directory / "etcd/member/snap/db").write_bytes(b"damaged" * 10000)
    cluster.restart("meta-1")
    assert (directory / "etcd.previous/member/snap/db").read_bytes().startswith(b"damaged")
    assert etcd.get_member_id("meta-1") == member_id
    etcd.assert_complete()


def test_five_members_return_with_one_down_and_after_a_full_stop_with_two_bad_disks(start_members, tmp_path):
    cluster, etcd = start_members(meta=5)
    old_copy = copy_disk(cluster, "meta-0", tmp_path / "old")
    kill_members(cluster, ["meta-3", "meta-4"])
    etcd.write_keys("meta-0")
    replace_disk(cluster, "meta-3")
    cluster.restart("meta-3")
    etcd.write_keys("meta-3")
    kill_members(cluster, list(etcd.addresses)[:4])
    replace_disk(cluster, "meta-0", old_copy)
    replace_disk(cluster, "meta-1")
    cluster.restart(*etcd.addresses)
    etcd.assert_complete()


@pytest.mark.parametrize("last_step", ["marked", "removed", "added"])
def test_interrupted_rejoin_of_version_0_1_0_ends_although_another_disk_is_empty(start_members, last_step):
    """That version set the data aside at every restart, removed the member and added it again as a learner."""
    cluster, etcd = start_members()
    etcd.write_keys("meta-1")
    member_id = etcd.get_member_id("meta-0")
    members = etcd.call_until_success("meta-1", "cluster/member/list")["members"]
    peer_urls = next(member["peerURLs"] for member in members if member["ID"] == member_id)
    cluster.kill("meta-0")
    etcd.write_keys("meta-1")
    directory = get_data_directory(cluster, "meta-0")
    (directory / "etcd").rename(directory / "etcd.previous")
    (directory / "joining").touch()
    if last_step != "marked":
        etcd.call_until_success("meta-1", "cluster/member/remove", ID=member_id)
    if last_step == "added":
        etcd.call_until_success("meta-1", "cluster/member/add", peerURLs=peer_urls, isLearner=True)
    etcd.write_keys("meta-2")
    kill_members(cluster, ["meta-1", "meta-2"])
    replace_disk(cluster, "meta-1")
    cluster.restart(*MEMBERS)
    etcd.assert_complete()


def test_promoted_member_with_a_join_marker_keeps_its_commits_from_an_old_disk(start_members, tmp_path):
    cluster, etcd = start_members()
    member_id = etcd.get_member_id("meta-1")
    cluster.kill("meta-1")
    etcd.write_keys("meta-0")
    etcd.call_until_success("meta-0", "cluster/member/remove", ID=member_id)
    cluster.restart("meta-1")
    assert etcd.get_member_id("meta-1") != member_id
    # As if the supervisor had been paused between the promotion and the removal of the marker.
    (get_data_directory(cluster, "meta-1") / "joining").touch()
    old_copy = copy_disk(cluster, "meta-0", tmp_path / "old")
    cluster.kill("meta-2")
    etcd.write_keys("meta-0")
    kill_members(cluster, MEMBERS[:2])
    replace_disk(cluster, "meta-0", old_copy)
    cluster.restart(*MEMBERS)
    etcd.assert_complete()


def commit_records(connection, directory):
    """Appends numbered records and makes a directory for each, until told to stop. Sends how many it committed."""
    directory.mkdir()
    longest_seconds = 0
    with open(directory / "records", "wb", buffering=0) as file:
        for count in itertools.count():
            if connection.poll():
                break
            start_time = time.monotonic()
            file.write(b"%15d\n" % count)
            os.fsync(file.fileno())
            (directory / str(count)).mkdir()
            longest_seconds = max(longest_seconds, time.monotonic() - start_time)
            time.sleep(0.02)
    connection.send((count, longest_seconds))


@pytest.mark.timeout(300 + 30 * LEADER_KILL_COUNT)
def test_leader_kills_in_a_row_under_load_lose_nothing(start_members):
    """Each kill follows as soon as some member leads, whether or not the last victim is back."""
    cluster, etcd = start_members(mounts=2, maintenance=1)
    disks = describe_disks(cluster, etcd)
    writers = [ChildProcess(commit_records, cluster.mounts[index % 2] / f"writer-{index}") for index in range(4)]
    is_done = threading.Event()

    def find_serving_leader():
        for name in MEMBERS:
            status = etcd.call(name, "maintenance/status")
            if status and status.get("leader") == status["header"]["member_id"]:
                key = encode(b"test/" + os.urandom(8))
                if etcd.call(name, "kv/put", key=key):
                    etcd.acknowledged_keys.add(key)
                    return name
        return None

    def restart_dead_supervisors():
        with ThreadPoolExecutor(len(MEMBERS)) as pool:
            restarts = {}
            while not is_done.wait(0.1):
                for name in set(MEMBERS) - set(cluster.get_running_pids()):
                    if name not in restarts or restarts[name].done():
                        restarts[name] = pool.submit(cluster.run_cluster_command, "restart", name, check=False)

    outage_seconds = []
    with ThreadPoolExecutor() as pool:
        restarter = pool.submit(restart_dead_supervisors)
        try:
            leader = wait_until(find_serving_leader)
            for index in range(LEADER_KILL_COUNT):
                if index % 2 == 0:
                    os.kill(cluster.get_etcd_pid(leader), signal.SIGKILL)
                else:
                    cluster.send_signal(leader, signal.SIGKILL, with_children=True)
                start_time = time.monotonic()
                leader = wait_until(find_serving_leader, f"a leader after kill {index}", timeout=60, interval=0.01)
                outage_seconds.append(time.monotonic() - start_time)
                # Spreads the kills over the steps of the victim's return, and lets the writers commit.
                time.sleep(index % 3 * 0.6)
                leader = wait_until(find_serving_leader, f"a leader before kill {index + 1}", timeout=60)
            wait_until(lambda: not list_metadata_problems(cluster), "the return of all members")
        finally:
            is_done.set()
        restarter.result()

    results = []
    for index, writer in enumerate(writers):
        writer.connection.send("stop")
        count, longest_seconds = writer.receive_message()
        results.append((count, longest_seconds))
        directory = cluster.mounts[1 - index % 2] / f"writer-{index}"
        assert writer.wait_for_exit() == 0 and count > 0
        assert (directory / "records").read_bytes() == b"".join(b"%15d\n" % number for number in range(count))
        assert set(os.listdir(directory)) == {"records", *map(str, range(count))}
    etcd.assert_complete()
    assert describe_disks(cluster, etcd) == disks
    full_stop_count = sum(cluster.read_node_log(name).count("after a full stop") for name in MEMBERS) // 2
    print(
        f"{LEADER_KILL_COUNT} kills, {full_stop_count} full stops, {sum(count for count, _ in results)} commits; "
        f"without a leader for {statistics.median(outage_seconds):.1f} s (median), {max(outage_seconds):.1f} s (most); "
        f"slowest commit {max(seconds for _, seconds in results):.1f} s"
    )


@pytest.mark.parametrize("is_rolling", [True, False])
def test_upgrade_from_the_previous_etcd_keeps_disks_and_files(start_members, previous_etcd, tmp_path, is_rolling):
    program = disguise_etcd(tmp_path, BUNDLED_ETCD_PROGRAM, "3.5.32")
    cluster, etcd = start_members(mounts=1, etcd_program=previous_etcd, snapshot_count=10)
    contents = os.urandom(100_000)
    (cluster.mounts[0] / "file").write_bytes(contents)
    etcd.write_keys("meta-0", 30)
    disks = describe_disks(cluster, etcd)
    for names in [[name] for name in MEMBERS] if is_rolling else [MEMBERS]:
        assert all(etcd.get_status(name)["version"].startswith("3.4.") for name in names)
        cluster.restart(*names, config={"meta_node.etcd_program": program})
        etcd.write_keys(names[0])
    assert not any(etcd.get_status(name)["version"].startswith("3.4.") for name in MEMBERS)
    assert describe_disks(cluster, etcd) == disks
    etcd.assert_complete()
    with cluster.open_cold_mount() as mountpoint:
        assert (mountpoint / "file").read_bytes() == contents


def test_single_member_opens_the_data_of_the_previous_etcd(start_members):
    cluster, etcd = start_members(meta=1, snapshot_count=10)
    arguments = Path(f"/proc/{cluster.get_etcd_pid('meta-0')}/cmdline").read_text().split("\0")[1:-1]
    kill_members(cluster, ["meta-0"])
    replace_disk(cluster, "meta-0")
    with subprocess.Popen([PREVIOUS_ETCD_PROGRAM, *arguments], env={}) as process:
        try:
            etcd.write_keys("meta-0", 30)
            assert etcd.get_status("meta-0")["version"] == "3.4.16"
            etcd.append_log_entries("meta-0", 10)  # It can lose its last acknowledged writes.
        finally:
            process.kill()
    cluster.restart("meta-0")
    etcd.assert_complete()


def test_return_to_the_previous_etcd_is_refused_and_leaves_the_data(start_members):
    cluster, etcd = start_members(etcd_program=BUNDLED_ETCD_PROGRAM)

    etcd.write_keys("meta-0")
    with pytest.raises(RuntimeError, match="must be etcd 3.5.5 or a later 3.5"):
        cluster.restart("meta-0", config={"meta_node.etcd_program": PREVIOUS_ETCD_PROGRAM})
    assert not (get_data_directory(cluster, "meta-0") / "etcd.previous").exists()
    cluster.restart("meta-0", config={"meta_node.etcd_program": BUNDLED_ETCD_PROGRAM})
    etcd.assert_complete()


def test_etcd_that_counts_nested_puts_is_refused_beside_the_previous_etcd(start_members, previous_etcd, tmp_path):
    cluster, etcd = start_members(etcd_program=previous_etcd)
    etcd.write_keys("meta-0")
    config = {"meta_node.etcd_program": disguise_etcd(tmp_path, BUNDLED_ETCD_PROGRAM, "3.5.33")}
    with pytest.raises(RuntimeError, match="can diverge from the etcd 3.4"):
        cluster.restart("meta-0", config=config)
    kill_members(cluster, MEMBERS[1:])
    cluster.restart(*MEMBERS, config=config)
    etcd.assert_complete()


def test_bundled_etcd_has_the_fix_for_stale_reads():
    version = subprocess.check_output([BUNDLED_ETCD_PROGRAM, "--version"], text=True).split()[2]
    assert tuple(map(int, version.split("."))) >= (3, 5, 28)


def test_missing_etcd_program_is_refused_and_leaves_the_data(start_members, tmp_path):
    cluster, etcd = start_members(meta=1)
    etcd.write_keys("meta-0")
    with pytest.raises(RuntimeError, match="meta_node.etcd_program: cannot run"):
        cluster.restart("meta-0", config={"meta_node.etcd_program": tmp_path / "absent"})
    cluster.restart("meta-0", config={"meta_node.etcd_program": OTHER_ETCD_PROGRAM or BUNDLED_ETCD_PROGRAM})
    etcd.assert_complete()


def test_untested_etcd_version_is_refused_before_its_log_is_written(start_members, tmp_path):
    cluster, etcd = start_members()
    etcd.write_keys("meta-0")
    program = tmp_path / "etcd"
    program.write_text("#!/bin/sh\necho 'etcd Version: 3.50.1'\n")
    program.chmod(0o755)
    cluster.kill("meta-0")
    directory = get_data_directory(cluster, "meta-0")

    def hash_log_files():
        return {path: hashlib.sha256(path.read_bytes()).digest() for path in directory.rglob("*.wal")}

    expected_hashes = hash_log_files()
    with pytest.raises(RuntimeError, match=r"must be etcd 3\.5\.5 or a later 3\.5.*3\.50\.1"):
        cluster.restart("meta-0", config={"meta_node.etcd_program": program})
    assert expected_hashes
    assert hash_log_files() == expected_hashes
