"""A restore works with the store's newest membership, and a copy of the metadata never takes the store over."""

import contextlib
import json
import subprocess
from pathlib import Path

import pytest

from harness.cluster import is_live_mount, wait_until
from harness.etcd_recovery import run_second_etcd
from support.backups import (
    lose_etcd_disks,
    read_recovery_record,
    restore_metadata,
    take_backup,
    wait_for_recovery_records,
)
from support.cold_files import MIB, publish_file
from support.etcd_members import Etcd, decode, encode, get_data_directory
from support.format_4 import hold_format_4
from support.maintenance_support import assert_committed


def list_remote_ports(pid):
    links = set()
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            links.add(str(path.readlink()))
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return [int(row[2].partition(":")[2], 16) for row in rows if f"socket:[{row[9]}]" in links]


def test_restore_adopts_a_newer_placement_map_from_a_later_offer(start_cluster):
    cluster = start_cluster(meta=1, mounts=1, maintenance=0, backend="nodes")
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    backup_id = take_backup(cluster)
    wait_for_recovery_records(cluster)
    placement = json.loads(json.JSONDecoder().raw_decode(read_recovery_record(cluster, "store-0"))[0]["placement_map"])
    first_name, *later_names = (member["name"] for member in placement["members"])
    for name in (first_name, *later_names):
        cluster.kill(name)
    first_map = placement | {"members": placement["members"][:1], "transitions": [0], "version": 1}
    record = {"version": 1, "sequence": 5, "backups": {}, "placement_map": json.dumps(first_map)}
    (get_data_directory(cluster, first_name) / "recovery.json").write_text(json.dumps(record))
    lose_etcd_disks(cluster)
    cluster.restart(first_name)
    command = [cluster.binary, "metadata", "restore", "--config", cluster.config_path, "--from-store"]
    with subprocess.Popen([*command, "--id", str(backup_id), "--set=maintenance.io_timeout=30s"]) as restore:
        port = int(cluster.get_node(first_name)["address"].rpartition(":")[2])
        wait_until(lambda: port in list_remote_ports(restore.pid), "the restore to open the store with the first map")
        cluster.restart(*later_names)
    assert restore.returncode == 0
    assert_committed(cluster, "model", contents)


@pytest.mark.parametrize("backend", ["nodes", "s3"])
def test_copy_of_a_backup_does_not_take_the_log_during_an_upgrade(start_cluster, tmp_path, backend):
    def get_version(*arguments):
        return json.loads(cluster.run_with_config("status", "--json", *arguments, check=False).stdout)["format"][
            "version"
        ]

    cluster = start_cluster(meta=1, mounts=1, backend=backend)
    with hold_format_4(cluster, cluster.minio) as remove_old_mount:
        take_backup(cluster, tmp_path / "backup")
        contents = publish_file(cluster.mounts[0] / "model", MIB)
        with run_second_etcd(cluster, tmp_path / "etcd") as arguments:
            restore_metadata(cluster, tmp_path / "backup", *arguments)
            end_grace_period(cluster, arguments)
            (mountpoint := tmp_path / "copy").mkdir()
            command = [cluster.binary, "mount", "--config", cluster.config_path, *arguments]
            command += [f"--set=mount.data_directory={tmp_path / 'data'}", "--set=mount.read_only=true", mountpoint]
            with subprocess.Popen(command) as process:
                try:
                    wait_until(lambda: is_live_mount(mountpoint) or process.poll() is not None, "the copy's mount")
                    assert is_live_mount(mountpoint)
                    assert get_version(*arguments) == 4
                finally:
                    process.terminate()
        remove_old_mount()
    cluster.restart("mount-0", is_cold=True)
    wait_until(lambda: get_version() == 5, "the rise of the format version")
    assert_committed(cluster, "later", publish_file(cluster.mounts[0] / "later", MIB))
    assert_committed(cluster, "model", contents)


def end_grace_period(cluster, arguments):
    """Dates the restore an hour back, since hosts have 30 s to register before the format version can rise."""
    etcd = Etcd(cluster)
    (etcd.addresses["meta-0"],) = json.loads(arguments[0].partition("endpoints=")[2])
    (key,) = etcd.call_until_success("meta-0", "kv/range", key=encode(b"sparsefs-epoch"))["kvs"]
    generation = json.loads(decode(key["value"]).splitlines()[-1])
    generation["sequence_offset"] -= 3600 * 10**6
    etcd.call_until_success("meta-0", "kv/put", key=key["key"], value=encode(json.dumps(generation).encode()))
    etcd.call_until_success("meta-0", "kv/deleterange", key=encode(b"sparsefs-restore-time"))
