"""Data stored by a release opens, whole, in every later one.

Each archive in stored_clusters/ holds the data directories and a metadata backup of one format version. Never change
one. After a format change, run `make build-previous-release`, point SPARSEFS_PREVIOUS_BINARY at it, and add one:
`PYTHONPATH=.:tests/integration python tests/integration/maintenance/test_stored_clusters.py NAME.tar.xz`.
"""

import hashlib
import json
import os
import shutil
import signal
import stat
import struct
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest

from harness.cluster import BINARY, Cluster, wait_until
from support.backups import list_backups, lose_etcd_disks, take_backup
from support.etcd_members import Etcd, encode
from support.jobs import sync_path
from support.maintenance_support import replace_file, run_fsck
from support.users import requires_root

ARCHIVE_DIRECTORY = Path(__file__).parent / "stored_clusters"
LAYOUT = {"stores": 6, "mounts": 1, "meta": 1, "maintenance": 0}
FIRST_REVISION = b"".join(struct.pack("<Q56x", index + 1) for index in range(6000))
# Enough scattered edits for a tree of two levels.
EDIT_OFFSETS = range(10, len(FIRST_REVISION), 300)
MIXED_OFFSET = 350_001
FAR_OFFSET = 1 << 40
BINARY_NAME = os.fsdecode(b"\xff\n name")
POLICY = {"commit": "fsync", "conflict": "refuse", "visibility": "open", "keep_revisions": 5, "keep_for": "2d"}
EXTENDED_ATTRIBUTES = {"user.empty": b"", f"user.{BINARY_NAME}": b"\0\xff value"}


def compute_second_revision():
    contents = bytearray(FIRST_REVISION)
    for offset in EDIT_OFFSETS:
        contents[offset : offset + 2] = b"ed"
    return contents


def write_files(root):
    (root / "directory").mkdir(0o750)
    model = root / "directory/model"
    model.write_bytes(FIRST_REVISION)
    with model.open("r+b", buffering=0) as file:
        for offset in EDIT_OFFSETS:
            os.pwrite(file.fileno(), b"ed", offset)
    model.chmod(0o640)
    os.utime(model, ns=(1, 1_700_000_000_123_456_789))
    with (root / BINARY_NAME).open("wb", buffering=0) as file:
        os.pwrite(file.fileno(), b"far", FAR_OFFSET)
    (root / "empty").touch()
    (root / "hard").hardlink_to(model)
    (root / "symbolic").symlink_to("directory/model")


def check_files(cluster, root):
    assert set(os.listdir(root)) == {"directory", BINARY_NAME, "empty", "hard", "symbolic"}
    assert (root / "symbolic").read_bytes() == compute_second_revision()
    attributes = (root / "hard").stat()
    assert (stat.S_IMODE(attributes.st_mode), attributes.st_nlink) == (0o640, 2)
    assert attributes.st_mtime_ns == 1_700_000_000_123_456_789
    _, first = cluster.get_log(root / "hard")
    assert (root / f".sparsefs/revisions/hard/{first['sequence']}").read_bytes() == FIRST_REVISION
    assert (root / "empty").read_bytes() == b""
    with (root / BINARY_NAME).open("rb") as file:
        assert os.pread(file.fileno(), 100, FAR_OFFSET - 2) == b"\0\0far"


def write_version_2_structures(cluster, root):
    cluster.run_with_config("retention", "--keep", 20)
    for contents in (b"replaced", b"head"):
        replace_file(root / "directory/saved", contents)
    sync_path(root / "directory/saved")
    writer = "import os, sys; os.write(os.open(sys.argv[1], os.O_RDWR), b'draft'); os.kill(os.getpid(), 9)"
    subprocess.run([sys.executable, "-c", writer, root / "directory/saved"], check=False)
    wait_until(lambda: len(cluster.get_log(root / "directory/saved")) == 3, "the draft")
    # With a store node down, this file has one data fragment fewer.
    cluster.kill("store-0")
    (root / "directory/narrow").write_bytes(FIRST_REVISION[::-1])
    cluster.restart("store-0")


def check_version_2_structures(cluster, root):
    assert json.loads(cluster.run_with_config("retention", "--json").stdout)["keep_revisions"] == 20
    directory = root / "directory/.sparsefs/revisions/saved"
    log = cluster.get_log(root / "directory/saved")
    history = [((directory / str(entry["sequence"])).read_bytes(), entry["was_head"]) for entry in log]
    assert history == [(b"draft", False), (b"head", True), (b"replaced", True)]
    assert (root / "directory/narrow").read_bytes() == FIRST_REVISION[::-1]


def compute_compressible_bytes():
    """Returns blocks of bf16 values, of fp32 values whose low half is zero, of zeros and of incompressible bytes."""
    noise = hashlib.shake_128(b"stored cluster").digest(2002)
    weights = bytearray(noise)
    weights[1::2] = bytes(value & 0x80 | 0x3D - (value % 8 == 0) - (value % 128 == 0) * 9 for value in noise[1::2])
    upcast_weights = b"".join(b"\0\0" + weights[offset : offset + 2] for offset in range(0, len(weights), 2))
    return bytes(weights * 200 + upcast_weights * 40 + bytes(140_001) + noise * 70 + weights * 20)


def write_version_3_structures(cluster, root):
    wait_until(lambda: get_format_version(cluster) >= 3, "format version 3")
    (root / "directory/weights").write_bytes(compute_compressible_bytes())
    # The first leaf of this file and its chunks stay as the earlier release stored them.
    cluster.run("clone", root / "hard", root / "directory/mixed")
    with (root / "directory/mixed").open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), compute_compressible_bytes()[:200_000], MIXED_OFFSET)
        os.fsync(file.fileno())
    # Each fragment of 2+1 has two candidates among six nodes, and those of a stopped node go to the second.
    with cluster.open_cold_mount(
        {"store.data_fragments": 2, "store.parity_fragments": 1, "mount.chunk_size": "128KiB"}
    ) as mount:
        cluster.kill("store-1")
        with (mount / "directory/mixed").open("ab") as file:
            file.write(compute_compressible_bytes())
    cluster.restart("store-1")
    assert cluster.get_stats(root)["compression_saved_bytes"] > 0


def check_version_3_structures(cluster, root):
    contents = compute_compressible_bytes()
    assert (root / "directory/weights").read_bytes() == contents
    expected = compute_second_revision()[:MIXED_OFFSET] + contents[:200_000] + contents
    assert (root / "directory/mixed").read_bytes() == expected
    assert [entry["is_synced"] for entry in cluster.get_log(root / "directory/mixed")] == [False, True, True]


def write_version_3_metadata(cluster, root):
    directory = root / "directory/run"
    directory.mkdir()
    cluster.run("policy", "set", directory, *(f"{key}={value}" for key, value in POLICY.items()))
    # The writer stores its user ID and process ID in the file, as the expected values of the author.
    variables = {"SLURM_JOB_ID": "4711", "KUBERNETES_SERVICE_HOST": "api", "POD_NAME": "worker-3"}
    script = "echo $UID $$ > shard && sync shard"
    subprocess.run(["bash", "-c", script], cwd=directory, env=os.environ | variables, check=True)
    for name, value in EXTENDED_ATTRIBUTES.items():
        os.setxattr(directory / "shard", name, value)
    replace_file(directory / "removed", b"only in the snapshot")
    cluster.run("snapshot", "create", directory, "best")
    (directory / "removed").unlink()


def check_version_3_metadata(cluster, root):
    directory = root / "directory/run"
    for path, expected_own_keys in ((directory, set(POLICY)), (directory / "shard", set())):
        policy = json.loads(cluster.run("policy", "show", path, "--json").stdout)
        assert set(policy.pop("own_keys")) == expected_own_keys
        assert policy == POLICY | {"locks": "cluster"}

    contents = (directory / "shard").read_bytes()
    uid, pid = map(int, contents.split())
    author = cluster.get_log(directory / "shard")[0]["author"]
    assert author == {"uid": uid, "pid": pid, "command": "bash", "slurm_job_id": "4711", "pod": "worker-3"}

    snapshot = directory / ".sparsefs/snapshots/best"
    assert os.listdir(snapshot.parent) == ["best"]
    snapshot_files = {path.name: path.read_bytes() for path in snapshot.iterdir()}
    assert snapshot_files == {"shard": contents, "removed": b"only in the snapshot"}

    for path in (directory / "shard", snapshot / "shard"):
        assert {name: os.getxattr(path, name) for name in os.listxattr(path)} == EXTENDED_ATTRIBUTES


def write_version_4_structures(cluster, root):
    wait_until(lambda: get_format_version(cluster) == 5, "format version 5")
    private = root / "directory/private"
    private.write_bytes(b"private")
    private.chmod(0o600)
    replace_file(private, b"public")
    private.chmod(0o644)
    subprocess.run(["flock", "lock", "sh", "-c", "printf guarded > guarded"], cwd=root / "directory", check=True)
    (root / "directory/logs").mkdir()
    cluster.run("policy", "set", root / "directory/logs", "conflict=append")
    for contents in (b"row", b"rewritten"):
        (root / "directory/logs/log").write_bytes(contents)
    # The policy of this directory is commit=fsync.
    restored = root / "directory/run/restored"
    restored.write_bytes(b"restored draft")
    wait_until(lambda: cluster.get_log(restored), "the first draft")
    cluster.run("restore", restored, cluster.get_log(restored)[0]["sequence"])
    (root / "directory/run/unsynced").write_bytes(b"closed without fsync")
    wait_until(lambda: cluster.get_log(root / "directory/run/unsynced"), "the draft")


def check_version_4_structures(cluster, root):
    """`root` is another host than the one that wrote them."""
    directory = root / "directory/.sparsefs/revisions/private"
    revisions = {path.read_bytes(): stat.S_IMODE(path.stat().st_mode) & 0o044 for path in directory.iterdir()}
    assert revisions == {b"private": 0, b"public": 0o044}
    assert (root / "directory/guarded").read_bytes() == b"guarded"
    assert (root / "directory/logs/log").read_bytes() == b"rewritten"
    assert (root / "directory/run/restored").read_bytes() == b"restored draft"
    with pytest.raises(OSError, match="Input/output error"):
        (root / "directory/run/unsynced").rename(root / "directory/run/published")


def get_format_version(cluster):
    """Returns 0 if `status` has timed out before it read the version."""
    return (
        json.loads(cluster.run_with_config("status", "--json", check=False).stdout).get("format", {}).get("version", 0)
    )


def write_archive(path):
    """The previous release writes the older structures, so that one file mixes them with the new ones."""
    with Cluster(**LAYOUT, binary=Path(os.environ["SPARSEFS_PREVIOUS_BINARY"])) as cluster:
        write_files(cluster.mounts[0])
        write_version_2_structures(cluster, cluster.mounts[0])
        write_version_3_structures(cluster, cluster.mounts[0])
        write_version_3_metadata(cluster, cluster.mounts[0])
        cluster.down()
        cluster.binary = BINARY
        cluster.up()
        write_version_4_structures(cluster, cluster.mounts[0])
        cluster.run_with_config("metadata", "backup", cluster.directory / "data/backup")
        cluster.down()
        with tarfile.open(path, "w:xz") as archive:
            archive.add(cluster.directory / "data", "data")


def load_archive(cluster, archive_name, metadata_source):
    cluster.down()
    shutil.rmtree(cluster.directory / "data")
    with tarfile.open(ARCHIVE_DIRECTORY / archive_name) as archive:
        archive.extractall(cluster.directory, filter="data")
    if metadata_source == "backup":
        shutil.rmtree(cluster.directory / "data/meta-0")
        cluster.restart("meta-0")
        cluster.run_with_config("metadata", "restore", cluster.directory / "data/backup")
    else:
        # The member has another address than when it was stored.
        directory_setting = f"--set=meta_node.data_directory={cluster.directory}/data/meta-0"
        cluster.run_with_config("metadata", "recover", directory_setting, "--new-cluster")


def test_backup_as_the_first_step_of_an_upgrade_binds_mounts_to_the_filesystem(start_cluster):
    cluster = start_cluster(**LAYOUT, config={"mount.io_timeout": "2s"})
    load_archive(cluster, "format-1.tar.xz", "etcd directory")
    cluster.restart("meta-0")
    # The recovery has written this key, which a cluster of format version 1 lacks.
    Etcd(cluster).call_until_success("meta-0", "kv/deleterange", key=encode(b"sparsefs-epoch"))
    cluster.restart(*(node["name"] for node in cluster.list_nodes("store")))
    cluster.run_with_config("metadata", "backup")
    cluster.restart("mount-0", is_cold=True)
    cluster.kill("meta-0", signal.SIGTERM)
    shutil.rmtree(cluster.directory / "data/meta-0")
    cluster.restart("meta-0")
    with pytest.raises(OSError, match="Input/output error"):
        (cluster.mounts[0] / "hard").read_bytes()


def test_mount_compresses_only_from_format_version_3(start_cluster):
    cluster = start_cluster(**LAYOUT)
    load_archive(cluster, "format-2.tar.xz", "etcd directory")
    cluster.up()

    def write_weights():
        """Returns whether the mount has compressed any chunk."""
        (cluster.mounts[0] / os.urandom(8).hex()).write_bytes(compute_compressible_bytes())
        return cluster.get_stats(0).get("compression_saved_bytes", 0) > 0

    assert not write_weights()
    assert get_format_version(cluster) == 2
    cluster.add_node("maintenance", {"maintenance.interval": "200ms"})
    wait_until(lambda: get_format_version(cluster) == 5, "format version 5", timeout=120)
    wait_until(write_weights, "a compressed chunk")


@pytest.mark.parametrize("restore_version", [3, 5])
def test_tree_restore_supersedes_an_unsynced_first_save_at_format_version_3(start_cluster, restore_version):
    cluster = start_cluster(**LAYOUT)
    load_archive(cluster, "format-3.tar.xz", "etcd directory")
    cluster.up()
    directory = cluster.mounts[0] / "job"
    directory.mkdir()
    (directory / "model").touch()
    cluster.run("policy", "set", directory, "commit=fsync")
    cluster.run("snapshot", "create", directory, "best")
    (directory / "model").write_bytes(b"bad")
    wait_until(
        lambda: any(entry["size"] for entry in json.loads(cluster.run("log", directory / "model", "--json").stdout)),
        "the draft",
    )
    if restore_version == 5:
        cluster.add_node("maintenance", {"maintenance.interval": "200ms"})
        wait_until(lambda: get_format_version(cluster) == 5, "format version 5")
        cluster.restart("mount-0")  # The new process reads the version at its start.
    cluster.run("restore", directory, "best")
    sync_path(directory / "model")
    assert (directory / "model").read_bytes() == b""
    assert get_format_version(cluster) == restore_version


def test_restore_of_an_old_format_keeps_newer_backups(start_cluster):
    cluster = start_cluster(**LAYOUT)
    load_archive(cluster, "format-2.tar.xz", "etcd directory")
    cluster.up()
    newer_id = take_backup(cluster)
    cluster.down()
    lose_etcd_disks(cluster)
    cluster.run_with_config("metadata", "restore", cluster.directory / "data/backup")
    cluster.up()
    take_backup(cluster)
    assert newer_id in [backup["id"] for backup in list_backups(cluster)]


@pytest.mark.parametrize("metadata_source", ["etcd directory", "backup"])
@pytest.mark.parametrize("archive_name", sorted(os.listdir(ARCHIVE_DIRECTORY)))
@requires_root
def test_stored_cluster_opens_and_accepts_commits(start_cluster, archive_name, metadata_source):
    cluster = start_cluster(**LAYOUT)
    load_archive(cluster, archive_name, metadata_source)
    cluster.up()
    check_files(cluster, cluster.mounts[0])
    if archive_name != "format-1.tar.xz":
        check_version_2_structures(cluster, cluster.mounts[0])
    has_version_3_structures = archive_name not in ("format-1.tar.xz", "format-2.tar.xz")
    if has_version_3_structures:
        check_version_3_structures(cluster, cluster.mounts[0])
    if archive_name == "format-4.tar.xz":
        with cluster.open_cold_mount() as mountpoint:
            check_version_4_structures(cluster, mountpoint)
    if has_version_3_structures:
        # This file has chunks of 2+1, which repair converts to the cluster's two parity fragments.
        assert {damage["path"] for damage in run_fsck(cluster)} == {"/directory/mixed"}
        maintenance = cluster.add_node("maintenance", {"maintenance.interval": "200ms"})
        wait_until(lambda: not run_fsck(cluster), "the conversion")
        cluster.kill(maintenance["name"], signal.SIGTERM)
        with cluster.open_cold_mount() as mountpoint:
            check_version_3_structures(cluster, mountpoint)
    cluster.run_with_config("fsck")

    with (cluster.mounts[0] / "hard").open("ab") as file:
        file.write(b"appended")
    cluster.run_with_config("gc", "--keep", "1")
    with cluster.open_cold_mount() as mountpoint:
        assert (mountpoint / "hard").read_bytes() == compute_second_revision() + b"appended"
        if has_version_3_structures:
            check_version_3_metadata(cluster, mountpoint)


@pytest.mark.skipif(os.geteuid() != 0, reason="chown needs root")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a rename before format version 4 stored no permissions")
def test_revision_that_was_replaced_before_format_4_keeps_its_owner(start_cluster):
    cluster = start_cluster(**LAYOUT)
    load_archive(cluster, "format-3.tar.xz", "backup")
    cluster.up()
    path = cluster.mounts[0] / "directory/saved"
    replaced_sequence = cluster.get_log(path)[-1]["sequence"]
    os.chown(path, 4711, -1)
    assert (path.parent / f".sparsefs/revisions/saved/{replaced_sequence}").stat().st_uid != 4711


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a link before format version 4 stored no directory")
@requires_root
def test_removed_hard_link_leaves_no_policy_on_a_file_that_was_linked_before_format_4(start_cluster):
    cluster = start_cluster(**LAYOUT)
    load_archive(cluster, "format-3.tar.xz", "backup")
    cluster.up()
    cluster.add_node("maintenance", {"maintenance.interval": "200ms"})
    wait_until(lambda: get_format_version(cluster) >= 4, "format version 4")
    path, link = cluster.mounts[0] / "hard", cluster.mounts[0] / "directory/run/link"
    link.hardlink_to(path)
    link.unlink()
    assert json.loads(cluster.run("policy", "show", path, "--json").stdout)["commit"] != POLICY["commit"]


if __name__ == "__main__":
    write_archive(ARCHIVE_DIRECTORY / sys.argv[1])
