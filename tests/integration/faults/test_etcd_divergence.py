"""The etcd members keep the same data, and a member with other data stops serving it."""

import base64
import errno
import os
import shutil
import signal

import pytest

from harness.processes import wait_until
from support.etcd_members import (
    MEMBERS,
    encode,
    get_data_directory,
    kill_members,
    list_metadata_problems,
    replace_disk,
    request_recovery,
    wait_for_log,
)
from support.file_model import BackgroundCall

KEY = encode(b"sparsefs-test-value")  # A recovery would drop a key under sparsefs/ that is not in the log.
VALUE = b"original value"
ENTRY_KEY = b"sparsefs/entry/0000000000000001/file"
CORRUPT_KEY = ENTRY_KEY[:-1] + b"d"


def replace_database_bytes(cluster, name, original, replacement):
    """Repeat it until it has an effect: etcd writes its mapped file with a delay, and copies pages."""
    with (get_data_directory(cluster, name) / "etcd/member/snap/db").open("r+b") as database:
        contents = database.read()
        offset = -1
        while (offset := contents.find(original, offset + 1)) >= 0:
            database.seek(offset)
            database.write(replacement)


def read_value(etcd, name):
    return etcd.call_until_success(name, "kv/range", key=KEY)["kvs"][0]["value"]


def corrupt_value(cluster, etcd, name, replacement):
    wait_until(
        lambda: replace_database_bytes(cluster, name, VALUE, replacement) or read_value(etcd, name) != encode(VALUE)
    )


def corrupt_until_logged(cluster, name, text):
    def has_log_text():
        return any(text in cluster.read_node_log(member) for member in MEMBERS)

    wait_until(lambda: has_log_text() or replace_database_bytes(cluster, name, VALUE, b"corrupt0"), text)


def test_space_alarm_refuses_no_logged_update_of_a_mount(start_members, previous_etcd):
    """etcd 3.4 would apply a refused update when it replays its log after the alarm has been cleared."""
    cluster, etcd = start_members(mounts=1, etcd_program=previous_etcd)
    supervisor_pids = [node["pid"] for node in cluster.list_nodes("meta")]
    try:
        # A supervisor would clear the alarm.
        for pid in supervisor_pids:
            os.kill(pid, signal.SIGSTOP)
        alarm = {"memberID": etcd.get_member_id("meta-0"), "alarm": "NOSPACE"}
        etcd.call_until_success("meta-0", "maintenance/alarm", action="ACTIVATE", **alarm)
        (cluster.mounts[0] / "file").write_bytes(b"contents")
        assert etcd.call("meta-0", "maintenance/alarm", action="GET")["alarms"] == [alarm]
    finally:
        for pid in supervisor_pids:
            os.kill(pid, signal.SIGCONT)
    etcd.call_until_success("meta-0", "maintenance/alarm", action="DEACTIVATE", **alarm)
    cluster.restart("meta-0")
    wait_until(lambda: cluster.get_metric("meta-0", "meta_consistency_checks_total"), "a passed check")
    assert cluster.get_metric("meta-0", "meta_diverged") == 0


def test_running_member_that_diverges_is_replaced_and_reported(start_members):
    cluster, etcd = start_members(consistency_check_interval="1s")
    etcd.call_until_success("meta-0", "kv/put", key=KEY, value=encode(VALUE))
    etcd.write_keys("meta-0")
    leader = wait_until(etcd.find_leader)
    corrupt_until_logged(cluster, leader, "differs from that of a majority")
    wait_until(lambda: any("diverged" in problem for problem in list_metadata_problems(cluster)), "the problem")
    assert [name for name in MEMBERS if cluster.get_metric(name, "meta_diverged")] == [leader]
    assert {read_value(etcd, name) for name in MEMBERS} == {encode(VALUE)}
    etcd.assert_complete()

    shutil.rmtree(get_data_directory(cluster, leader) / "etcd.diverged")
    wait_until(lambda: not list_metadata_problems(cluster), "a healthy status")
    assert cluster.get_metric(leader, "meta_diverged") == 0


def test_two_members_that_differ_stop_until_the_third_decides(start_members):
    cluster, etcd = start_members(consistency_check_interval="1s")
    etcd.call_until_success("meta-0", "kv/put", key=KEY, value=encode(VALUE))
    kill_members(cluster, ["meta-2"])
    corrupt_until_logged(cluster, "meta-0", "needed to decide")
    wait_until(lambda: not any(etcd.call(name, "kv/range", key=KEY) for name in MEMBERS), "the stop")
    cluster.restart("meta-2")
    wait_for_log(cluster, "meta-0", "has diverged")
    assert {read_value(etcd, name) for name in MEMBERS} == {encode(VALUE)}


def test_members_without_a_majority_stop_until_an_operator_chooses_one(start_members):
    cluster, etcd = start_members(mounts=1)
    (cluster.mounts[0] / "file").write_bytes(b"contents")
    etcd.call_until_success("meta-0", "kv/put", key=KEY, value=encode(VALUE))
    corrupt_value(cluster, etcd, "meta-1", b"corrupt1")
    corrupt_value(cluster, etcd, "meta-2", b"corrupt2")
    os.kill(cluster.get_etcd_pid("meta-0"), signal.SIGKILL)
    wait_for_log(cluster, "meta-0", "etcd does not start")

    kill_members(cluster, ["meta-1", "meta-2"])
    replace_disk(cluster, "meta-1")
    replace_disk(cluster, "meta-2")
    request_recovery(cluster, "meta-0", "--new-cluster")
    cluster.restart(*MEMBERS)
    assert {read_value(etcd, name) for name in MEMBERS} == {encode(VALUE)}
    assert (cluster.mounts[0] / "file").read_bytes() == b"contents"


def test_new_cluster_has_equal_members_and_outranks_an_old_disk(start_members, tmp_path):
    cluster, etcd = start_members(mounts=1)
    cluster.kill("mount-0")
    cluster.kill("store-0")
    # etcd stores the commit index of its last entry only with the next one.
    etcd.call_until_success("meta-0", "kv/put", key=KEY, value=encode(VALUE))
    database_path = get_data_directory(cluster, "meta-0") / "etcd/member/snap/db"
    wait_until(lambda: VALUE in database_path.read_bytes(), "the value in the database")
    kill_members(cluster, ["meta-0"])
    etcd.write_keys("meta-1")
    for leader, successor in [("meta-1", "meta-2"), ("meta-2", "meta-1")] * 4:
        etcd.call(leader, "maintenance/transfer-leadership", targetID=etcd.get_member_id(successor))
    kill_members(cluster, MEMBERS[1:])
    old_disk = shutil.move(get_data_directory(cluster, "meta-1"), tmp_path / "old-disk")
    replace_disk(cluster, "meta-2")
    request_recovery(cluster, "meta-0", "--new-cluster")
    cluster.restart(*MEMBERS)
    assert {read_value(etcd, name) for name in MEMBERS} == {encode(VALUE)}

    etcd.acknowledged_keys.clear()
    etcd.write_keys("meta-0")
    kill_members(cluster, MEMBERS)
    replace_disk(cluster, "meta-1", old_disk)
    cluster.restart(*MEMBERS)
    etcd.assert_complete()
    assert not any("differs" in cluster.read_node_log(name) for name in MEMBERS)


def test_mount_reads_a_corrupt_commit_record_from_another_member(start_members):
    cluster, etcd = start_members(mounts=2)
    contents = os.urandom(31457)
    (cluster.mounts[0] / "file").write_bytes(contents)
    leader = wait_until(etcd.find_leader)

    def read_past_corruption():
        replace_database_bytes(cluster, leader, b'"size":31457', b'"size":71457')
        assert (cluster.mounts[1] / "file").read_bytes() == contents
        return cluster.get_metric("mount-1", "etcd_corrupt_records_total")

    wait_until(read_past_corruption, "a read of the corrupt record")


@pytest.mark.parametrize("has_checksum", [True, False])
def test_corrupt_directory_entry_hides_no_file(start_members, has_checksum):
    cluster, etcd = start_members(mounts=2)
    (cluster.mounts[0] / "file").write_bytes(b"contents")
    inode = (cluster.mounts[0] / "file").stat().st_ino
    original, replacement = (b'"inode":%d,"is_directory"' % number for number in (inode, inode ^ 1))
    if not has_checksum:
        key, value = b"sparsefs/entry/0000000000000001/file", b"{" + original + b":false}"
        etcd.call_until_success("meta-0", "kv/put", key=encode(key), value=encode(value))

    def is_entry_corrupt(name):
        replace_database_bytes(cluster, name, original, replacement)
        reply = etcd.call_until_success(
            name, "kv/range", key=encode(b"sparsefs/entry/"), range_end=encode(b"sparsefs/entry0")
        )
        return any(replacement in base64.b64decode(entry["value"]) for entry in reply["kvs"])

    # With no intact copy, the only right answer is EIO.
    for name in MEMBERS:
        wait_until(lambda name=name: is_entry_corrupt(name), "the corruption")
    with pytest.raises(OSError) as failure:
        (cluster.mounts[1] / "file").read_bytes()
    assert failure.value.errno == errno.EIO


@pytest.mark.parametrize("replacement", [CORRUPT_KEY, b"r" + ENTRY_KEY[1:]], ids=["name", "prefix"])
def test_single_member_with_a_corrupt_key_starts_only_on_request(start_members, replacement):
    cluster, etcd = start_members(meta=1, mounts=1)
    for name in ("file", "other"):
        (cluster.mounts[0] / name).write_bytes(b"contents")
    etcd.call_until_success("meta-0", "kv/put", key=KEY, value=encode(bytes(100_000)))  # It needs overflow pages.
    cluster.down()
    replace_database_bytes(cluster, "meta-0", ENTRY_KEY, replacement)
    with pytest.raises(RuntimeError, match="does not match its checksum"):
        cluster.up()
    request_recovery(cluster, "meta-0", "--trust-disk")
    cluster.up()
    assert (cluster.mounts[0] / "other").read_bytes() == b"contents"


def test_single_member_starts_with_a_corrupt_record_that_was_replaced(start_members):
    cluster, _ = start_members(meta=1, mounts=1)
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"contents")
    inode = path.stat().st_ino
    path.unlink()
    path.write_bytes(b"new contents")
    cluster.down()
    replace_database_bytes(cluster, "meta-0", *(b'"inode":%d,"is_directory"' % number for number in (inode, inode ^ 1)))
    cluster.up()
    assert path.read_bytes() == b"new contents"


def test_member_with_a_corrupt_key_copies_the_others_before_it_serves(start_members):
    cluster, etcd = start_members(mounts=1)
    (cluster.mounts[0] / "file").write_bytes(b"contents")
    etcd.call_until_success("meta-0", "kv/range", key=encode(ENTRY_KEY))
    cluster.kill("meta-0", signal.SIGTERM)  # A clean stop writes every record to the database.
    replace_database_bytes(cluster, "meta-0", ENTRY_KEY, CORRUPT_KEY)
    restart = BackgroundCall(cluster.restart, "meta-0")
    try:
        while not restart.done():
            reply = etcd.call("meta-0", "kv/range", key=encode(ENTRY_KEY))
            assert reply is None or reply.get("kvs")
    finally:
        restart.result()
    assert "differs from that of a majority" not in cluster.read_node_log("meta-0")
    assert any("diverged" in problem for problem in list_metadata_problems(cluster))


def test_member_with_a_corrupt_key_keeps_its_data_while_the_others_differ(start_members):
    cluster, etcd = start_members(mounts=1)
    (cluster.mounts[0] / "file").write_bytes(b"contents")
    etcd.call_until_success("meta-0", "kv/put", key=KEY, value=encode(VALUE))
    wait_until(lambda: all(cluster.get_metric(name, "meta_consistency_checks_total") for name in MEMBERS))
    cluster.kill("meta-0", signal.SIGTERM)
    replace_database_bytes(cluster, "meta-0", ENTRY_KEY, CORRUPT_KEY)
    corrupt_value(cluster, etcd, "meta-1", b"corrupt1")
    cluster.run_cluster_command("restart", "meta-0", check=False)
    assert not (get_data_directory(cluster, "meta-0") / "etcd.diverged").exists()
    wait_for_log(cluster, "meta-0", "no majority")


@pytest.mark.xfail(strict=True, raises=FileNotFoundError, reason="no checksum shows that a key is missing")
def test_corrupt_key_without_a_checksum_hides_no_file_after_a_restart(start_members):
    cluster, etcd = start_members(meta=1, mounts=1)
    path = cluster.mounts[0] / "other"
    path.write_bytes(b"contents")
    value = b'{"inode":%d,"is_directory":false}' % path.stat().st_ino  # As before format version 4.
    etcd.call_until_success("meta-0", "kv/put", key=encode(ENTRY_KEY), value=encode(value))
    cluster.down()
    replace_database_bytes(cluster, "meta-0", ENTRY_KEY, CORRUPT_KEY)
    if cluster.run_cluster_command("up", check=False).returncode != 0:
        assert "does not match" in cluster.read_node_log("meta-0")
        return
    try:
        assert path.with_name("file").read_bytes() == b"contents"
    except OSError as error:
        if error.errno != errno.EIO:
            raise
