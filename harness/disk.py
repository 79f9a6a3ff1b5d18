"""A private ext4 filesystem on a loop device, which can fill up and lose power. Requires root."""

import contextlib
import errno
import fcntl
import os
import struct
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

DISK_BYTES = 3 * 2**30
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


class Disk:
    """Replaces the directory `data_directory`, whose node must be stopped, and keeps its content."""

    def __init__(self, data_directory: Path, disk_directory: Path):
        disk_directory.mkdir(parents=True)
        self._image = disk_directory / "image"
        self._mountpoint = disk_directory / "mount"
        self._mountpoint.mkdir()
        with self._image.open("wb") as image:
            image.truncate(DISK_BYTES)
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-J", "size=16", self._image], check=True)
        self._mount()
        subprocess.run(["mv", data_directory, self._mountpoint / "data"], check=True)
        data_directory.symlink_to(self._mountpoint / "data")
        self.sync_filesystem()

    def _mount(self) -> None:
        # `mount -o loop` would reuse the image's device, whose filesystem stays shut down while it has any reference.
        device = subprocess.check_output(["losetup", "--find", "--show", self._image], text=True).strip()
        try:
            # A long journal commit interval keeps unsynced changes out of the image.
            subprocess.run(["mount", "-o", "discard,commit=30", device, self._mountpoint], check=True)
        finally:
            subprocess.run(["losetup", "--detach", device], check=True)  # Takes effect at the unmount.

    def unmount(self) -> None:
        subprocess.run(["umount", "--lazy", self._mountpoint], check=True)

    def sync_filesystem(self) -> None:
        subprocess.run(["sync", "--file-system", self._mountpoint], check=True)

    def cut_power(self) -> None:
        """Discards everything that has not been synced. All I/O fails until restore_power()."""
        descriptor = os.open(self._mountpoint, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)

    def restore_power(self) -> None:
        deadline = time.monotonic() + 60
        while (result := subprocess.run(["umount", self._mountpoint], capture_output=True, check=False)).returncode:
            assert time.monotonic() < deadline, result.stderr  # Busy until all killed processes have exited.
            time.sleep(0.1)
        self._mount()

    @contextlib.contextmanager
    def open_filler_file(self) -> Iterator[int]:
        path = self._mountpoint / "filler"
        with path.open("wb") as file:
            path.unlink()
            yield file.fileno()


def allocate_free_space(descriptor: int) -> bool:
    """Extends the file over the free space of its filesystem, and tells whether under 1 MiB is left."""
    try:
        os.posix_fallocate(descriptor, 0, DISK_BYTES)
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
    status = os.fstatvfs(descriptor)
    return status.f_bavail * status.f_frsize < 2**20
