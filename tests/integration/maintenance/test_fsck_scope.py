"""`fsck` on the backups and snapshots of a cluster."""

import json
import os
import stat
import sys
from concurrent.futures import ThreadPoolExecutor

from harness.processes import run_command
from support.cold_files import MIB, publish_file
from support.maintenance_support import flip_stored_bit, run_fsck


def test_fsck_names_a_backup_whose_data_is_destroyed(start_cluster):
    cluster = start_cluster(stores=1, mounts=1, meta=1, maintenance=0)
    path = cluster.mounts[0] / "file"
    contents = publish_file(path, MIB)
    inode = path.stat().st_ino
    backup_id = json.loads(cluster.run_with_config("metadata", "backup", "--json").stdout)["id"]
    path.unlink()
    assert run_fsck(cluster) == []
    flip_stored_bit(cluster, "store-0", contents[1000:1064])
    damage = [(revision["path"], revision["state"]) for revision in run_fsck(cluster)]
    assert damage == [(f"(inode {inode} in backup {backup_id})", "unreadable")]
    cluster.run_with_config("metadata", "delete-backup", backup_id)
    assert run_fsck(cluster) == []


def test_memory_of_fsck_does_not_grow_with_the_paths_of_a_snapshot(start_cluster, tmp_path):
    cluster = start_cluster(stores=1, mounts=1, meta=1, maintenance=0)
    depth, file_count, name = 400, 2500, "d" * 255

    def measure_peak_bytes():
        # A child of this process would start with this process's peak.
        command = [cluster.binary, "fsck", "--config", cluster.config_path]
        script = "import os, sys; print(os.wait4(os.spawnv(os.P_NOWAIT, sys.argv[1], sys.argv[1:]), 0)[2].ru_maxrss)"
        output = run_command(sys.executable, "-c", script, *command).stdout
        assert "Every revision is whole" in output
        return int(output.split()[-1]) * 1024

    initial_bytes = measure_peak_bytes()
    (cluster.mounts[0] / "tree").mkdir()
    descriptor = os.open(cluster.mounts[0] / "tree", os.O_PATH)
    for _ in range(depth):
        os.mkdir(name, dir_fd=descriptor)
        parent, descriptor = descriptor, os.open(name, os.O_PATH, dir_fd=descriptor)
        os.close(parent)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda index: os.mknod(str(index), stat.S_IFREG | 0o600, dir_fd=descriptor), range(file_count)))
    os.close(descriptor)
    cluster.run("snapshot", "create", cluster.mounts[0] / "tree", "deep")
    assert measure_peak_bytes() - initial_bytes < depth * len(name) * file_count / 2
