"""System calls that Python has no function for: those of the i386 ABI, and io_uring. For x86-64."""

import ctypes
import mmap
import os
import platform
import struct
from functools import cache

from support.file_model import check_libc_result, libc

MAP_32BIT = 0x40
# Moves six arguments of the C convention to eax, ebx, ecx, edx, esi and edi, and runs `int 0x80`.
I386_CALL_CODE = bytes.fromhex("53 89f8 89f3 87d1 4489c6 4489cf cd80 5b c3")
I386_GETPID = 20
SYS_IO_URING_SETUP, SYS_IO_URING_ENTER, SYS_IO_URING_REGISTER = 425, 426, 427
REGISTER_FILES = 2
SETUP_SQPOLL, SETUP_COOP_TASKRUN = 1 << 1, 1 << 8
ENTER_GETEVENTS, ENTER_SQ_WAKEUP = 1 << 0, 1 << 1
ENTRY_FIXED_FILE, ENTRY_HARDLINK, ENTRY_ASYNC = 1 << 0, 1 << 3, 1 << 4
OPERATION_TIMEOUT, OPERATION_OPENAT, OPERATION_READ, OPERATION_WRITE = 11, 18, 22, 23
AT_FDCWD = -100


def get_address(buffer):
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))


def copy_to_low_memory(data):
    """Returns an executable mapping that a 32-bit pointer can address, with `data` and a zero byte."""
    protection = mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC
    memory = mmap.mmap(-1, len(data) + 1, mmap.MAP_PRIVATE | MAP_32BIT, protection)
    memory.write(data)
    return memory


def call_i386(number, *arguments):
    code = copy_to_low_memory(I386_CALL_CODE)
    function = ctypes.CFUNCTYPE(ctypes.c_int, *[ctypes.c_uint32] * 6)(get_address(code))
    result = function(number, *arguments, *[0] * (5 - len(arguments)))
    if result < 0:
        raise OSError(-result, os.strerror(-result))
    return result


@cache
def has_i386_abi():
    """Forks, because a kernel without that ABI answers the call with SIGSEGV."""
    if platform.machine() != "x86_64":
        return False
    if (pid := os.fork()) == 0:
        try:
            os._exit(call_i386(I386_GETPID) != os.getpid())
        finally:
            os._exit(1)
    return os.waitpid(pid, 0)[1] == 0


class Ring:
    """An io_uring for ENTRY_COUNT operations in all."""

    ENTRY_COUNT = 8
    ENTRY_SIZE, COMPLETION_SIZE = 64, 16
    ENTRIES_OFFSET = 0x10000000

    def __init__(self, setup_flags=0):
        parameters = (ctypes.c_uint32 * 30)(0, 0, setup_flags)  # struct io_uring_params
        self._descriptor = libc.syscall(SYS_IO_URING_SETUP, self.ENTRY_COUNT, parameters)
        check_libc_result(self._descriptor)
        self._submission_tail_offset, array_offset = parameters[11], parameters[16]
        self._completion_tail_offset, self._completions_offset = parameters[21], parameters[25]
        self._queues = mmap.mmap(self._descriptor, mmap.PAGESIZE)
        self._entries = mmap.mmap(self._descriptor, self.ENTRY_COUNT * self.ENTRY_SIZE, offset=self.ENTRIES_OFFSET)
        struct.pack_into(f"{self.ENTRY_COUNT}I", self._queues, array_offset, *range(self.ENTRY_COUNT))

    def register_file(self, descriptor):
        """With ENTRY_FIXED_FILE, descriptor 0 is this file from now on."""
        descriptors = (ctypes.c_int * 1)(descriptor)
        check_libc_result(libc.syscall(SYS_IO_URING_REGISTER, self._descriptor, REGISTER_FILES, descriptors, 1))

    def add_operation(self, operation, descriptor, buffer, length=0, *, entry_flags=0, operation_flags=0):
        fields = (operation, entry_flags, 0, descriptor, 0, get_address(buffer), length, operation_flags)
        self._entries.write(struct.pack("BBHiQQII", *fields).ljust(self.ENTRY_SIZE, b"\0"))

    def submit_operations(self, completion_count=0):
        """Waits until `completion_count` operations have completed since the ring's creation."""
        struct.pack_into("I", self._queues, self._submission_tail_offset, self._entries.tell() // self.ENTRY_SIZE)
        flags = ENTER_GETEVENTS | ENTER_SQ_WAKEUP
        for counts in ((self.ENTRY_COUNT, 0), (0, completion_count)):
            check_libc_result(libc.syscall(SYS_IO_URING_ENTER, self._descriptor, *counts, flags, None, None))

    def list_results(self):
        (count,) = struct.unpack_from("I", self._queues, self._completion_tail_offset)
        offsets = (self._completions_offset + index * self.COMPLETION_SIZE for index in range(count))
        return [struct.unpack_from("Qi", self._queues, offset)[1] for offset in offsets]


def has_io_uring():
    try:
        Ring(SETUP_COOP_TASKRUN)
    except OSError:
        return False
    return True
