"""No job makes a mount exceed the memory that its settings permit."""

import contextlib
import ctypes
import mmap
import os
import threading
import time
from pathlib import Path

import pytest

from support.file_model import GIB, KIB, MIB, Mapping, check_libc_result, libc

SMALL_MEMORY_CONFIG = {
    "mount.staging_size": "16MiB",
    "mount.staging_memory_size": "8MiB",
    "mount.upload_concurrency": 8,
    "mount.write_memory_size": "8MiB",
    "cache.memory_size": "16MiB",
    "cache.tree_memory_size": "8MiB",
}


@pytest.mark.skipif(os.geteuid() != 0, reason="mlock of 512 MiB needs root")
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="prefilled pages are charged to the mount's cgroup")
def test_locked_mapping_has_few_pages_that_the_mount_allocated(testbed):
    """The mount's cgroup could not evict them."""
    size = 512 * MIB
    testbed.publish_file(size=KIB)
    os.truncate(testbed.remote / "model", size)
    file = testbed.open_file(testbed.local / "model", os.O_RDONLY)
    with Mapping(file.descriptor, size, protection=mmap.PROT_READ) as mapping:
        check_libc_result(libc.mlock(ctypes.c_void_p(mapping.address), ctypes.c_size_t(size)))
    assert testbed.local.get_counter("page_prefill_bytes") <= 64 * MIB


def write_to_each_file(connection, directory, file_count):
    """Each file has a thread, because the kernel serializes the writes to one."""
    descriptors = [os.open(directory / f"file-{index}", os.O_WRONLY | os.O_CREAT) for index in range(file_count)]
    payload = os.urandom(MIB)
    connection.send("ready")
    connection.recv()

    def write_payload(descriptor):
        with contextlib.suppress(OSError):
            os.write(descriptor, payload)

    threading.stack_size(256 * KIB)
    for descriptor in descriptors:
        threading.Thread(target=write_payload, args=[descriptor]).start()
    connection.send("started")


def get_address_space_size(process_id):
    try:
        return int(Path(f"/proc/{process_id}/statm").read_text().split()[0]) * mmap.PAGESIZE
    except (FileNotFoundError, ProcessLookupError) as error:
        raise AssertionError(f"the mount, process {process_id}, has ended") from error


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="nothing bounds the threads of blocked writes")
def test_blocked_writers_take_a_bounded_address_space(testbed):
    """Under RLIMIT_AS, the allocation that fails ends the mount."""
    testbed.use_private_mount(SMALL_MEMORY_CONFIG)
    testbed.is_cluster_reusable = False
    job = testbed.start_process(write_to_each_file, testbed.local.directory, 900)
    assert job.receive_message() == "ready"
    initial_size = get_address_space_size(testbed.local.get_pid())
    with testbed.stall_store("puts"):
        job.connection.send("write")
        assert job.receive_message() == "started"
        time.sleep(5)
        growth = get_address_space_size(testbed.local.get_pid()) - initial_size
    assert growth < GIB
