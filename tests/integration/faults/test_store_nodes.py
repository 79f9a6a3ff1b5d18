"""Store nodes as real processes behind real mounts: failures, repair and membership."""

import contextlib
import json
import random
import shutil
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.cluster import wait_until
from support.cold_files import MIB, CounterDelta, publish_file
from support.live_mounts import call_in_process

MAINTENANCE_CONFIG = {"maintenance.interval": "1s", "maintenance.dead_node_timeout": "2s", "cache.use_peers": False}


def list_store_nodes(cluster):
    return {
        node["name"]: node for node in json.loads(cluster.run_with_config("nodes", "list", "--json").stdout)["nodes"]
    }


def wait_for_full_redundancy(cluster):
    wait_until(lambda: cluster.run_with_config("fsck", check=False).returncode == 0, "a clean fsck", interval=0.5)


def check_files(cluster, files):
    with cluster.open_cold_mount() as mount:
        for name, contents in files.items():
            is_equal = (mount / name).read_bytes() == contents
            assert is_equal, f"{name} has wrong contents"


@contextlib.contextmanager
def publish_in_background(cluster):
    """Yields a dictionary that grows by the name and contents of each committed file."""
    files = {}
    stop_event = threading.Event()

    def publish_until_stopped():
        while not stop_event.wait(0.1) and len(files) < 100:
            name = f"background-{len(files)}"
            # In this process, a subprocess that restarts the store would inherit the file and block in its close.
            files[name] = call_in_process(publish_file, cluster.mounts[0] / name, MIB + len(files))

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(publish_until_stopped)
        try:
            wait_until(lambda: files or future.done(), "the first background commit")
            yield files
        finally:
            stop_event.set()
        future.result()


def test_erasure_coded_file_survives_a_killed_and_a_paused_node(start_cluster):
    cluster = start_cluster(stores=6, mounts=1, meta=1, config=MAINTENANCE_CONFIG)
    counters = CounterDelta(cluster, 0)
    files = {"healthy": publish_file(cluster.mounts[0] / "healthy", 24 * MIB + 12345)}
    assert 1.5 <= counters["store_sent_bytes"] / len(files["healthy"]) <= 1.5 * 1.02

    cluster.pause("store-1")
    files["degraded"] = publish_file(cluster.mounts[0] / "degraded", 24 * MIB)
    assert counters["store_degraded_puts"] > 0
    cluster.resume("store-1")
    wait_for_full_redundancy(cluster)

    cluster.kill("store-0")
    cluster.pause("store-2")
    check_files(cluster, files)


def test_committed_files_survive_repeated_kills_under_load(start_cluster):
    cluster = start_cluster(mounts=1, meta=1, config=MAINTENANCE_CONFIG)
    generator = random.Random(1)
    with publish_in_background(cluster) as files:
        for _ in range(5):
            names = generator.sample(["store-0", "store-1", "store-2"], generator.randint(1, 3))
            for name in names:
                cluster.kill(name)
            cluster.restart(*names)
    check_files(cluster, files)
    wait_for_full_redundancy(cluster)


def test_dead_node_and_empty_disk_are_rebuilt(start_cluster):
    cluster = start_cluster(stores=4, mounts=1, meta=1, config=MAINTENANCE_CONFIG)
    files = {"file": publish_file(cluster.mounts[0] / "file", 40 * MIB)}
    cluster.kill("store-0")
    wait_for_full_redundancy(cluster)
    assert cluster.run_with_config("nodes", "remove", "store-0", check=False).returncode != 0
    cluster.run_with_config("nodes", "remove", "store-0", "--force")

    cluster.kill("store-1")
    for path in Path(cluster.get_node("store-1")["data_dir"]).iterdir():
        path.unlink()
    cluster.restart("store-1")
    wait_for_full_redundancy(cluster)
    cluster.kill("store-2")
    cluster.kill("store-3")
    check_files(cluster, files)


def test_node_is_replaced_under_load(start_cluster):
    cluster = start_cluster(mounts=1, meta=1, config=MAINTENANCE_CONFIG)
    refusal = cluster.run_with_config("nodes", "drain", "store-0", check=False)
    assert refusal.returncode != 0
    assert "add a node first" in refusal.stderr
    with publish_in_background(cluster) as files:
        new_name = cluster.add_node("store")["name"]
        cluster.run_with_config("nodes", "drain", "store-0")
        wait_until(
            lambda: cluster.run_with_config("nodes", "remove", "store-0", check=False).returncode == 0,
            "the end of the drain",
            interval=0.5,
        )
        cluster.kill("store-0")
    assert set(list_store_nodes(cluster)) == {"store-1", "store-2", new_name}
    wait_for_full_redundancy(cluster)
    cluster.kill("store-1")
    cluster.kill("store-2")
    check_files(cluster, files)


def test_whole_rack_may_fail(start_cluster):
    cluster = start_cluster(mounts=1, meta=1, config={**MAINTENANCE_CONFIG, "store_node.rack": "a"})
    for rack in "bc":
        cluster.add_node("store", {"store_node.rack": rack})
    files = {"file": publish_file(cluster.mounts[0] / "file", 40 * MIB)}

    def are_racks_balanced():
        counts = dict.fromkeys("abc", 0)
        for node in list_store_nodes(cluster).values():
            counts[node["rack"]] += node["fragments"]
        return len(set(counts.values())) == 1

    wait_until(are_racks_balanced, "one copy in each rack", interval=0.5)
    for name in ["store-0", "store-1", "store-2", "store-3"]:
        cluster.kill(name)
    check_files(cluster, files)


def test_slow_racks_leave_no_chunk_in_a_single_rack(start_cluster):
    config = {"store_node.rack": "a", "store.parity_fragments": 1, "mount.chunk_size": "256KiB"}
    cluster = start_cluster(stores=4, mounts=1, meta=1, maintenance=0, config=config)
    slow_name = cluster.add_node("store", {"store_node.rack": "b"})["name"]
    cluster.restart("mount-0", is_cold=True)
    cluster.set_faults(slow_name, latency_ms=400)
    files = {"file": publish_file(cluster.mounts[0] / "file", 4 * MIB)}
    files |= {f"small-{index}": publish_file(cluster.mounts[0] / f"small-{index}", MIB) for index in range(3)}
    cluster.set_faults(slow_name)
    counts = {name: node["fragments"] for name, node in list_store_nodes(cluster).items()}
    assert counts[slow_name] >= 28, counts
    for index in range(4):
        cluster.kill(f"store-{index}")
    check_files(cluster, files)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_saves_continue_without_a_rack(start_cluster, signal_number):
    config = {"store_node.rack": "a", "store.parity_fragments": 1}
    cluster = start_cluster(stores=2, mounts=1, meta=1, maintenance=0, config=config)
    names = [cluster.add_node("store", {"store_node.rack": "b"})["name"] for _ in range(3)]
    cluster.restart("mount-0", is_cold=True)
    for name in names:
        cluster.send_signal(name, signal_number)
    check_files(cluster, {"file": publish_file(cluster.mounts[0] / "file", MIB)})


@pytest.fixture
def small_filesystem(tmp_path):
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=24m", "tmpfs", tmp_path], check=False).returncode != 0:
        pytest.skip("mounting a tmpfs needs root")
    yield tmp_path
    subprocess.run(["umount", "--lazy", tmp_path], check=True)


def test_full_filesystem_refuses_puts_and_recovers_after_collection(small_filesystem, start_cluster):
    cluster = start_cluster(stores=1, mounts=1, meta=1, maintenance=0, config={"mount.io_timeout": "10s"})
    cluster.kill("store-0")
    data_directory = Path(cluster.get_node("store-0")["data_dir"])
    shutil.rmtree(data_directory)
    data_directory.symlink_to(small_filesystem)
    cluster.restart("store-0")
    mount = cluster.mounts[0]
    publish_file(mount / "first", 16 * MIB)
    with pytest.raises(OSError, match="No space left"):
        publish_file(mount / "second", 16 * MIB)
    (mount / "first").unlink()
    (mount / "second").unlink()

    def has_room():
        cluster.run_with_config("gc")
        return shutil.disk_usage(small_filesystem).used < 12 * MIB

    wait_until(has_room, "collection to free the disk", interval=0.5)
    check_files(cluster, {"third": publish_file(mount / "third", 8 * MIB)})
