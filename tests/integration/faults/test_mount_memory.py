"""No job makes a mount exceed the memory that its settings permit."""

import ctypes
import mmap
import os
import resource
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from harness.processes import get_memory_bytes
from support.file_model import GIB, KIB, MIB, Mapping, check_libc_result, get_errno, libc
from support.sanitizers import limits_address_space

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

    threading.stack_size(256 * KIB)
    with ThreadPoolExecutor(file_count) as pool:
        calls = [pool.submit(get_errno, os.write, descriptor, payload) for descriptor in descriptors]
        wait(calls, timeout=20)
        connection.send("started")
    connection.send([call.result() for call in calls])
    connection.recv()


@limits_address_space
@pytest.mark.parametrize("file_count", [100, 900])
def test_blocked_writers_do_not_end_a_mount_with_an_address_space_limit(testbed, file_count):
    testbed.use_private_mount(SMALL_MEMORY_CONFIG)
    testbed.is_cluster_reusable = False
    file, _ = testbed.open_base_file()
    file.write_random(0, 100)
    job = testbed.start_process(write_to_each_file, testbed.local.directory, file_count)
    assert job.receive_message() == "ready"
    pid = testbed.local.get_pid()
    limit = int(Path(f"/proc/{pid}/statm").read_text().split()[0]) * mmap.PAGESIZE + GIB
    resource.prlimit(pid, resource.RLIMIT_AS, (limit, limit))
    with testbed.stall_store("puts"):
        job.connection.send("write")
        assert job.receive_message() == "started"
    assert set(job.receive_message()) == {0}
    file.fsync()
    testbed.assert_head(file.expected)


@limits_address_space
def test_small_saves_to_a_healthy_store_succeed_near_an_address_space_limit(testbed):
    writer_count = 32
    testbed.use_private_mount(SMALL_MEMORY_CONFIG)
    pid = testbed.local.get_pid()
    limit = get_memory_bytes(pid, "VmSize") + 300 * MIB
    resource.prlimit(pid, resource.RLIMIT_AS, (limit, limit))
    barrier, payload = threading.Barrier(writer_count, timeout=60), os.urandom(64 * KIB)

    def save_file(index):
        with (testbed.local / f"file-{index}").open("wb", buffering=0) as file:
            barrier.wait()
            assert file.write(payload) + file.write(payload) == 2 * len(payload)
            os.fsync(file)

    with ThreadPoolExecutor(writer_count) as pool:
        list(pool.map(save_file, range(3 * writer_count)))
