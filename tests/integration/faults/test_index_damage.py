"""A running store node repairs the entries of its fragment index, which only its next start would read."""

import pytest

from harness.processes import wait_until
from support.cold_files import MIB, publish_file
from support.etcd_members import get_data_directory
from support.maintenance_support import assert_committed, run_fsck


@pytest.mark.parametrize("reader", ["fsck", "scrub"])
def test_damaged_index_entries_are_repaired_before_a_restart(start_cluster, reader):
    config = {"store_node.scrub_interval": "1s"} if reader == "scrub" else {}
    cluster = start_cluster(stores=1, mounts=1, meta=1, maintenance=0, backend="nodes", config=config)
    contents = publish_file(cluster.mounts[0] / "model", MIB)
    path = get_data_directory(cluster, "store-0") / "index"
    index = path.read_bytes()
    (offset,) = (
        offset for offset in range(0, len(index), 64) if index[offset + 4 : offset + 8] == MIB.to_bytes(4, "little")
    )
    with path.open("r+b") as file:
        file.seek(offset + 48)
        file.write(bytes([index[offset + 48] ^ 1]))
    if reader == "fsck":
        assert run_fsck(cluster) == []
    else:
        wait_until(lambda: path.read_bytes()[offset + 48] == index[offset + 48], "the repair of the entry")
    cluster.restart("store-0")
    assert_committed(cluster, "model", contents)
