"""An etcd member whose disk is full keeps its data, and waits for space."""

import os

import pytest

from harness.disk import Disk, allocate_free_space
from harness.processes import wait_until
from support.etcd_members import encode, get_data_directory


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/dev/loop-control"), reason="a loop device needs root")
def test_member_keeps_its_data_on_a_full_disk(start_members, tmp_path):
    cluster, etcd = start_members()
    etcd.write_keys("meta-0")
    cluster.kill("meta-0")
    directory = get_data_directory(cluster, "meta-0")
    disk = Disk(directory, tmp_path / "disk")

    def has_exited_repeatedly(descriptor):
        # etcd frees its preallocated files when it starts.
        allocate_free_space(descriptor)
        etcd.call_until_success("meta-1", "kv/put", key=encode(os.urandom(8)), value=encode(bytes(2**18)))
        return cluster.read_node_log("meta-0").count("meta-0 starts again") >= 5

    try:
        cluster.restart("meta-0")
        with disk.open_filler_file() as descriptor:
            wait_until(lambda: has_exited_repeatedly(descriptor), "five exits of etcd", interval=0.2)
            assert not (directory / "etcd.previous").exists()
        etcd.assert_complete()
    finally:
        cluster.kill_all()
        disk.unmount()
