"""The consequences of a damaged database in a running etcd member."""

import os
import re

import pytest

from harness.processes import list_child_pids, wait_until
from support.etcd_members import (
    MEMBERS,
    decode,
    encode,
    get_data_directory,
    kill_members,
    list_metadata_problems,
    replace_disk,
)
from support.file_model import BackgroundCall

DATABASE_PATH = "etcd/member/snap/db"
MARKER = b"original value"
PAGE_SIZE = 4096


def store_marker(cluster, etcd, name):
    """Puts MARKER between other values, so that no later update touches its page. Returns the database's path."""
    values = [b"x" * 512] * 20 + [MARKER] + [b"x" * 512] * 20 + [b"last value"]
    for index, value in enumerate(values):
        etcd.call_until_success(name, "kv/put", key=encode(b"test/%d" % index), value=encode(value))
    path = get_data_directory(cluster, name) / DATABASE_PATH
    wait_until(lambda: values[-1] in path.read_bytes(), "the write of the database")
    return path


def overwrite_marker(path):
    with path.open("r+b", buffering=0) as file:
        for match in re.finditer(MARKER, file.read()):
            os.pwrite(file.fileno(), MARKER.upper(), match.start())


def zero_marked_pages(path):
    with path.open("r+b", buffering=0) as file:
        for match in re.finditer(MARKER, file.read()):
            os.pwrite(file.fileno(), bytes(PAGE_SIZE), match.start() // PAGE_SIZE * PAGE_SIZE)


def test_running_member_with_a_damaged_page_is_restarted(start_members):
    cluster, etcd = start_members(consistency_check_interval="1s")
    path = store_marker(cluster, etcd, "meta-0")
    supervisor_pid, etcd_pid = cluster.get_running_pids()["meta-0"], cluster.get_etcd_pid("meta-0")
    cluster.pause("meta-0")
    zero_marked_pages(path)
    cluster.resume("meta-0")

    def write_and_check_stop():
        etcd.write_keys("meta-1", 1)  # The member hangs at its first write after the hash.
        return etcd_pid not in list_child_pids(supervisor_pid)

    wait_until(write_and_check_stop, "the stop of etcd", timeout=120, interval=0.5)
    etcd.assert_complete()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/removed-diverged-member-fails-status.md")
def test_status_does_not_report_the_divergence_of_a_removed_member(start_members):
    cluster, etcd = start_members(consistency_check_interval="1s")

    def is_divergence_reported():
        return any("had diverged" in problem for problem in list_metadata_problems(cluster))

    overwrite_marker(store_marker(cluster, etcd, "meta-2"))
    wait_until(is_divergence_reported, "the report of the divergence", interval=0.5)
    cluster.kill("meta-2")
    cluster.run_with_config("metadata", "remove-member", "meta-2")
    assert not is_divergence_reported()


def test_replacement_of_a_disk_does_not_spread_the_damage_of_the_leader(start_members):
    """Two corrupt members would outvote the intact one in the next comparison."""
    cluster, etcd = start_members(snapshot_count=20)
    store_marker(cluster, etcd, "meta-0")
    # A restart drops the entries before the last snapshot, so the leader must send its database to a new member.
    kill_members(cluster, MEMBERS)
    cluster.restart(*MEMBERS)
    leader = wait_until(etcd.find_leader)
    replaced = next(name for name in MEMBERS if name != leader)
    overwrite_marker(get_data_directory(cluster, leader) / DATABASE_PATH)
    cluster.kill(replaced)
    replace_disk(cluster, replaced)
    start = BackgroundCall(lambda: cluster.run_cluster_command("restart", replaced, check=False))
    wait_until(lambda: start.done() or "does not copy the leader" in cluster.read_node_log(replaced), "its decision")
    assert "does not copy the leader" in cluster.read_node_log(replaced)
    assert not (get_data_directory(cluster, replaced) / DATABASE_PATH).exists()
    cluster.kill(replaced)
    start.result()
    intact = next(name for name in MEMBERS if name not in (leader, replaced))
    reply = etcd.call_until_success(intact, "kv/range", key=encode(b"test/20"), serializable=True)
    assert decode(reply["kvs"][0]["value"]) == MARKER
