"""No job makes a mount exceed the memory that its settings permit."""

import contextlib
import ctypes
import mmap
import os
import subprocess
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


@pytest.fixture
def memory_cgroup(tmp_path):
    """The directory of a new cgroup that has the memory controller."""
    subprocess.run(["mount", "-t", "cgroup2", "none", tmp_path], check=True)
    (tmp_path / "cgroup.subtree_control").write_text("+memory")
    directory = tmp_path / tmp_path.name
    directory.mkdir()
    yield directory
    subprocess.run(["umount", tmp_path], check=True)


@pytest.mark.skipif("SPARSEFS_TEST_GUEST" not in os.environ, reason="it changes the root cgroup")
@pytest.mark.parametrize("scans_first", [False, True])
def test_locked_mapping_is_not_charged_to_the_memory_limit_of_the_mount(testbed, memory_cgroup, scans_first):
    """The mount's cgroup could not evict those pages."""
    size = 512 * MIB
    testbed.use_private_mount()
    (memory_cgroup / "memory.max").write_text(str(GIB))
    (memory_cgroup / "cgroup.procs").write_text(str(testbed.local.get_pid()))
    testbed.publish_file(size=KIB)
    os.truncate(testbed.remote / "model", size)
    file = testbed.open_file(testbed.local / "model", os.O_RDONLY)
    with Mapping(file.descriptor, size, protection=mmap.PROT_READ) as mapping:
        for offset in range(0, size if scans_first else 0, mmap.PAGESIZE):
            mapping.load(offset, 1)
        check_libc_result(libc.mlock(ctypes.c_void_p(mapping.address), ctypes.c_size_t(size)))
        statistics = dict(line.split() for line in (memory_cgroup / "memory.stat").read_text().splitlines())
    assert int(statistics["unevictable"]) == 0
    assert testbed.local.get_counter("page_prefill_bytes") == 0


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
