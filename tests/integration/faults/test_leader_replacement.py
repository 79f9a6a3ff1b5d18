"""The supervisors move etcd's leadership. The election timeout is so long here that etcd itself cannot have done it."""

import os
import signal
import time

import pytest

from harness.processes import wait_until
from support.etcd_members import MEMBERS

ELECTION_TIMEOUT_SECONDS = 50


@pytest.fixture
def members(start_members):
    """Returns the cluster, its client and the leader."""
    cluster, etcd = start_members(mounts=2)
    for name in MEMBERS:
        cluster.restart(name, config={"meta_node.election_timeout": f"{ELECTION_TIMEOUT_SECONDS}s"})
    etcd.write_keys("meta-0")
    time.sleep(1)  # Each supervisor learns of the leader.
    return cluster, etcd, wait_until(etcd.find_leader)


def wait_for_other_leader(etcd, previous_id, name):
    def has_other_leader():
        return etcd.get_status(name).get("leader") not in (None, previous_id)

    wait_until(has_other_leader, "another leader", timeout=ELECTION_TIMEOUT_SECONDS / 2)


def list_followers(leader):
    return [name for name in MEMBERS if name != leader]


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_silent_leader_is_replaced_before_the_election_timeout(members, signal_number):
    cluster, etcd, leader = members
    leader_id = etcd.get_member_id(leader)
    cluster.send_signal(leader, signal_number, with_children=True)
    wait_for_other_leader(etcd, leader_id, list_followers(leader)[0])
    (cluster.mounts[0] / "file").write_bytes(b"contents")
    assert (cluster.mounts[1] / "file").read_bytes() == b"contents"
    cluster.resume(leader) if signal_number == signal.SIGSTOP else cluster.restart(leader)
    etcd.assert_complete()


def test_first_candidate_with_an_outdated_log_is_followed_by_the_next(members):
    cluster, etcd, leader = members
    leader_id = etcd.get_member_id(leader)
    first, second = sorted(list_followers(leader), key=lambda name: int(etcd.get_member_id(name)))
    cluster.pause(first)
    # More than the socket buffers of the paused member hold.
    for _ in range(32):
        etcd.call_until_success(leader, "kv/put", key="ZmlsbGVy", value="A" * (1 << 20))
    etcd.write_keys(leader)
    cluster.kill(leader)
    cluster.resume(first)
    wait_for_other_leader(etcd, leader_id, second)
    assert etcd.list_keys(first, etcd.key_prefix) >= etcd.acknowledged_keys


def test_planned_stop_passes_the_leadership_on(members):
    cluster, etcd, leader = members
    cluster.kill(leader, signal.SIGTERM)
    assert f"{leader} passes the leadership to" in cluster.read_node_log(leader)
    etcd.write_keys(list_followers(leader)[0])


def test_leader_that_keeps_pausing_briefly_is_replaced(members):
    cluster, etcd, leader = members
    leader_id = etcd.get_member_id(leader)
    deadline = time.monotonic() + 60
    while etcd.get_status(list_followers(leader)[0]).get("leader") == leader_id:
        assert time.monotonic() < deadline, f"{leader} is still the leader"
        cluster.pause(leader)
        time.sleep(0.25)
        cluster.resume(leader)
        time.sleep(0.03)
    etcd.assert_complete()


def test_follower_with_slow_replies_from_every_member_does_not_become_the_leader(members):
    """To the member that is never paused, this is the same as a fault of its own link."""
    cluster, etcd, leader = members
    observer, other_follower = list_followers(leader)
    previous_count = cluster.read_node_log(observer).count("takes the leadership")
    pids = [cluster.get_running_pids()[name] for name in (other_follower, leader)]
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        for signal_number, seconds in ((signal.SIGSTOP, 0.25), (signal.SIGCONT, 0.1)):
            for pid in pids:
                os.killpg(pid, signal_number)
            time.sleep(seconds)
    assert cluster.read_node_log(observer).count("takes the leadership") == previous_count
    etcd.assert_complete()


@pytest.mark.parametrize("paused", ["all", "followers", "one follower"])
def test_pause_of_other_members_causes_no_election(members, paused):
    cluster, etcd, leader = members
    names = {"all": MEMBERS, "followers": list_followers(leader), "one follower": list_followers(leader)[:1]}[paused]
    term = etcd.get_status(leader)["raftTerm"]
    pids = [cluster.get_running_pids()[name] for name in names]
    for _ in range(3):
        for signal_number in (signal.SIGSTOP, signal.SIGCONT):
            for pid in pids:
                os.killpg(pid, signal_number)
            time.sleep(1)
    assert etcd.get_status(leader)["raftTerm"] == term
