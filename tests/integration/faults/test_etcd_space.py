"""etcd stays under its quota, and recovers by itself if it does not, under `sparsefs meta` or on its own."""

import itertools
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.processes import list_child_pids, wait_until
from support.etcd_members import (
    BUNDLED_ETCD_PROGRAM,
    MEMBERS,
    OTHER_ETCD_PROGRAM,
    encode,
    get_data_directory,
    list_metadata_problems,
    run_status,
)

QUOTA = 4 * 2**20


def fill_database(etcd, make_key):
    def put_value():
        etcd.call("meta-0", "kv/put", key=encode(make_key()), value=encode(os.urandom(2**18)))
        status = etcd.get_status("meta-0")
        return "errors" in status or int(status["dbSize"]) >= QUOTA

    wait_until(put_value, "a full database", interval=0)


def test_members_raise_no_space_alarm_at_their_quota(start_members):
    """Under the alarm, etcd 3.5.33 refuses logged updates that earlier releases apply, so mixed members diverge."""
    cluster, etcd = start_members(quota=QUOTA)
    fill_database(etcd, lambda: b"filler/" + os.urandom(8))
    for name in MEMBERS:
        etcd.call(name, "kv/put", key=encode(b"filler"), value=encode(bytes(2**18)))
        assert "alarms" not in etcd.call_until_success(name, "maintenance/alarm", action="GET")
    wait_until(lambda: etcd.call_until_success("meta-0", "kv/range", key=encode(b"sparsefs-epoch-full")).get("kvs"))
    assert run_status(cluster)["meta"][0]["quota_bytes"] == QUOTA


@pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("strace"), reason="needs root and strace")
def test_supervisor_syncs_the_directory_of_a_defragmented_database(start_members, tmp_path):
    cluster, etcd = start_members(meta=1)
    trace = tmp_path / "trace"
    command = ["strace", "-fy", "--trace=fsync", "-o", trace, "-p", str(cluster.get_running_pids()["meta-0"])]
    with subprocess.Popen(command, stderr=subprocess.PIPE) as tracer:
        try:
            assert b"attached" in tracer.stderr.readline()
            wait_until(lambda: etcd.call("meta-0", "maintenance/defragment") is not None, "the defragmentation")
            wait_until(lambda: "member/snap>" in trace.read_text(), "the sync of member/snap")
        finally:
            tracer.terminate()


def test_read_only_opens_of_twice_the_quota_all_succeed(start_members):
    cluster, etcd = start_members(mounts=1, quota=2**20)
    paths = [cluster.mounts[0] / f"file-{index}" for index in range(4)]
    for path in paths:
        path.write_bytes(b"contents")

    def open_repeatedly(path):
        # Each open leaves over 512 bytes of old revisions.
        for _ in range(1024):
            os.close(os.open(path, os.O_RDONLY))

    with ThreadPoolExecutor() as pool:
        list(pool.map(open_repeatedly, paths))
    assert sum(cluster.get_metric(name, "etcd_compactions_total") for name in MEMBERS) > 0
    paths[0].unlink()
    assert paths[1].read_bytes() == b"contents"


@pytest.mark.parametrize("has_dead_member", [False, True])
def test_database_full_of_old_revisions_recovers_with_default_timers(start_members, has_dead_member):
    cluster, etcd = start_members(mounts=1, quota=QUOTA)
    (cluster.mounts[0] / "file").write_bytes(b"contents")
    etcd.write_keys("meta-0")
    if has_dead_member:
        cluster.kill("meta-2")
    fill_database(etcd, lambda: b"filler")
    # These calls wait for the recovery.
    assert (cluster.mounts[0] / "file").read_bytes() == b"contents"
    (cluster.mounts[0] / "file").unlink()
    if has_dead_member:
        cluster.restart("meta-2")
    wait_until(lambda: not list_metadata_problems(cluster), "a healthy status")
    cluster.run_with_config("gc")
    etcd.assert_complete()


def test_status_reports_a_database_full_of_live_data_until_the_quota_is_raised(start_members):
    cluster, etcd = start_members(meta=1, quota=QUOTA)
    assert run_status(cluster)["meta"][0]["quota_bytes"] == QUOTA
    fill_database(etcd, lambda: b"filler/" + os.urandom(8))
    wait_until(lambda: any("full" in problem for problem in list_metadata_problems(cluster)), "the problem")
    cluster.restart("meta-0", config={"meta_node.quota": 4 * QUOTA})
    etcd.write_keys("meta-0")
    wait_until(lambda: not list_metadata_problems(cluster), "a healthy status")


def test_member_of_a_vulnerable_version_defragments_only_while_its_etcd_is_stopped(start_members, previous_etcd):
    """A stopped etcd receives no snapshot, which together with a defragmentation could corrupt its database."""
    cluster, etcd = start_members(
        etcd_program=previous_etcd,
        compaction_retention="1s",
        defragmentation_interval="1s",
        defragmentation_threshold="1MiB",
    )
    pids = {name: cluster.get_etcd_pid(name) for name in MEMBERS}
    databases = {name: get_data_directory(cluster, name) / "etcd/member/snap/db" for name in MEMBERS}
    inodes = {name: path.stat().st_ino for name, path in databases.items()}
    for _ in range(8):
        etcd.call_until_success("meta-0", "kv/put", key=encode(b"filler"), value=encode(os.urandom(2**19)))
    etcd.call_until_success("meta-0", "kv/deleterange", key=encode(b"filler"))
    for name in MEMBERS:
        wait_until(lambda name=name: databases[name].stat().st_ino != inodes[name], f"the defragmentation of {name}")
        assert pids[name] not in list_child_pids(cluster.get_running_pids()[name])
        etcd.write_keys(name)
    etcd.assert_complete()


def run_etcd_without_supervisor(cluster, request):
    arguments = Path(f"/proc/{cluster.get_etcd_pid('meta-0')}/cmdline").read_text().split("\0")[1:-1]
    assert not any("compaction" in argument for argument in arguments)
    cluster.kill("maintenance-0")
    cluster.kill("meta-0")
    arguments = [argument.replace("quota-backend-bytes=-", "quota-backend-bytes=") for argument in arguments]
    process = subprocess.Popen([OTHER_ETCD_PROGRAM or BUNDLED_ETCD_PROGRAM, *arguments], env={})
    request.addfinalizer(lambda: (process.kill(), process.wait()))


@pytest.mark.parametrize("key", [b"/registry/key", b"zone"])
def test_maintenance_keeps_the_history_of_another_application(start_members, request, key):
    cluster, etcd = start_members(meta=1, mounts=1, maintenance=1, compaction_retention="1s")
    run_etcd_without_supervisor(cluster, request)
    revisions = [etcd.call_until_success("meta-0", "kv/put", key=encode(key))["header"]["revision"] for _ in range(3)]
    cluster.restart("maintenance-0")

    def read_first_revision():
        return etcd.call("meta-0", "kv/range", key=encode(key), revision=revisions[0])

    wait_until(lambda: "does not compact" in cluster.read_node_log("maintenance-0") or not read_first_revision())
    assert read_first_revision()


def test_maintenance_compacts_and_recovers_an_etcd_without_a_supervisor(start_members, request):
    cluster, etcd = start_members(meta=1, mounts=1, maintenance=1, quota=QUOTA, compaction_retention="2s")
    (cluster.mounts[0] / "file").write_bytes(b"contents")
    run_etcd_without_supervisor(cluster, request)
    etcd.key_prefix = b"sparsefs-test"
    etcd.write_keys("meta-0")
    fill_database(etcd, lambda: b"filler")
    assert "full and refuses updates" in list_metadata_problems(cluster)[0]

    cluster.restart("maintenance-0")
    assert (cluster.mounts[0] / "file").read_bytes() == b"contents"
    etcd.call_until_success("meta-0", "kv/deleterange", key=encode(b"filler"))
    revision = etcd.get_status("meta-0")["header"]["revision"]
    etcd.write_keys("meta-0")
    wait_until(lambda: not etcd.call("meta-0", "kv/range", key=encode(b"key"), revision=revision), "a compaction")
    assert list_metadata_problems(cluster) == []
    etcd.assert_complete()


def test_quota_limits_the_updates_of_a_mount(start_members):
    """A supervised etcd passes every transaction whatever the size of its database."""
    cluster, etcd = start_members(meta=1, mounts=1, quota=QUOTA)
    cluster.restart("mount-0", config={"mount.io_timeout": "3s"})
    names = map(str, itertools.count())

    def is_link_refused():
        assert int(etcd.get_status("meta-0")["dbSize"]) < 16 * QUOTA
        try:
            (cluster.mounts[0] / next(names)).symlink_to("x" * 3000)
        except OSError:
            # A timeout on a loaded machine is no refusal.
            return int(etcd.get_status("meta-0")["dbSize"]) >= QUOTA * 0.9
        return False

    wait_until(is_link_refused, "a refusal", interval=0)
    cluster.restart("meta-0", config={"meta_node.quota": 256 * QUOTA})
    wait_until(lambda: not list_metadata_problems(cluster), "a healthy status")
    wait_until(lambda: not is_link_refused(), "a new link")


def test_full_mark_of_an_earlier_leader_is_removed_under_a_leader_on_the_previous_etcd(start_members, previous_etcd):
    cluster, etcd = start_members(mounts=1, etcd_program=previous_etcd)
    etcd.call_until_success("meta-0", "kv/put", key=encode(b"sparsefs-epoch-full"))
    (cluster.mounts[0] / "file").write_bytes(b"contents")
    assert (cluster.mounts[0] / "file").read_bytes() == b"contents"
