"""What a mount does to keep its link busy, and how it explains a slow flush."""

import re
from pathlib import Path

from harness.cluster import wait_until
from support.file_model import CHUNK_SIZE, MIB


def test_slow_flush_names_the_node_and_the_phase(testbed):
    testbed.use_private_mount({"mount.slow_flush_threshold": "300ms"})
    file, base = testbed.open_base_file()
    testbed.set_faults(latency_ms=300)
    for offset in (0, 2 * MIB):  # The tree of a single chunk would be stored in the upload phase.
        file.write_random(offset, MIB)
    file.fsync()
    testbed.set_faults()
    log = testbed.cluster.read_node_log(testbed.local.name)
    flush, *_, put = re.findall(r"slow flush of inode.*", log)[-1].split(";")
    flush_seconds, put_seconds = (
        {name: float(value) for name, value in re.findall(r"(\w+)=([\d.]+)s", text)} for text in (flush, put)
    )
    assert "to store node store-" in put
    assert put_seconds["transfer"] >= 0.3
    assert 0.3 <= flush_seconds["compose"] <= flush_seconds["total"]
    assert testbed.local.get_counter("store_put_transfer_seconds_sum") >= 0.3
    testbed.assert_history(base, file.expected)


def test_bytes_that_are_replaced_behind_a_backlog_are_not_uploaded(testbed):
    testbed.use_private_mount()
    file, base = testbed.open_base_file()
    size = 64 * CHUNK_SIZE
    with testbed.stall_store("puts"):
        file.write_random(0, size)
        file.write_random(0, size)
    file.fsync()
    assert testbed.local.get_counter("uploaded_bytes") <= 2 * size - size / 4
    testbed.assert_history(base, file.expected)


def test_idle_mount_has_connections_and_its_reserved_memory(testbed):
    testbed.cluster.skip_test_if_store_nodes_are_absent()
    testbed.use_private_mount({"mount.reserved_memory_size": "256MiB"})
    node_count = len(testbed.cluster.list_nodes("store"))
    wait_until(lambda: testbed.local.get_stats()["store_requests"] >= 3 * node_count)
    status = Path(f"/proc/{testbed.local.get_pid()}/status").read_text()
    assert int(re.search(r"RssAnon:\s*(\d+)", status)[1]) * 1024 >= 256 * MIB
