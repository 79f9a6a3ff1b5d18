"""The kernel's size of a file changes only with the file's, and never costs a cached page or a store."""

import ctypes
import errno
import fcntl
import mmap
import os
import random
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness.cluster import wait_until
from harness.processes import list_child_pids
from support.file_model import (
    HAS_BACKING_MOUNT,
    KIB,
    MIB,
    BackgroundCall,
    Mapping,
    assert_same_bytes,
    check_libc_result,
    generate_bytes,
    libc,
    repeat_in_background,
    requires_shared_mappings,
)
from support.jobs import Job, publish_synced_file, sync_path, write_unpublished_file
from support.restricted_mounts import OWN_PID_NAMESPACE, make_capability_prefix, start_restricted_mount
from support.scheduling import load_shared_cpu, requires_full_preemption, use_shared_cpu

RACE_SECONDS = 10
PREEMPTED_RACE_SECONDS = 120  # An emulated guest makes a few appends per second.
ROW = b"row ...\n"
LINE = b"L" * 99 + b"\n"
RWF_APPEND = 0x10
AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_SIZE = 0x1000, 0x4000, 0x200
ATTRIBUTE_CALLS = {
    "stat": lambda file: file.path.stat(),
    "fstat": lambda file: file.get_size(),
    "readdir": lambda file: os.listdir(file.path.parent),
}


def is_first_page_cached(mapping):
    residency = ctypes.c_ubyte()
    check_libc_result(libc.mincore(ctypes.c_void_p(mapping.address), 1, ctypes.byref(residency)))
    return bool(residency.value & 1)


@pytest.mark.parametrize("call_name", ATTRIBUTE_CALLS)
def test_attributes_during_an_extending_write_truncate_no_page(testbed, call_name):
    """The write waits between two requests, for a cold page of its buffer. A truncation would drop the dirty page."""
    source, data = testbed.open_base_file(os.O_RDONLY, "source", 16 * MIB)
    os.posix_fadvise(source.descriptor, 0, 0, os.POSIX_FADV_RANDOM)
    file = testbed.open_file(testbed.local / "model", os.O_RDWR | os.O_CREAT)
    file.truncate(4 * MIB)
    with Mapping(file.descriptor, 4 * MIB) as mapping, Mapping(source.descriptor, 16 * MIB, mmap.MAP_PRIVATE) as cold:
        buffers = [generate_bytes(2 * MIB), (ctypes.c_char * MIB).from_address(cold.address + 8 * MIB)]
        with testbed.stall_call("gets", os.pwritev, file.descriptor, buffers, 4 * MIB):
            mapping.store_random(file.expected, 0, 8)
            time.sleep(1.1)  # The kernel's attributes expire.
            ATTRIBUTE_CALLS[call_name](file)
            is_cached = is_first_page_cached(mapping)
        assert is_cached
        mapping.msync()
    testbed.assert_head(file.expected + buffers[0] + data[8 * MIB : 9 * MIB])


def repeat_stat(connection, path):
    use_shared_cpu(niceness=19)
    while True:
        path.stat()


def test_growing_file_keeps_its_stores_beside_preempted_stat_calls(testbed):
    record_size, size = 8000, 8000 * 500
    file = testbed.open_file(testbed.local / "model", os.O_RDWR | os.O_CREAT)
    for function, *arguments in [(load_shared_cpu,), (repeat_stat, file.path), (repeat_stat, file.path)]:
        testbed.start_process(function, *arguments)
    deadline = time.monotonic() + RACE_SECONDS
    with Mapping(file.descriptor, size) as mapping:
        while time.monotonic() < deadline:
            file.truncate(0)
            for end in range(record_size, size + 1, record_size):
                os.pwrite(file.descriptor, b"S", end - 1)
                mapping.store(end - record_size, b"S" * (record_size - 1))
            mapping.msync()
            assert_same_bytes(file.read(0, size), b"S" * size)
    testbed.assert_head(b"S" * size)


def follow_log(connection, path, call_name):
    """Reports the offset of the first zero that it reads. Each call includes a known byte of the last page."""
    descriptor = os.open(path, os.O_RDONLY)
    pipe_output, pipe_input = os.pipe()
    use_shared_cpu(niceness=5)
    connection.send("ready")
    offset = 0
    while True:
        if call_name == "pread":
            data = os.pread(descriptor, 16 * KIB, offset)
        else:
            data = os.read(pipe_output, os.sendfile(pipe_input, descriptor, offset, 16 * KIB))
        if 0 in data:
            connection.send(offset + data.index(0))
        offset += len(data) - 1


@pytest.mark.parametrize("call_name", ["pread", "sendfile"])
@pytest.mark.parametrize("flags", [0, os.O_APPEND, os.O_APPEND | os.O_DSYNC], ids=["plain", "O_APPEND", "O_DSYNC"])
def test_preempted_followers_of_a_log_read_no_zeros(testbed, flags, call_name):
    log = testbed.open_file(testbed.local / "log", os.O_WRONLY | os.O_CREAT | flags)
    os.write(log.descriptor, LINE)
    followers = [testbed.start_process(follow_log, log.path, call_name) for _ in range(3)]
    assert [follower.receive_message() for follower in followers] == ["ready"] * 3
    testbed.start_process(load_shared_cpu)
    testbed.start_process(repeat_stat, log.path)
    deadline = time.monotonic() + RACE_SECONDS / 2
    while time.monotonic() < deadline:
        os.write(log.descriptor, LINE)
    assert [follower.receive_message() for follower in followers if follower.connection.poll()] == []


def preempt_follower(connection):
    """Keeps the shared CPU from a random instant until the next message, or for 50 ms."""
    use_shared_cpu()
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while True:
        time.sleep(random.uniform(0.0005, 0.002))
        connection.send("preempted")
        deadline = time.monotonic() + 0.05
        while not connection.poll() and time.monotonic() < deadline:
            pass
        connection.recv()


@requires_full_preemption
@pytest.mark.parametrize(
    "prefix",
    [
        pytest.param([], id="visible"),
        pytest.param(
            OWN_PID_NAMESPACE,
            id="hidden",
            marks=pytest.mark.xfail(
                not HAS_BACKING_MOUNT, strict=False, raises=AssertionError, reason="a race: no wait for a hidden reader"
            ),
        ),
    ],
)
def test_follower_that_is_preempted_during_each_append_reads_no_zeros(testbed, prefix):
    path = start_restricted_mount(testbed, prefix, {"mount.allow_hidden_writers": True}) / "log"
    log = testbed.open_file(path, os.O_WRONLY | os.O_CREAT)
    os.write(log.descriptor, LINE)
    follower = testbed.start_process(follow_log, path, "sendfile")
    follower.receive_message()
    preemptor = testbed.start_process(preempt_follower)
    deadline = time.monotonic() + PREEMPTED_RACE_SECONDS
    while time.monotonic() < deadline and not follower.connection.poll():
        preemptor.receive_message()
        os.write(log.descriptor, LINE)
        preemptor.connection.send("appended")
    assert not follower.connection.poll(), f"the follower read a zero at offset {follower.receive_message()}"


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_RDWR], ids=["O_RDONLY", "O_RDWR"])
def test_size_is_never_below_the_bytes_that_were_read(testbed, flags):
    log = testbed.open_file(testbed.local / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    reader = testbed.open_file(log.path, flags)
    offset = 0
    with repeat_in_background(lambda: os.write(log.descriptor, LINE)):
        for _ in range(10_000):
            offset += len(reader.read(offset, 64 * KIB))
            assert reader.get_size() >= offset


def start_computing_reader(testbed):
    """Each append waits for it, which prolongs the extension."""
    Job(testbed).run_statements("fd = os.open(path, os.O_RDONLY)").send_statements("while True: pass")


@pytest.mark.skipif(os.geteuid() != 0, reason="needs another user")
@pytest.mark.parametrize(
    "statements",
    [
        pytest.param("os.open(path, os.O_RDONLY)", id="open"),
        pytest.param(f"result = 0 if os.access(path, os.R_OK) else {errno.EACCES}", id="access"),
        pytest.param(f"result = 0 if os.access(path, os.R_OK, effective_ids=True) else {errno.EACCES}", id="faccessat"),
    ],
)
def test_appends_do_not_hide_the_chmod_of_another_host(testbed, statements):
    testbed.publish_file(size=100)
    log = testbed.open_file(testbed.local / "model", os.O_WRONLY | os.O_APPEND)
    other_user = Job(testbed).run_statements("os.setgroups([]); os.setgid(65534); os.setuid(65534)")
    other_user.run_statements("os.close(os.open(path, os.O_RDONLY))")
    start_computing_reader(testbed)
    with repeat_in_background(lambda: os.write(log.descriptor, LINE)):
        (testbed.remote / "model").chmod(0o600)
        time.sleep(1.2)
        other_user.run_statements(statements, expected=errno.EACCES)
        other_user.run_statements("assert os.access(path, os.F_OK) and os.stat(path).st_mode & 0o777 == 0o600")


@pytest.mark.skipif(os.geteuid() != 0, reason="needs another user")
def test_appends_do_not_hide_the_return_to_a_mode_that_this_host_has_set(testbed):
    testbed.publish_file(size=100)
    log = testbed.open_file(testbed.local / "model", os.O_WRONLY | os.O_APPEND)
    other_user = Job(testbed).run_statements("os.setgroups([]); os.setgid(65534); os.setuid(65534)")
    log.path.chmod(0o600)
    start_computing_reader(testbed)
    for _ in range(3):
        (testbed.remote / "model").chmod(0o664)
        wait_until(lambda: log.path.stat().st_mode & 0o777 == 0o664, "the wider mode")
        with repeat_in_background(lambda: os.write(log.descriptor, LINE)):
            (testbed.remote / "model").chmod(0o600)
            time.sleep(1.2)
            other_user.run_statements("os.open(path, os.O_RDONLY)", expected=errno.EACCES)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs another user")
@pytest.mark.parametrize("statements", ["os.close(os.open(path, os.O_RDONLY))", "assert os.access(path, os.R_OK)"])
def test_appends_do_not_hide_a_permission_that_another_host_grants(testbed, statements):
    testbed.publish_file(size=100)
    (testbed.remote / "model").chmod(0o600)
    log = testbed.open_file(testbed.local / "model", os.O_WRONLY | os.O_APPEND)
    other_user = Job(testbed).run_statements("os.setgroups([]); os.setgid(65534); os.setuid(65534)")
    start_computing_reader(testbed)
    with repeat_in_background(lambda: os.write(log.descriptor, LINE)):
        (testbed.remote / "model").chmod(0o644)
        time.sleep(1.2)
        other_user.run_statements(statements)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a race: the kernel has the old mode")
@pytest.mark.skipif(os.geteuid() != 0, reason="needs another user")
def test_access_that_the_mount_cannot_see_follows_a_remote_chmod_beside_appends(testbed):
    testbed.publish_file(size=100)
    prefix = make_capability_prefix("sys_ptrace")
    path = start_restricted_mount(testbed, prefix, {"mount.allow_hidden_writers": True}) / "model"
    log = testbed.open_file(path, os.O_WRONLY | os.O_APPEND)
    other_user = Job(testbed, path).run_statements("os.setgroups([]); os.setgid(65534); os.setuid(65534)")
    other_user.run_statements("os.close(os.open(path, os.O_RDONLY))")
    Job(testbed, path).run_statements("fd = os.open(path, os.O_RDONLY)").send_statements("while True: pass")
    with repeat_in_background(lambda: os.write(log.descriptor, LINE)):
        (testbed.remote / "model").chmod(0o600)
        time.sleep(1.2)
        other_user.run_statements("result = os.access(path, os.R_OK)", expected=False)


def count_sent_bytes(descriptor):
    """sendfile() trusts the kernel's size, and requests no attributes."""
    with open(os.devnull, "wb") as output:
        offset = 0
        while count := os.sendfile(output.fileno(), descriptor, offset, 64 * MIB):
            offset += count
    return offset


def kill_truncating_writer(testbed, has_orphan):
    """An orphan keeps the descriptor, so that only the next open discards the changes."""
    job = Job(testbed).run_statements(f"fd = os.open(path, os.O_WRONLY | os.O_TRUNC); os.write(fd, b'n' * {MIB})")
    if has_orphan:
        job.send_statements("result = subprocess.Popen(['sleep', '600'], pass_fds=[fd], stdout=subprocess.DEVNULL).pid")
        testbed.child_stack.callback(os.kill, int(job.process.stdout.readline()), signal.SIGKILL)
    job.kill_process()


def test_open_reader_gets_the_size_of_the_base_after_a_discard(testbed):
    base = publish_synced_file(testbed)
    reader = testbed.open_file(testbed.local / "model", os.O_RDONLY)
    kill_truncating_writer(testbed, has_orphan=False)
    testbed.assert_draft(base, b"n" * MIB)
    wait_until(lambda: count_sent_bytes(reader.descriptor) == len(base), "the size of the base", timeout=30)


def test_open_that_discards_changes_gets_the_size_of_the_base(testbed):
    base = publish_synced_file(testbed)
    testbed.open_file(testbed.local / "model", os.O_RDONLY)
    kill_truncating_writer(testbed, has_orphan=True)
    assert count_sent_bytes(testbed.open_file(testbed.local / "model", os.O_RDONLY).descriptor) == len(base)


def test_append_after_a_discard_goes_to_the_end_of_the_base(testbed):
    base = publish_synced_file(testbed)
    testbed.open_file(testbed.local / "model", os.O_RDONLY)
    kill_truncating_writer(testbed, has_orphan=True)
    Job(testbed).run_statements(
        "fd = os.open(path, os.O_WRONLY); record = ctypes.create_string_buffer(b'record'); "
        "vector = (ctypes.c_size_t * 2)(ctypes.addressof(record), 6); "
        f"result = ctypes.CDLL(None).pwritev2(fd, vector, 1, ctypes.c_int64(0), {RWF_APPEND}); os.close(fd)",
        expected=6,
    )
    testbed.assert_head(base + b"record")


@pytest.mark.parametrize("attempt", range(3))
def test_discard_during_an_extending_write_leaves_the_size_of_the_base(testbed, attempt):
    base = publish_synced_file(testbed)
    reader = testbed.open_file(testbed.local / "model", os.O_RDONLY)
    victim = Job(testbed).run_statements(f"fd = os.open(path, os.O_WRONLY | os.O_TRUNC); os.write(fd, b'n' * {MIB})")
    survivor = Job(testbed).run_statements(f"fd = os.open(path, os.O_WRONLY); os.pwrite(fd, b's', {MIB})")
    start_computing_reader(testbed)
    survivor.send_statements(f"for offset in range({MIB}, {8 * MIB}, 10): os.pwrite(fd, b's' * 10, offset)")
    victim.kill_process()
    testbed.open_file(reader.path, os.O_RDONLY)
    assert int(survivor.process.stdout.readline()) == errno.EIO
    assert count_sent_bytes(reader.descriptor) == len(base)


@requires_shared_mappings
def test_reader_in_a_retired_cache_generation_gets_the_size_of_the_base(testbed):
    """The mapping of the first writer's orphan gives the second writer another kernel inode than the reader's."""
    base = publish_synced_file(testbed)
    reader = testbed.open_file(testbed.local / "model", os.O_RDONLY)
    job = Job(testbed).run_statements("fd = os.open(path, os.O_RDWR); mapping = mmap.mmap(fd, 0); mapping[0]")
    job.send_statements("result = os.fork() or time.sleep(600)")
    testbed.child_stack.callback(os.kill, int(job.process.stdout.readline()), signal.SIGKILL)
    job.run_statements("os.pwrite(fd, b'half an edit', 0)").kill_process()
    job = Job(testbed).run_statements(f"fd = os.open(path, os.O_WRONLY | os.O_TRUNC); os.write(fd, b'n' * {MIB})")
    assert reader.get_size() == MIB
    job.kill_process()
    wait_until(lambda: count_sent_bytes(reader.descriptor) == len(base), "the size of the base", timeout=30)


def test_write_past_the_maximum_size_fails_no_flush(testbed):
    file, _ = testbed.open_base_file(size=MIB)
    synchronous_file = testbed.open_file(file.path, os.O_RDWR | os.O_DSYNC)
    expected = file.write_random(0, 100)
    for _ in range(2):
        with pytest.raises(OSError) as raised:
            os.pwrite(synchronous_file.descriptor, b"x", 1 << 50)
        assert raised.value.errno == errno.EFBIG
    file.fsync()
    testbed.assert_head(expected)


@requires_shared_mappings
def test_appends_beside_stores_to_the_last_page_keep_their_bytes(testbed):
    """A writeback zeroes the page beyond the kernel's size, which does not yet cover the running append."""
    header = b"H" * 64
    file = testbed.open_file(testbed.local / "model", os.O_WRONLY | os.O_CREAT)
    os.write(file.descriptor, header)
    start_computing_reader(testbed)
    mapper = Job(testbed).run_statements("fd = os.open(path, os.O_RDWR); mapping = mmap.mmap(fd, 0)")
    mapper.send_statements("while True: mapping[0] = ord('H')")
    Job(testbed).send_statements("while True: os.close(os.open(path, os.O_RDONLY))")
    row_count = (mmap.PAGESIZE - len(header)) // 4
    for _ in range(row_count):
        os.write(file.descriptor, b"row\n")
    file.fsync()
    testbed.assert_head(header + b"row\n" * row_count)


@requires_shared_mappings
def test_follower_reads_no_zeros_beside_stores_to_the_last_page(testbed):
    file = testbed.open_file(testbed.local / "model", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(file.descriptor, b"x" * 8)
    mapper = Job(testbed).run_statements(
        "import ctypes; libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p; zero = ctypes.c_long(0)\n"
        "fd = os.open(path, os.O_RDWR); address = libc.mmap(None, ctypes.c_long(1 << 30), 3, 1, fd, zero)\n"
        "reader = os.open(path, os.O_RDONLY); one = ctypes.c_long(1)"
    )
    # This writes the dirty page back. sync_file_range() does not reach a backing file.
    unmap_reader = "libc.munmap(ctypes.c_void_p(libc.mmap(None, one, 1, mmap.MAP_PRIVATE, reader, zero)), one)"
    mapper.send_statements(
        "while True: ctypes.memset(address + os.fstat(fd).st_size - 8, ord('x'), 1); "
        + (unmap_reader if HAS_BACKING_MOUNT else "libc.sync_file_range(fd, zero, zero, 2)")
    )
    deadline = time.monotonic() + RACE_SECONDS
    with file.path.open("rb", 0) as follower, repeat_in_background(lambda: os.write(file.descriptor, b"x" * 8)):
        while time.monotonic() < deadline:
            assert b"\0" not in follower.read(8)


def repeat_attribute_call(connection, path, call_name):
    use_shared_cpu(niceness=19)
    while True:
        getattr(path, call_name)()
        time.sleep(0.002)


def test_locked_appends_beside_preempted_utime_calls_keep_every_row(testbed):
    (testbed.local / "model").touch()
    logs = [testbed.open_file(host / "model", os.O_WRONLY | os.O_APPEND) for host in (testbed.local, testbed.remote)]
    testbed.start_process(load_shared_cpu)
    testbed.start_process(repeat_attribute_call, logs[0].path, "touch")
    rows = []
    deadline = time.monotonic() + RACE_SECONDS
    while time.monotonic() < deadline:
        descriptor = logs[len(rows) % 2].descriptor
        rows.append(b"%31d\n" % len(rows))
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.write(descriptor, rows[-1])
        os.fsync(descriptor)
        fcntl.flock(descriptor, fcntl.LOCK_UN)
    testbed.assert_head(b"".join(rows))


def get_kernel_size(descriptor):
    """The size that the kernel has cached, which statx() returns with no request."""
    attributes = ctypes.create_string_buffer(256)
    check_libc_result(libc.statx(descriptor, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, attributes))
    return ctypes.c_uint64.from_buffer(attributes, 40).value


@pytest.mark.parametrize(
    "mode",
    [
        pytest.param(0o644, id="same mode"),
        pytest.param(
            0o600,
            id="other mode",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="the kernel must get the new mode"),
        ),
    ],
)
def test_stat_leaves_the_truncation_for_a_remote_revision_to_the_next_open(testbed, mode):
    """The caller of stat() would truncate the page cache with no lock, possibly after the next job's stores."""
    path = testbed.local / "model"
    path.write_bytes(bytes(MIB))
    path.chmod(0o644)
    observer = testbed.open_file(path, os.O_PATH)
    (testbed.remote / "model").chmod(mode)
    (testbed.remote / "model").write_bytes(b"reset")
    wait_until(lambda: path.stat().st_size == len(b"reset"), "the new size")
    assert get_kernel_size(observer.descriptor) == MIB
    assert count_sent_bytes(testbed.open_file(path, os.O_RDONLY).descriptor) == len(b"reset")


@pytest.mark.skipif(os.geteuid() != 0, reason="needs another user")
def test_remote_revision_does_not_hide_a_later_chmod(testbed):
    path = testbed.local / "model"
    path.write_bytes(bytes(MIB))
    (testbed.remote / "model").write_bytes(b"reset")
    wait_until(lambda: path.stat().st_size == len(b"reset"), "the new size")
    other_user = Job(testbed).run_statements("os.setuid(12345)")
    for mode, expected in [(0o600, errno.EACCES), (0o644, 0), (0o600, errno.EACCES)]:
        (testbed.remote / "model").chmod(mode)
        wait_until(lambda mode=mode: path.stat().st_mode & 0o777 == mode, "the new mode")
        other_user.run_statements(f"result = 0 if os.access(path, os.R_OK) else {errno.EACCES}", expected=expected)


def save_through_mapping(path, size):
    with path.open("w+b", buffering=0) as file:
        file.truncate(size)
        with mmap.mmap(file.fileno(), size) as mapping:
            for offset in reversed(range(0, size, MIB)):
                mapping[offset : offset + MIB] = b"S" * MIB
            time.sleep(0.3)
            mapping.flush()


def wait_for_kernel_size(descriptor, size):
    """Returns within a millisecond of the change, or after the attributes have expired twice."""
    deadline = time.monotonic() + 2
    while get_kernel_size(descriptor) != size and time.monotonic() < deadline:
        time.sleep(0.001)


@requires_shared_mappings
def test_save_after_a_smaller_remote_revision_keeps_its_stores_beside_preempted_stat_calls(testbed):
    path, size = testbed.local / "model", 32 * MIB
    path.touch()
    testbed.start_process(load_shared_cpu)
    testbed.start_process(repeat_attribute_call, path, "stat")
    deadline = time.monotonic() + 2 * RACE_SECONDS
    while time.monotonic() < deadline:
        (testbed.remote / "model").write_bytes(b"reset")
        time.sleep(random.uniform(0, 1.1))  # The attributes expire after 1 s.
        save_through_mapping(path, size)
        testbed.assert_head(b"S" * size)


@requires_shared_mappings
@pytest.mark.parametrize("change", ["chmod", "link"])
def test_save_after_a_remote_change_of_size_and_attributes_keeps_its_stores(testbed, change):
    """The kernel needs the new attributes, so the preempted caller of stat() also gets the new size."""
    path, remote_path, size = testbed.local / "model", testbed.remote / "model", 32 * MIB
    path.touch()
    observer = testbed.open_file(path, os.O_PATH)
    testbed.start_process(load_shared_cpu)
    testbed.start_process(repeat_attribute_call, path, "stat")
    for index in range(16):
        if change == "chmod":
            remote_path.chmod(0o600 if index % 2 == 0 else 0o644)
        else:
            os.link(remote_path, testbed.remote / f"link-{index}")
        remote_path.write_bytes(b"reset")
        wait_for_kernel_size(observer.descriptor, len(b"reset"))
        save_through_mapping(path, size)
        testbed.assert_head(b"S" * size)


def test_open_of_a_set_id_file_after_a_remote_revision_changes_no_attribute(testbed):
    path, remote_path = testbed.local / "model", testbed.remote / "model"
    path.write_bytes(bytes(MIB))
    path.chmod(0o6755)
    remote_path.write_bytes(b"reset")
    expected = remote_path.stat()
    assert count_sent_bytes(testbed.open_file(path, os.O_RDONLY).descriptor) == len(b"reset")
    actual = (testbed.cold / "model").stat()
    assert (actual.st_mode, actual.st_ctime_ns) == (expected.st_mode, expected.st_ctime_ns)


@pytest.mark.parametrize("call_name", ["fsync", "rename"])
def test_open_reader_gets_the_size_of_a_published_draft(testbed, call_name):
    testbed.cluster.run("policy", "set", testbed.local / "", "commit=fsync")
    path = testbed.local / "model"
    write_unpublished_file(path, LINE * 100)
    wait_until(lambda: path.stat().st_size == 0, "the discard")
    reader = testbed.open_file(path, os.O_RDONLY)
    if call_name == "fsync":
        reader.fsync()
    else:
        path.rename(path.with_name("renamed"))
    assert count_sent_bytes(reader.descriptor) == len(LINE) * 100
    assert os.pread(reader.descriptor, MIB, 0) == LINE * 100


@pytest.mark.parametrize("source", ["fcntl", "RWF_APPEND"])
@pytest.mark.skipif(os.geteuid() != 0, reason="the mount may need CAP_SYS_PTRACE to read the length of a write")
def test_synchronous_append_with_an_offset_beyond_the_size_is_not_torn(testbed, source):
    file = testbed.open_file(testbed.local / "model", os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
    if source == "fcntl":
        fcntl.fcntl(file.descriptor, fcntl.F_SETFL, os.O_APPEND)
    data = generate_bytes(2 * MIB)
    buffer = ctypes.create_string_buffer(bytes(data))
    vector = (ctypes.c_size_t * 2)(ctypes.addressof(buffer), len(data))
    flags = RWF_APPEND if source == "RWF_APPEND" else 0
    assert libc.pwritev2(file.descriptor, vector, 1, ctypes.c_int64(5000), flags) == len(data)
    testbed.assert_head(data)


def mark_appended_rows(connection, path, row_count, is_size_checked):
    """Replaces the first byte of each row through a mapping, as soon as it sees that row."""
    descriptor = os.open(path, os.O_RDWR)
    with Mapping(descriptor, mmap.PAGESIZE) as mapping:
        page = (ctypes.c_char * mmap.PAGESIZE).from_address(mapping.address)
        for offset in range(len(ROW), len(ROW) * (row_count + 1), len(ROW)):
            connection.send("ready")
            while (is_size_checked and os.fstat(descriptor).st_size <= offset) or page[offset] != ROW[:1]:
                pass
            page[offset] = b"R"
        mapping.msync()
    connection.send("synced")


@requires_shared_mappings
@pytest.mark.parametrize("is_size_checked", [True, False])
def test_stores_to_rows_whose_append_is_running_are_kept(testbed, is_size_checked):
    row_count = 400
    file = testbed.open_file(testbed.local / "model", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(file.descriptor, ROW)
    consumer = testbed.start_process(mark_appended_rows, file.path, row_count, is_size_checked)
    for _ in range(row_count):
        assert consumer.receive_message() == "ready"
        os.write(file.descriptor, ROW)
    assert consumer.receive_message() == "synced"
    testbed.assert_head(ROW + ROW.capitalize() * row_count)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs umount")
def test_opens_on_a_detached_mount_follow_another_hosts_appends(testbed):
    """The barrier helper cannot reach such a mount."""
    testbed.use_private_mount()
    log = testbed.open_file(testbed.remote / "model", os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
    os.write(log.descriptor, ROW)
    path = Path(f"/proc/self/fd/{testbed.open_file(testbed.local.directory, os.O_PATH).descriptor}/model")
    subprocess.run(["umount", "--lazy", testbed.local.mountpoint], check=True)
    with repeat_in_background(lambda: os.write(log.descriptor, ROW)):
        for _ in range(100):
            assert path.read_bytes().startswith(ROW)
            time.sleep(0.02)


def test_append_beside_an_opener_that_is_killed_keeps_another_hosts_row(testbed):
    testbed.use_private_mount()
    (testbed.remote / "model").write_bytes(ROW)
    assert (testbed.local / "model").read_bytes() == ROW
    reader, appender = Job(testbed).run_statements("pass"), Job(testbed).run_statements("pass")
    (testbed.remote / "model").write_bytes(ROW * 2)
    (helper_pid,) = list_child_pids(testbed.local.get_pid())
    os.kill(helper_pid, signal.SIGSTOP)
    try:
        reader.send_statements("os.open(path, os.O_RDONLY)")
        time.sleep(0.5)  # The reader waits for the helper.
        appender.send_statements("fd = os.open(path, os.O_WRONLY | os.O_APPEND); os.write(fd, b'last')")
        time.sleep(0.5)  # The appender waits for the reader.
        reader.kill_process()
        time.sleep(0.5)
    finally:
        os.kill(helper_pid, signal.SIGCONT)
    appender.process.stdout.readline()
    appender.run_statements("os.fsync(fd)")
    testbed.assert_head(ROW * 2 + b"last")


def test_publication_under_a_reader_does_not_wait_for_the_store(testbed):
    testbed.publish_file("other", 64 * KIB)
    testbed.use_private_mount()
    testbed.cluster.run("policy", "set", testbed.local / "", "commit=fsync")
    path = testbed.local / "model"
    write_unpublished_file(path, generate_bytes(8 * MIB))
    wait_until(lambda: path.stat().st_size == 0, "the discard")
    wait_until(lambda: "draft" in testbed.cluster.run("log", path).stdout, "the draft")
    reader = testbed.open_file(path, os.O_RDONLY)
    with testbed.stall_call("gets", (testbed.local / "other").read_bytes):
        BackgroundCall(reader.fsync).result()


def exit_during_append(job, source, offset, length, exit_size):
    """A thread of `job` appends its `data` to its `fd`, and the job exits once the file has `exit_size` bytes."""
    flags = RWF_APPEND if source == "RWF_APPEND" else 0
    if source == "fcntl":
        job.run_statements("fcntl.fcntl(fd, fcntl.F_SETFL, os.O_APPEND)")
    job.run_statements(f"vector = (ctypes.c_size_t * 2)(ctypes.cast(data, ctypes.c_void_p).value, {length})")
    job.run_statements(f"arguments = [fd, vector, 1, ctypes.c_int64({offset}), {flags}]")
    job.send_statements(
        "threading.Thread(target=ctypes.CDLL(None).pwritev2, args=arguments).start()\n"
        f"while os.fstat(fd).st_size < {exit_size}: pass\n"
        "os._exit(0)"
    )
    assert job.process.wait(60) == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="the mount may need CAP_SYS_PTRACE to read the length of a write")
@pytest.mark.parametrize("source", ["fcntl", "RWF_APPEND"])
@pytest.mark.parametrize("offset", [0, 1 << 40])
def test_exit_during_an_append_keeps_the_synced_file(testbed, source, offset):
    base = publish_synced_file(testbed)
    log_length = len(testbed.get_log())
    length = 512 * MIB
    job = Job(testbed).run_statements(f"fd = os.open(path, os.O_WRONLY | os.O_TRUNC); data = b'n' * {length}")
    exit_during_append(job, source, offset, length, 8 * MIB)
    wait_until(lambda: len(testbed.get_log()) > log_length, "the draft or the commit of the prefix")
    assert len((testbed.remote / "model").read_bytes()) in (len(base), length)


@pytest.mark.skipif(os.geteuid() != 0, reason="the mount may need CAP_SYS_PTRACE to read the length of a write")
@pytest.mark.parametrize("source", ["fcntl", "RWF_APPEND"])
def test_exit_during_an_append_far_beyond_its_offset_keeps_the_synced_file(testbed, source):
    size, length = 1024 * MIB, 512 * MIB
    path = testbed.remote / "model"
    path.write_bytes(b"base")
    os.truncate(path, size)
    sync_path(path)
    log_length = len(testbed.get_log())
    job = Job(testbed).run_statements(f"fd = os.open(path, os.O_WRONLY); data = b'n' * {length}")
    job.run_statements("os.pwrite(fd, b'edit', 0)")
    exit_during_append(job, source, 0, length, size + 8 * MIB)
    wait_until(lambda: len(testbed.get_log()) > log_length, "the draft or the commit of the prefix")
    with path.open("rb") as file:
        assert (file.read(4), file.seek(0, os.SEEK_END)) in [(b"base", size), (b"edit", size + length)]


@pytest.mark.skipif(os.geteuid() != 0, reason="chown needs root")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the kernel must get the new attributes")
@pytest.mark.parametrize("attribute_name", ["owner", "link count"])
def test_stat_leaves_the_truncation_to_the_next_open_after_a_remote_change_of_attributes(testbed, attribute_name):
    path, remote_path = testbed.local / "model", testbed.remote / "model"
    path.write_bytes(bytes(MIB))
    path.chmod(0o644)
    observer = testbed.open_file(path, os.O_PATH)
    if attribute_name == "owner":
        os.chown(remote_path, 4711, -1)
    else:
        os.link(remote_path, testbed.remote / "link")
    remote_path.write_bytes(b"reset")
    wait_until(lambda: path.stat().st_size == len(b"reset"), "the new size")
    assert get_kernel_size(observer.descriptor) == MIB


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a race: the kernel has the old mode")
@pytest.mark.skipif(os.geteuid() != 0, reason="needs another user")
def test_open_that_the_mount_cannot_see_gets_a_permission_that_another_host_grants_beside_appends(testbed):
    testbed.publish_file(size=100)
    (testbed.remote / "model").chmod(0o600)
    prefix = make_capability_prefix("sys_ptrace")
    path = start_restricted_mount(testbed, prefix, {"mount.allow_hidden_writers": True}) / "model"
    log = testbed.open_file(path, os.O_WRONLY | os.O_APPEND)
    other_user = Job(testbed, path).run_statements("os.setgroups([]); os.setgid(65534); os.setuid(65534)")
    Job(testbed, path).run_statements("fd = os.open(path, os.O_RDONLY)").send_statements("while True: pass")
    with repeat_in_background(lambda: os.write(log.descriptor, LINE)):
        (testbed.remote / "model").chmod(0o644)
        time.sleep(1.2)  # The kernel may cache the former mode for 1 s.
        other_user.run_statements("os.close(os.open(path, os.O_RDONLY))")
