"""`fsck` and `status` of a healthy cluster whose garbage is being collected."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

MIB = 1 << 20


def test_fsck_succeeds_while_revisions_are_replaced_and_the_nodes_do_the_reading(start_cluster):
    config = {"maintenance.interval": "100ms", "maintenance.keep_revisions": 2, "mount.chunk_size": "64KiB"}
    cluster = start_cluster(meta=1, mounts=1, config=config)
    path = cluster.mounts[0] / "model"
    path.write_bytes(os.urandom(32 * MIB))
    cluster.set_faults(latency_ms=30)
    stop_event = threading.Event()

    def run_cycles():
        cycle_count = 0
        while not stop_event.is_set():
            with open(path, "r+b", buffering=0) as file:
                os.pwrite(file.fileno(), os.urandom(MIB), cycle_count % 8 * MIB)
            cycle_count += 1
        return cycle_count

    with ThreadPoolExecutor() as executor:
        cycles = executor.submit(run_cycles)
        try:
            cluster.run_with_config("fsck")
            cluster.run_with_config("status")
        finally:
            stop_event.set()
    assert cycles.result() > 0
    assert sum(cluster.get_metric(f"store-{index}", "node_verified_bytes_total") for index in range(3)) >= 24 * MIB
