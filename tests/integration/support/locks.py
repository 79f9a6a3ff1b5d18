"""The lock calls that the fcntl module lacks."""

import fcntl
import os
import struct

FLOCK_FORMAT = "hhqqi4x"
RECORD_TYPES = {fcntl.LOCK_SH: fcntl.F_RDLCK, fcntl.LOCK_EX: fcntl.F_WRLCK, fcntl.LOCK_UN: fcntl.F_UNLCK}


def pack_range(operation, start=0, length=0):
    return struct.pack(FLOCK_FORMAT, RECORD_TYPES[operation & ~fcntl.LOCK_NB], os.SEEK_SET, start, length, 0)


def lock_description(descriptor, operation, start=0, length=0):
    """Like fcntl.lockf, but the lock belongs to the open file description."""
    command = fcntl.F_OFD_SETLK if operation & fcntl.LOCK_NB else fcntl.F_OFD_SETLKW
    fcntl.fcntl(descriptor, command, pack_range(operation, start, length))


def find_conflict(descriptor, operation, start=0, length=0):
    """Returns the type, start and length that F_OFD_GETLK reports."""
    reply = struct.unpack(
        FLOCK_FORMAT, fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, pack_range(operation, start, length))
    )
    return reply[0], reply[2], reply[3]


def try_lock(set_lock, descriptor, operation=fcntl.LOCK_EX, *range_arguments):
    try:
        set_lock(descriptor, operation | fcntl.LOCK_NB, *range_arguments)
    except BlockingIOError:
        return False
    return True
