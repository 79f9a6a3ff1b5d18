"""Descriptors and mappings paired with a byte-array model, and calls that run in the background."""

import ctypes
import errno
import fcntl
import mmap
import os
import re
import threading
from concurrent.futures import Future, wait
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness.cluster import wait_until

KIB = 1 << 10
MIB = 1 << 20
GIB = 1 << 30
CHUNK_SIZE = 4 * MIB
FILE_SIZE = 4 * CHUNK_SIZE + 12345
TIMEOUT_SECONDS = 120
ATTRIBUTE_CACHE_SECONDS = 1
MS_SYNC = 4
PROT_READ_WRITE = mmap.PROT_READ | mmap.PROT_WRITE
FALLOC_FL_KEEP_SIZE = 1
FALLOC_FL_PUNCH_HOLE = 2
SYNC_FILE_RANGE_WRITE = 2
KERNEL_RELEASE = tuple(int(number) for number in re.findall(r"\d+", os.uname().release)[:3])
KERNEL_VERSION = KERNEL_RELEASE[:2]
MAPPING_OPEN_FLAGS = os.O_RDWR | (os.O_DSYNC if KERNEL_VERSION < (6, 6) else 0)
HAS_BACKING_MOUNT = (
    KERNEL_RELEASE >= (6, 11, 6) and os.geteuid() == 0 and "SPARSEFS_TEST_SINGLE_MOUNT" not in os.environ
)

requires_backing_mount = pytest.mark.skipif(not HAS_BACKING_MOUNT, reason="passthrough needs root and Linux 6.11.6")
requires_shared_mappings = pytest.mark.skipif(KERNEL_VERSION < (6, 6), reason="shared mappings need Linux 6.6")

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
libc.msync.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]
libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]
libc.read.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t]
libc.pread.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_long]
libc.sync_file_range.argtypes = [ctypes.c_int, ctypes.c_long, ctypes.c_long, ctypes.c_uint]
libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_long, ctypes.c_long]
libc.copy_file_range.argtypes = [ctypes.c_int, ctypes.c_void_p] * 2 + [ctypes.c_size_t, ctypes.c_uint]


def check_libc_result(result):
    if result == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def copy_range(source_descriptor, target_descriptor, length, source_offset, target_offset):
    source, target = (ctypes.byref(ctypes.c_long(offset)) for offset in (source_offset, target_offset))
    copied_bytes = libc.copy_file_range(source_descriptor, source, target_descriptor, target, length, 0)
    assert check_libc_result(copied_bytes) == length


def generate_bytes(length):
    """Returns new, incompressible bytes. None is zero, so a hole never passes for data."""
    return os.urandom(length).replace(b"\0", b"\1")


def apply_write(contents, offset, data):
    contents.extend(bytes(max(0, offset - len(contents))))
    contents[offset : offset + len(data)] = data


def assert_same_bytes(actual, expected, description="contents"):
    """Reports the first difference only, because pytest's own diff of megabytes takes minutes."""
    if actual != expected:
        offset = 0
        for step in (MIB, KIB, 1):
            while actual[offset : offset + step] == expected[offset : offset + step]:
                offset += step
        raise AssertionError(
            f"{description}: {len(actual)} bytes, expected {len(expected)}; at offset {offset} found "
            f"{actual[offset : offset + 8].hex()}, expected {expected[offset : offset + 8].hex()}"
        )


@contextmanager
def expect_errno(*error_numbers):
    with pytest.raises(OSError) as raised:
        yield
    assert raised.value.errno in error_numbers, f"{raised.value}; expected {[*map(errno.errorcode.get, error_numbers)]}"


def is_waiting_for_mount(thread_id):
    """Whether the thread waits for the reply to its own FUSE request, or for a page that one is filling."""
    return re.search("request_wait_answer|folio_wait_bit", Path(f"/proc/{thread_id}/wchan").read_text()) is not None


class BackgroundCall(Future):
    """Runs a call on a daemon thread, so that a call that never returns fails its test and blocks nothing else."""

    def __init__(self, function, *arguments):
        super().__init__()
        self._thread = threading.Thread(target=self._run_call, args=(function, arguments), daemon=True)
        self._thread.start()

    def _run_call(self, function, arguments):
        try:
            self.set_result(function(*arguments))
        except BaseException as error:
            self.set_exception(error)

    def result(self, timeout=TIMEOUT_SECONDS):
        return super().result(timeout)

    def wait_until_blocked(self):
        """Returns once the thread waits for the reply to a FUSE request."""

        def is_blocked():
            assert not self.done(), f"the call returned early, with exception {self.exception()!r}"
            return is_waiting_for_mount(self._thread.native_id)

        wait_until(is_blocked, "the call to block in the mount", interval=0.01)
        return self


def run_concurrently(function, items):
    return [call.result() for call in [BackgroundCall(function, item) for item in items]]


@contextmanager
def repeat_in_background(*functions):
    """Calls each function in a loop on its own thread, at least once and until the block ends."""
    stop_event = threading.Event()

    def repeat_call(function):
        function()
        while not stop_event.is_set():
            function()

    calls = [BackgroundCall(repeat_call, function) for function in functions]
    try:
        yield
    finally:
        stop_event.set()
        wait(calls, TIMEOUT_SECONDS)  # The caller may unmap their memory next.
    for call in calls:
        call.result()


class ModelFile:
    """A descriptor whose changes also go to `expected`, a bytearray that the handles of one file can share."""

    def __init__(self, path, flags, expected):
        self.path = path
        self.expected = expected
        self.descriptor = os.open(path, flags, 0o644)
        if flags & os.O_TRUNC:
            expected.clear()

    def write(self, offset, data):
        assert os.pwrite(self.descriptor, data, offset) == len(data)
        apply_write(self.expected, offset, data)

    def write_random(self, offset=CHUNK_SIZE - 1000, length=MIB):
        """Returns a copy of the model after the write."""
        self.write(offset, generate_bytes(length))
        return bytes(self.expected)

    def truncate(self, size):
        os.ftruncate(self.descriptor, size)
        del self.expected[size:]
        self.expected.extend(bytes(size - len(self.expected)))

    def read(self, offset, length):
        return os.pread(self.descriptor, length, offset)

    def get_size(self):
        return os.fstat(self.descriptor).st_size

    def assert_range(self, offset, length):
        assert_same_bytes(self.read(offset, length), self.expected[offset : offset + length], f"read at {offset}")

    def assert_contents(self):
        assert self.get_size() == len(self.expected)
        self.assert_range(0, len(self.expected) + 1)

    def fsync(self):
        os.fsync(self.descriptor)

    def start_page_writeback(self):
        """Commits nothing, and does not wait. sync_file_range() does not reach a backing file, but every close does."""
        if HAS_BACKING_MOUNT:
            BackgroundCall(os.close, os.open(self.path, os.O_RDONLY))
        else:
            check_libc_result(libc.sync_file_range(self.descriptor, 0, 0, SYNC_FILE_RANGE_WRITE))

    def close_duplicate(self):
        os.close(os.dup(self.descriptor))

    def close(self):
        descriptor, self.descriptor = self.descriptor, None
        if descriptor is not None:
            os.close(descriptor)


def drop_cached_pages(descriptor, offset=0, length=0):
    """As POSIX_FADV_DONTNEED, which does not reach a backing file. MADV_PAGEOUT drops only pages that are mapped."""
    os.posix_fadvise(descriptor, offset, length, os.POSIX_FADV_DONTNEED)
    if not HAS_BACKING_MOUNT:
        return
    pageout, populate_read = 21, 22
    start = offset - offset % mmap.PAGESIZE
    length = offset + length - start if length else os.fstat(descriptor).st_size - start
    with Mapping(descriptor, length, mmap.MAP_PRIVATE, mmap.PROT_READ, start) as mapping:

        def advise(part_offset, part_length, advice):
            return libc.madvise(ctypes.c_void_p(mapping.address + part_offset), ctypes.c_size_t(part_length), advice)

        residency = ctypes.create_string_buffer(-(-length // mmap.PAGESIZE))
        check_libc_result(advise(0, length, mmap.MADV_RANDOM))
        check_libc_result(libc.mincore(ctypes.c_void_p(mapping.address), ctypes.c_size_t(length), residency))
        for run in re.finditer(b"\1+", residency.raw):
            advise(run.start() * mmap.PAGESIZE, len(run[0]) * mmap.PAGESIZE, populate_read)
        check_libc_result(advise(0, length, pageout))


def pin_cached_pages(path, exit_stack):
    """Reads the file into pipes, whose references keep the kernel from reclaiming its pages until `exit_stack` unwinds.

    Some kernels reclaim idle pages although memory is free. The pipes hold no inode and prevent no invalidation.
    """
    with open(path, "rb") as file:
        size = os.fstat(file.fileno()).st_size
        for start in range(0, size, MIB):
            read_end, write_end = os.pipe()
            exit_stack.callback(os.close, read_end)
            with open(write_end, "wb"):
                try:
                    fcntl.fcntl(write_end, fcntl.F_SETPIPE_SZ, MIB)
                except PermissionError:
                    pytest.skip("fs.pipe-user-pages-soft is too low for the file")
                offset, end = start, min(size, start + MIB)
                while offset < end:
                    offset += os.splice(file.fileno(), write_end, end - offset, offset_src=offset)


class Mapping:
    """Unlike mmap.mmap, keeps no descriptor open, and releases the GIL during page faults and msync.

    Where the kernel refuses a shared mapping of `descriptor`, it maps a new O_DSYNC handle, as the manual advises.
    """

    def __init__(self, descriptor, length, flags=mmap.MAP_SHARED, protection=PROT_READ_WRITE, offset=0):
        self.length = length
        self.address = libc.mmap(None, length, protection, flags, descriptor, offset)
        if ctypes.c_long(self.address).value == -1 and ctypes.get_errno() == errno.ENODEV and KERNEL_VERSION < (6, 6):
            with open(os.open(f"/proc/self/fd/{descriptor}", os.O_RDWR | os.O_DSYNC), "r+b", buffering=0) as file:
                self.address = libc.mmap(None, length, protection, flags, file.fileno(), offset)
        check_libc_result(ctypes.c_long(self.address).value)

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        check_libc_result(libc.munmap(self.address, self.length))

    def load(self, offset=0, length=None):
        buffer = ctypes.create_string_buffer(length or self.length)
        ctypes.memmove(buffer, self.address + offset, len(buffer))
        return buffer.raw

    def store(self, offset, data):
        ctypes.memmove(self.address + offset, data, len(data))

    def store_random(self, expected, offset, length):
        expected[offset : offset + length] = data = generate_bytes(length)
        self.store(offset, data)

    def msync(self):
        check_libc_result(libc.msync(self.address, self.length, MS_SYNC))


def get_errno(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        return error.errno
    return 0
