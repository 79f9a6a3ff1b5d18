"""Quorums, starts and `status` follow etcd's voters, whatever the config files list."""

import base64
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness.processes import wait_until
from support.deployment import Deployment
from support.etcd_members import (
    MEMBERS,
    encode,
    get_data_directory,
    kill_members,
    list_metadata_problems,
    replace_disk,
    request_recovery,
    run_status,
    wait_for_log,
)

CONTENTS = b"weights"


@pytest.fixture
def deployment(tmp_path):
    """Three members on the machines 1 to 3, with a file."""
    with Deployment(tmp_path) as deployment:
        deployment.deploy(meta=[1, 2, 3])
        deployment.start_machines()
        (deployment.get_mountpoint(21) / "file").write_bytes(CONTENTS)
        yield deployment


def assert_serving(deployment, member_count):
    assert len(deployment.wait_until_healthy()["meta"]) == member_count
    assert (deployment.get_mountpoint(21) / "file").read_bytes() == CONTENTS


def test_full_stop_that_adds_members_starts_only_a_quorum_of_the_voters(deployment):
    """With all three voters running, an old disk and a lagging member could elect a leader without the newest log."""
    deployment.kill_members([1, 2, 3])
    deployment.config["meta_node.election_timeout"] = "3s"
    deployment.deploy(meta=[1, 2, 3, 4, 5])
    deployment.restart_members([1, 2, 3, 4, 5])
    assert deployment.count_in_member_logs([1, 2, 3], "after a full stop") == 2
    assert_serving(deployment, 5)


def test_members_that_were_not_restarted_after_growth_take_part_in_a_full_stop(deployment):
    deployment.deploy(meta=[1, 2, 3, 4, 5])
    deployment.start_machines()
    assert_serving(deployment, 5)
    deployment.kill_members([3, 4, 5])
    deployment.restart_members([3, 4, 5])
    assert_serving(deployment, 5)


def test_running_clients_use_the_members_that_were_added(tmp_path):
    with Deployment(tmp_path) as deployment:
        deployment.deploy(meta=[1])
        deployment.start_machines()
        (deployment.get_mountpoint(21) / "file").write_bytes(CONTENTS)
        deployment.deploy(meta=[1, 2, 3])
        deployment.start_machines()
        assert_serving(deployment, 3)

        def have_clients_found_the_members():
            nodes = [(21, "mount-0"), (11, "store-0"), (11, "maintenance-0")]
            logs = [deployment.get_machine(number).read_node_log(name) for number, name in nodes]
            return all(re.search("now using .*, .*, ", log) for log in logs)

        wait_until(have_clients_found_the_members)
        deployment.kill_members([1])
        (deployment.get_mountpoint(21) / "file").write_bytes(CONTENTS)
        assert (deployment.get_mountpoint(21) / "file").read_bytes() == CONTENTS


def test_running_store_node_offers_its_backups_to_the_members_that_were_added(tmp_path):
    with Deployment(tmp_path) as deployment:
        deployment.deploy(meta=[1])
        deployment.start_machines()
        (deployment.get_mountpoint(21) / "file").write_bytes(CONTENTS)
        deployment.run_with_config("metadata", "backup")
        deployment.deploy(meta=[1, 2, 3])
        deployment.start_machines()
        assert_serving(deployment, 3)

        def count_updated_clients(number, name):
            return len(re.findall("now using .*, .*, ", deployment.get_machine(number).read_node_log(name)))

        wait_until(lambda: count_updated_clients(21, "mount-0") and count_updated_clients(11, "store-0") >= 2)
        deployment.kill_members([1, 2, 3])
        for number in (2, 3):
            shutil.rmtree(deployment.get_member_directory(number))
        deployment.deploy(meta=[2, 3])
        deployment.restart_members([2, 3])
        deployment.run_with_config("metadata", "restore", "--from-store")
        assert (deployment.get_mountpoint(21) / "file").read_bytes() == CONTENTS


def test_running_supervisor_rejoins_after_its_etcd_has_missed_the_growth(deployment):
    pid = deployment.get_machine(3).get_etcd_pid("meta-0")
    os.kill(pid, signal.SIGSTOP)
    deployment.deploy(meta=[1, 2, 3, 4, 5])
    deployment.start_machines([4, 5])
    os.kill(pid, signal.SIGKILL)
    assert_serving(deployment, 5)
    assert deployment.count_in_member_logs([3], "takes a new ID") > 0


def test_member_with_a_new_address_joins_only_after_the_removal_of_the_dead_one(deployment):
    def remove_member(number):
        return deployment.run_with_config("metadata", "remove-member", deployment.get_host(number), check=False)

    deployment.kill_members([3])
    deployment.deploy(meta=[1, 2, 4])
    (join,) = deployment.run_on_machines([4], "up", check=False)
    assert join.returncode != 0 and f"remove-member {deployment.get_host(3)}" in join.stderr
    assert any(f"remove-member {deployment.get_host(3)}" in text for text in deployment.get_status()["problems"])
    assert "would join again" in remove_member(2).stderr
    assert "has no member" in remove_member(4).stderr

    assert remove_member(3).returncode == 0
    deployment.start_machines([4])
    assert_serving(deployment, 3)
    # Member 2 still has the first list.
    deployment.kill_members([1, 4])
    deployment.restart_members([1, 4])
    assert_serving(deployment, 3)
    assert "does not join" in deployment.run_on_machines([3], "up", check=False)[0].stderr


def test_full_stop_just_after_a_removal_does_not_wait_for_the_removed_member(deployment):
    # No heartbeat may follow the removal.
    deployment.run_on_machines([21, 11], "down")
    deployment.kill_members([3])
    deployment.deploy(meta=[1, 2])
    deployment.run_with_config("metadata", "remove-member", deployment.get_host(3))
    deployment.kill_members([1, 2])
    deployment.restart_members([1, 2])
    deployment.start_machines()
    assert_serving(deployment, 2)


@pytest.mark.parametrize("is_full_stop", [False, True])
def test_replaced_machine_does_not_start_beside_its_replacement(deployment, is_full_stop):
    deployment.kill_members([3])
    old_machine = deployment.get_machine(9)
    deployment.get_machine(3).directory.rename(old_machine.directory)
    deployment.deploy(meta=[1, 2, 3])
    deployment.start_machines([3])
    (old_machine.directory / "logs/meta-0.log").write_text("")
    if is_full_stop:
        deployment.kill_members([1, 2, 3])
    # It has another IP address now, as if its host name had moved.
    host = deployment.get_host(9)
    settings = [f"--set=meta_node.listen_host={host}", f"--set=metrics.listen_address={host}:7402"]
    old_machine.run_cluster_command("restart", "meta-0", "--timeout=1ms", *settings, check=False)
    if is_full_stop:
        deployment.restart_members([1, 2, 3])

    def count_lines(text):
        return deployment.count_in_member_logs([9], text)

    wait_until(lambda: count_lines("no member reaches it") or count_lines("starts from its disk"), "its decision")
    assert count_lines("starts from its disk") == 0
    assert_serving(deployment, 3)


@pytest.mark.parametrize("is_other_voter_down", [False, True])
def test_etcd_of_a_replaced_machine_cannot_resume_as_a_voter(start_members, tmp_path, is_other_voter_down):
    """An etcd that is started without its supervisor stands for one that was only suspended."""
    cluster, etcd = start_members(meta=5 if is_other_voter_down else 3)
    if is_other_voter_down:
        kill_members(cluster, ["meta-4"])
    etcd.write_keys("meta-2")
    command = Path(f"/proc/{cluster.get_etcd_pid('meta-2')}/cmdline").read_text().split("\0")[:-1]
    kill_members(cluster, ["meta-2"])
    old_directory = shutil.copytree(get_data_directory(cluster, "meta-2"), tmp_path / "old")
    replace_disk(cluster, "meta-2")
    cluster.restart("meta-2")
    kill_members(cluster, ["meta-2"])
    etcd.write_keys("meta-0")
    # A new leader does not remember how long the replacement's log is.
    names = ["meta-0", "meta-1", "meta-3"] if is_other_voter_down else MEMBERS[:2]
    names_by_id = {etcd.get_member_id(name): name for name in names}
    leader_id = wait_until(lambda: etcd.get_status("meta-0").get("leader"))
    leader = names_by_id.pop(leader_id)

    def transfer_leadership():
        etcd.call(leader, "maintenance/transfer-leadership", targetID=min(names_by_id))
        return etcd.get_status(leader).get("leader") in names_by_id

    wait_until(transfer_leadership)
    with subprocess.Popen([*command, f"--data-dir={old_directory}/etcd"], env={}) as process:
        try:
            wait_until(lambda: process.poll() is not None or etcd.call("meta-2", "kv/put", key=encode(b"key")))
            assert process.poll() is not None
        finally:
            process.kill()


@pytest.mark.parametrize(("disk", "snapshot_count"), [("old", 10), ("old", 10000), ("empty", 10000)])
def test_former_single_member_cannot_elect_itself_from_an_old_or_empty_disk(tmp_path, disk, snapshot_count):
    """Its log has, or would pass through, a list of voters with only its ID. A new ID is in no such list."""
    with Deployment(tmp_path, {"meta_node.snapshot_count": snapshot_count}) as deployment:
        deployment.deploy(meta=[1])
        deployment.start_machines()
        for _ in range(10):
            (deployment.get_mountpoint(21) / "file").write_bytes(b"before the growth")
        deployment.kill_members([1])
        directory = deployment.get_member_directory(1)
        old_copy = shutil.copytree(directory, tmp_path / "old")
        assert any(old_copy.glob("etcd/member/snap/*.snap")) == (snapshot_count == 10)
        deployment.deploy(meta=[1, 2, 3])
        deployment.restart_members([1, 2, 3])
        (deployment.get_mountpoint(21) / "file").write_bytes(CONTENTS)
        for number in (1, 2, 3):
            deployment.restart_members([number])
        assert deployment.count_in_member_logs([1, 2, 3], "takes a new ID") == 0

        deployment.kill_members([1])
        shutil.rmtree(directory)
        if disk == "old":
            shutil.copytree(old_copy, directory)
        deployment.restart_members([1])
        assert deployment.count_in_member_logs([1], "joins the cluster as a learner") > 0
        assert_serving(deployment, 3)


def test_disk_of_a_single_member_counts_as_lost_after_a_full_stop(tmp_path):
    with Deployment(tmp_path) as deployment:
        deployment.deploy(meta=[1])
        deployment.start_machines()
        deployment.kill_members([1])
        directory = deployment.get_member_directory(1)
        old_copy = shutil.copytree(directory, tmp_path / "old")
        deployment.deploy(meta=[1, 2])
        deployment.restart_members([1, 2])
        (deployment.get_mountpoint(21) / "file").write_bytes(CONTENTS)
        deployment.kill_members([1, 2])
        shutil.rmtree(directory)
        shutil.copytree(old_copy, directory)
        deployment.restart_members([1, 2])
        assert (directory / "etcd.previous").exists()
        assert_serving(deployment, 2)


def test_survivor_with_a_new_address_is_found_by_the_other_members(deployment):
    deployment.kill_members([1, 2, 3])
    deployment.deploy(meta=[4, 5, 6])
    shutil.copytree(deployment.get_member_directory(1), deployment.get_member_directory(4))
    survivor = deployment.get_machine(4)
    survivor.run("metadata", "recover", "--new-cluster", "--config", survivor.directory / "meta-0.toml")
    deployment.restart_members([4, 5, 6])
    deployment.run_on_machines([21, 11], "down", "--force")
    deployment.start_machines([11])
    deployment.start_machines([21])
    assert_serving(deployment, 3)


def test_copy_of_another_members_directory_counts_as_a_lost_disk(start_members):
    cluster, etcd = start_members()
    etcd.write_keys("meta-1")
    kill_members(cluster, MEMBERS[2:])
    etcd.write_keys("meta-1")
    kill_members(cluster, MEMBERS[:2])
    replace_disk(cluster, "meta-0", get_data_directory(cluster, "meta-1"))
    result = cluster.run_cluster_command("restart", *MEMBERS, check=False)
    assert result.returncode == 0, result.stderr
    assert "belongs to the member at" in cluster.read_node_log("meta-0")
    assert len({etcd.get_member_id(name) for name in MEMBERS}) == 3
    etcd.assert_complete()


def test_swapped_disks_are_kept_until_they_are_swapped_back(start_members, tmp_path):
    cluster, etcd = start_members()
    etcd.write_keys("meta-0")

    def swap_disks():
        kill_members(cluster, MEMBERS)
        first, second = (get_data_directory(cluster, name) for name in MEMBERS[:2])
        shutil.move(first, tmp_path / "disk")
        shutil.move(second, first)
        shutil.move(tmp_path / "disk", second)

    swap_disks()
    cluster.run_cluster_command("restart", *MEMBERS, "--timeout=1ms", check=False)
    for name in MEMBERS[:2]:
        wait_for_log(cluster, name, "belongs to the member at")
        wait_for_log(cluster, name, "meta-2 runs etcd")
        assert "starts from its disk" not in cluster.read_node_log(name)
    swap_disks()
    cluster.restart(*MEMBERS)
    etcd.assert_complete()


@pytest.mark.parametrize("delay_seconds", [0, 2.5])
def test_two_requests_for_a_new_cluster_make_one_cluster(start_members, delay_seconds):
    cluster, etcd = start_members(mounts=1)
    etcd.write_keys("meta-0")
    etcd.assert_complete()
    kill_members(cluster, MEMBERS)
    replace_disk(cluster, "meta-2")
    cluster.run_cluster_command("restart", *MEMBERS[:2], "--timeout=1ms", check=False)
    for name in MEMBERS[:2]:
        wait_for_log(cluster, name, "meta-2 is unreachable")
    request_recovery(cluster, "meta-0", "--new-cluster")
    time.sleep(delay_seconds)
    request_recovery(cluster, "meta-1", "--new-cluster", check=False)
    cluster.restart("meta-2")
    for name in MEMBERS:
        etcd.write_keys(name)
    assert sum(cluster.read_node_log(name).count("starts a new cluster from its own data") for name in MEMBERS) == 1
    etcd.assert_complete()


@pytest.fixture
def twice_recovered_cluster(start_members):
    cluster, etcd = start_members(mounts=1)
    etcd.write_keys("meta-0")
    kill_members(cluster, MEMBERS)
    replace_disk(cluster, "meta-2")
    # Neither survivor may see the other lead, or it would join that one.
    for name in MEMBERS[:2]:
        request_recovery(cluster, name, "--new-cluster")
        cluster.restart(name)
        cluster.pause(name)
    for name in MEMBERS[:2]:
        cluster.resume(name)
    cluster.restart("meta-2")
    wait_until(lambda: all(member["up"] for member in run_status(cluster)["meta"]), "every member")
    return cluster


def test_status_reports_two_clusters_that_were_recovered_from_one(twice_recovered_cluster):
    assert any("separate etcd clusters" in problem for problem in list_metadata_problems(twice_recovered_cluster))


def test_status_lists_a_member_that_has_not_announced_this_release(start_members):
    cluster, etcd = start_members(mounts=1)
    wait_until(lambda: len(etcd.list_keys("meta-0", b"sparsefs-member-version")) == 3, "the announcements")
    assert run_status(cluster)["format"]["outdated_processes"] == []
    key = next(
        key for key in etcd.list_keys("meta-0", b"sparsefs-member-version") if b"/meta-1/" in base64.b64decode(key)
    )
    etcd.call_until_success("meta-0", "kv/deleterange", key=key)
    assert run_status(cluster)["format"]["outdated_processes"] == ["metadata node meta-1"]


def test_status_lists_a_member_that_returned_to_an_earlier_release(start_members):
    """An etcd without a supervisor stands for release 0.3.0, which announces nothing."""
    cluster, etcd = start_members(meta=1, mounts=1)
    wait_until(lambda: etcd.list_keys("meta-0", b"sparsefs-member-version"), "the announcement")
    command = Path(f"/proc/{cluster.get_etcd_pid('meta-0')}/cmdline").read_text().split("\0")[:-1]
    kill_members(cluster, ["meta-0"])
    with subprocess.Popen(command, env={}) as process:
        try:
            etcd.write_keys("meta-0")
            assert run_status(cluster)["format"]["outdated_processes"] == ["metadata node meta-0"]
        finally:
            process.kill()
