"""The flag that `sparsefs mount --immutable-mountpoint` leaves on a directory."""

import contextlib
import fcntl
import os

FS_IOC_SETFLAGS = 0x40086602


def clear_inode_flags(descriptor):
    """Returns false if the filesystem has no such flags."""
    try:
        fcntl.ioctl(descriptor, FS_IOC_SETFLAGS, bytes(8))
    except OSError:
        return False
    return True


@contextlib.contextmanager
def open_covered_directory(mountpoint):
    """Must precede the mount. Yields a descriptor, and clears the flag afterwards."""
    descriptor = os.open(mountpoint, os.O_RDONLY)
    try:
        yield descriptor
    finally:
        clear_inode_flags(descriptor)
        os.close(descriptor)
