"""System calls that the os module lacks, at least in builds of Python for old versions of glibc."""

import ctypes
import mmap
import os
import signal

FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, FALLOC_FL_ZERO_RANGE = 0x01, 0x02, 0x10
_MS_SYNC = 4
_PR_SET_PDEATHSIG = 1

_LIBC = ctypes.CDLL(None, use_errno=True)
_LIBC.mmap.restype = _LIBC.copy_file_range.restype = ctypes.c_ssize_t


def _check_result(result: int) -> int:
    if result == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def copy_range(source: int, target: int, source_offset: int, target_offset: int, length: int) -> None:
    """Calls copy_file_range until `length` bytes are copied or `source` ends."""
    offsets = ctypes.c_int64(source_offset), ctypes.c_int64(target_offset)
    arguments = source, ctypes.byref(offsets[0]), target, ctypes.byref(offsets[1])
    while length and (count := _check_result(_LIBC.copy_file_range(*arguments, ctypes.c_size_t(length), 0))):
        length -= count


def allocate_range(descriptor: int, mode: int, offset: int, length: int) -> None:
    _check_result(_LIBC.fallocate(descriptor, mode, ctypes.c_int64(offset), ctypes.c_int64(length)))


def exit_with_parent(parent_pid: int) -> None:
    """Makes the kernel send SIGKILL to this process when its parent, `parent_pid`, exits."""
    _check_result(_LIBC.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL))
    if os.getppid() != parent_pid:
        os.kill(os.getpid(), signal.SIGKILL)


class SharedMapping:
    """Unlike mmap.mmap, holds no duplicate of the descriptor, whose close would be a flush."""

    def __init__(self, descriptor: int, length: int):
        self._length = ctypes.c_size_t(length)
        protection = mmap.PROT_READ | mmap.PROT_WRITE
        address = _LIBC.mmap(None, self._length, protection, mmap.MAP_SHARED, descriptor, ctypes.c_int64())
        self._address = ctypes.c_void_p(_check_result(address))
        self.view = memoryview((ctypes.c_char * length).from_address(address)).cast("B")

    def sync(self) -> None:
        _check_result(_LIBC.msync(self._address, self._length, _MS_SYNC))

    def unmap(self) -> None:
        self.view.release()
        _check_result(_LIBC.munmap(self._address, self._length))
