"""A mount that may not read its users' files, as one without root."""

import fcntl
import mmap
import os
import subprocess
from concurrent.futures import wait

import pytest

from harness.cluster import format_overrides, wait_until
from support.file_model import MAPPING_OPEN_FLAGS, MIB, BackgroundCall, Mapping, generate_bytes

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can drop a capability and change an owner")

WITHOUT_READ_OVERRIDE = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
NOBODY_ID = 65534


@pytest.fixture
def mountpoint(testbed, tmp_path):
    path = tmp_path / "mountpoint"
    path.mkdir()
    config = {"mount.mountpoint": path, "mount.data_directory": tmp_path / "data", "mount.staging_size": "8MiB"}
    command = [testbed.cluster.binary, "mount", "--config", testbed.cluster.config_path, *format_overrides(config)]
    with subprocess.Popen([*WITHOUT_READ_OVERRIDE, *command]) as mount:
        try:
            wait_until((path / testbed.local.directory.name).exists, "the mount")
            yield path
        finally:
            testbed.set_faults()
            testbed.close_files()
            mount.terminate()


def test_unlock_includes_stores_to_a_file_that_the_mount_may_not_read(testbed, mountpoint):
    """Full staging holds the writeback, and before Linux 6.16 the kernel's pages are clean meanwhile."""
    directory = mountpoint / testbed.local.directory.name
    base = testbed.publish_file(size=mmap.PAGESIZE)
    os.chown(testbed.remote / "model", NOBODY_ID, NOBODY_ID)
    (testbed.remote / "model").chmod(0o600)
    file = testbed.open_file(directory / "model", MAPPING_OPEN_FLAGS, base)
    other_file = testbed.open_file(directory / "other", os.O_WRONLY | os.O_CREAT)
    filler = mmap.mmap(-1, 9 * MIB)  # Aligned, so that its requests leave no room in any staging segment.
    filler.write(generate_bytes(9 * MIB))
    with Mapping(file.descriptor, mmap.PAGESIZE) as mapping:
        fcntl.flock(file.descriptor, fcntl.LOCK_EX)
        mapping.load()
        with testbed.stall_call("puts", other_file.write, 0, filler):
            wait_until(lambda: testbed.cluster.get_stats(mountpoint)["dirty_bytes"] == 8 * MIB, "staging to fill")
            mapping.store_random(file.expected, 0, mmap.PAGESIZE)
            file.start_page_writeback()
            wait_until(lambda: testbed.cluster.get_stats(mountpoint)["background_requests"] > 0, "the writeback")
            unlock_call = BackgroundCall(fcntl.flock, file.descriptor, fcntl.LOCK_UN)
            assert not wait([unlock_call], timeout=3).done
        unlock_call.result()
        testbed.assert_head(file.expected)
