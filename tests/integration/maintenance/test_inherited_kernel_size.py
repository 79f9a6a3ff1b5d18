"""The outer inode's size, which a mount of release 0.5.0 hands over without knowing that it is outdated."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness.cluster import BINARY, wait_until
from support.file_model import requires_backing_mount
from support.live_mounts import IsolatedCluster

RELEASE_BINARY = Path(os.environ.get("SPARSEFS_RELEASE_5_BINARY", ""))
APPEND_PROGRAM = "import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND | os.O_DSYNC), b'row ')"

pytestmark = pytest.mark.skipif(not RELEASE_BINARY.is_file(), reason="run `make test-upgrade`")


@requires_backing_mount
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="journal/bugs/append-overwrites-synchronous-row.md")
def test_append_after_an_upgrade_keeps_the_row_of_a_writer_that_was_killed_before_it():
    with IsolatedCluster(binary=RELEASE_BINARY, backend="nodes", meta=1, maintenance=0) as cluster:
        path, remote_path = (mountpoint / "log" for mountpoint in cluster.mounts)
        path.write_bytes(b"first ")
        with path.open("ab", buffering=0) as log:
            cluster.run_cluster_command("fault", "--stall-puts")
            with subprocess.Popen([sys.executable, "-c", APPEND_PROGRAM, path]) as appender:
                try:
                    wait_until(lambda: cluster.count_injected_faults("stall") > 0, "the upload of the row")
                finally:
                    appender.kill()
            cluster.set_faults()
            wait_until(lambda: remote_path.read_bytes() == b"first row ", "the commit of the row")
            cluster.binary = BINARY
            cluster.run_cluster_command("restart", "mount-0")
            log.write(b"last")
        assert remote_path.read_bytes() == b"first row last"
