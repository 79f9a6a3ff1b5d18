"""Helpers for tests that read a file through a mount that has not cached it."""

import hashlib
import os
import random
from concurrent.futures import ThreadPoolExecutor

from support.file_model import drop_cached_pages

KIB = 1 << 10
MIB = 1 << 20


def publish_file(path, size):
    """Commits `size` random bytes that depend on the file's name, and returns them."""
    generator = random.Random(path.name)
    contents = b"".join(generator.randbytes(min(MIB, size - offset)) for offset in range(0, size, MIB))
    path.write_bytes(contents)
    return contents


def compute_digest(data):
    """Releases the GIL, so threads that hash a mapping fault in parallel."""
    return hashlib.sha256(data).digest()


def check_range(descriptor, contents, offset, length, request_size=MIB):
    """Reads the range from the mount, not from the kernel's cache, and compares each request with `contents`."""
    drop_cached_pages(descriptor, offset, length)
    end = min(offset + length, len(contents))
    for start in range(offset, end, request_size):
        expected = contents[start : min(start + request_size, end)]
        is_equal = os.pread(descriptor, len(expected), start) == expected
        assert is_equal, f"wrong bytes in the {len(expected)} at offset {start}"


def check_slices(descriptor, contents, thread_count):
    """Checks the whole file as `thread_count` sequential streams."""
    length = -(-len(contents) // thread_count)
    run_in_threads(lambda index: check_range(descriptor, contents, index * length, length), range(thread_count))


def run_in_threads(function, items, thread_count=None):
    with ThreadPoolExecutor(thread_count or len(items)) as executor:
        return list(executor.map(function, items))


class CounterDelta:
    """Gives the growth of counters, summed over `mounts`, since its creation."""

    def __init__(self, cluster, *mounts):
        self._cluster = cluster
        self._initial_stats = {mount: cluster.get_stats(mount) for mount in mounts}

    def __getitem__(self, name):
        return sum(
            self._cluster.get_stats(mount)[name] - initial.get(name, 0)
            for mount, initial in self._initial_stats.items()
        )
