"""Helpers for the tests of collection and compaction."""

import json
import os
import shutil
from pathlib import Path

from support.cold_files import compute_digest

# Their sizes do not depend on the stored chunks, and a node writes some of them only seconds after its start.
FIXED_FILES = {"anchor", "anchor.written", "probe", "recovery.json", "recovery.json.spare"}


def collect_garbage(cluster, *arguments):
    return json.loads(cluster.run_with_config("gc", "--json", *arguments).stdout)


def run_fsck(cluster):
    """Returns the damaged revisions, after checking that the exit status agrees."""
    result = cluster.run_with_config("fsck", "--json", check=False)
    assert result.stdout, result.stderr
    damaged = json.loads(result.stdout)["damaged"]
    assert result.returncode == (1 if damaged else 0), result.stderr
    return damaged


def measure_stored_bytes(cluster):
    """Returns the bytes on the store nodes' disks, per copy of a cluster with three copies, without FIXED_FILES."""
    if cluster.minio:
        return sum(size for key, size in cluster.minio.list_objects().items() if not key.endswith("/anchor"))
    total = 0
    for node in cluster.list_nodes("store"):
        for directory, _, names in os.walk(node["data_dir"]):
            for name in set(names) - FIXED_FILES:
                try:
                    total += (Path(directory) / name).stat().st_blocks * 512
                except FileNotFoundError:
                    continue
    return total / 3


def flip_stored_bit(cluster, name, pattern):
    """Damages the first byte of `pattern` in the data files of a store node that holds little data."""
    for path in Path(cluster.get_node(name)["data_dir"]).glob("data.*"):
        with path.open("r+b", buffering=0) as file:
            if (offset := file.read(2**24).find(pattern)) >= 0:
                os.pwrite(file.fileno(), bytes([pattern[0] ^ 1]), offset)
                return
    raise LookupError(f"{name} does not store the pattern")


def replace_disks(cluster, *names):
    for name in names:
        cluster.kill(name)
        shutil.rmtree(cluster.get_node(name)["data_dir"])
    cluster.restart(*names)


def get_maintenance_metric(cluster, name, node="maintenance-0"):
    return cluster.get_metric(node, name)


def write_deltas(descriptor, contents, generator, count, min_length, max_length):
    """Applies random writes to both the file and the bytearray `contents`."""
    for _ in range(count):
        data = generator.randbytes(generator.randint(min_length, max_length))
        offset = generator.randrange(len(contents) - len(data))
        assert os.pwrite(descriptor, data, offset) == len(data)
        contents[offset : offset + len(data)] = data


def commit_deltas(path, contents, generator, count, min_length, max_length):
    with path.open("r+b", buffering=0) as file:
        write_deltas(file.fileno(), contents, generator, count, min_length, max_length)


def replace_file(path, contents):
    path.with_suffix(".tmp").write_bytes(contents)
    path.with_suffix(".tmp").replace(path)


def assert_committed(cluster, name, contents):
    """Checks the file through a mount with empty caches, and returns that mount's counters."""
    with cluster.open_cold_mount() as mount:
        assert compute_digest((mount / name).read_bytes()) == compute_digest(contents)
        return cluster.get_stats(mount)


def count_collections(cluster, outcome):
    return get_maintenance_metric(cluster, f'maintenance_{outcome}_total{{task="collection"}}')
