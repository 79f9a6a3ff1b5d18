"""Mounts that read the release of a kernel which loses stores to shared mappings, or appends beside passthrough."""

import errno
import os
import subprocess
from pathlib import Path

import pytest

from harness.cluster import wait_until
from support.file_model import TIMEOUT_SECONDS, requires_backing_mount, requires_shared_mappings
from support.jobs import Job
from support.restricted_mounts import make_mount_command
from support.users import requires_root

pytestmark = [requires_root, requires_shared_mappings]

SIZE = 4096
DEFECTIVE_RELEASE, FIXED_RELEASE = "6.8.2", "6.8.3"
REPLACE_RELEASE_SCRIPT = """
for path in /proc/sys/kernel/osrelease /proc/version_signature; do
  test ! -e $path || mount --bind "$0" $path || exit
done
exec "$@"
"""


class MountWithRelease:
    """A mount in a private mount namespace, in which /proc shows the kernel release `release`."""

    def __init__(self, testbed, release_path, release, config=None):
        self._testbed = testbed
        self._release_path = release_path
        release_path.write_text(f"{release}\n")
        config = {"mount.passthrough": False, **(config or {})}  # No defective kernel has it.
        self._command, mountpoint = make_mount_command(testbed, [], config)
        # The namespace must outlive a handover.
        self._holder = Job(testbed, prefix=["unshare", "--mount", "sh", "-c", REPLACE_RELEASE_SCRIPT, release_path])
        self._holder.run_statements("pass")
        self.path = Path(f"/proc/{self._holder.process.pid}/root{mountpoint}") / testbed.local.directory.name / "model"
        self._process = self._start_process()
        wait_until(self.path.exists, "the mount")

    def _start_process(self, *arguments):
        command = ["nsenter", "--mount", f"--target={self._holder.process.pid}", *self._command, *arguments]
        process = self._testbed.exit_stack.enter_context(subprocess.Popen(command))
        self._testbed.exit_stack.callback(process.terminate)
        return process

    def hand_over(self, release):
        self._release_path.write_text(f"{release}\n")
        old_process, self._process = self._process, self._start_process("--take-over")
        wait_until(lambda: old_process.poll() is not None or self._process.poll() is not None, "the handover")
        assert self._process.poll() is None, "the handover was refused"
        assert old_process.wait(TIMEOUT_SECONDS) == 0

    def store_to_mapping(self, contents, open_flags=os.O_RDWR, expected_errno=None):
        job = Job(self._testbed, self.path).run_statements(f"fd = os.open(path, {open_flags})")
        job.run_statements(f"mapping = mmap.mmap(fd, 0); mapping[:] = {contents}; mapping.flush()", expected_errno)
        job.exit_process()


def test_defective_kernel_maps_only_an_o_dsync_descriptor(testbed, tmp_path, capfd):
    base = testbed.publish_file(size=SIZE)
    mount = MountWithRelease(testbed, tmp_path / "release", DEFECTIVE_RELEASE)
    mount.store_to_mapping(b"x" * SIZE, expected_errno=errno.ENODEV)
    assert "mount.force_shared_mappings" in capfd.readouterr().err
    mount.store_to_mapping(b"y" * SIZE, os.O_RDWR | os.O_DSYNC)
    testbed.assert_history(base, b"y" * SIZE)


@pytest.mark.parametrize(
    ("release", "config"),
    [
        (FIXED_RELEASE, {}),
        ("Ubuntu 6.8.0-45.45-generic 6.8.12", {}),
        (DEFECTIVE_RELEASE, {"mount.force_shared_mappings": True}),
    ],
    ids=["stable", "ubuntu", "forced"],
)
def test_fixed_kernel_maps_any_descriptor(testbed, tmp_path, release, config):
    testbed.publish_file(size=SIZE)
    MountWithRelease(testbed, tmp_path / "release", release, config).store_to_mapping(b"x" * SIZE)
    testbed.assert_head(b"x" * SIZE)


@pytest.mark.parametrize("is_defective", [False, True])
def test_handover_keeps_the_mappings_that_were_negotiated(testbed, tmp_path, is_defective):
    base = testbed.publish_file(size=SIZE)
    mount = MountWithRelease(testbed, tmp_path / "release", DEFECTIVE_RELEASE if is_defective else FIXED_RELEASE)
    mount.hand_over(FIXED_RELEASE if is_defective else DEFECTIVE_RELEASE)
    mount.store_to_mapping(b"x" * SIZE, expected_errno=errno.ENODEV if is_defective else None)
    testbed.assert_head(base if is_defective else b"x" * SIZE)


@requires_backing_mount
@pytest.mark.parametrize(("release", "is_refused"), [("6.9.0", True), ("6.11.5", True), ("6.11.6", False)])
def test_passthrough_is_refused_on_kernels_that_lose_its_appends(testbed, tmp_path, capfd, release, is_refused):
    testbed.publish_file(size=SIZE)
    MountWithRelease(testbed, tmp_path / "release", release, {"mount.passthrough": True})
    assert ("will serialize the writes" in capfd.readouterr().err) == is_refused
