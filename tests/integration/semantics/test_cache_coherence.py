"""The file, the outer inode and the backing inode agree about size, pages and credentials."""

import contextlib
import ctypes
import errno
import os
import signal
import stat
import time
from functools import partial

import pytest

from harness.cluster import wait_until
from support.file_model import (
    HAS_BACKING_MOUNT,
    KIB,
    MIB,
    BackgroundCall,
    Mapping,
    assert_same_bytes,
    check_libc_result,
    expect_errno,
    get_errno,
    is_waiting_for_mount,
    libc,
    requires_backing_mount,
    requires_shared_mappings,
)
from support.interceptors import use_intercepted_mount
from support.jobs import WRITE_DELTA, Job, publish_synced_file
from support.live_mounts import SHORT_TIMEOUT_CONFIG, call_in_process
from support.users import FIRST_UID, UserProcess, create_owned_file, requires_root

SYS_PWRITEV2, RWF_APPEND, RWF_NOAPPEND = 328, 0x10, 0x20
ROW = b"step=1000 loss=0.25\n" * 256

fails_with_one_mount = pytest.mark.xfail(
    not HAS_BACKING_MOUNT, strict=True, reason="journal/bugs/orphan-and-mapping-hide-new-revision.md"
)


def test_stores_reach_a_range_that_both_hosts_have_written(testbed):
    offset, length = 4 * MIB, 64 * KIB
    expected = bytearray(testbed.publish_file(size=8 * MIB))
    assert (testbed.local / "model").read_bytes() == expected
    for host in (testbed.local, testbed.remote):
        file = testbed.open_file(host / "model", os.O_RDWR, expected)
        file.write_random(offset, length)
        file.close()
    file = testbed.open_file(testbed.local / "model", os.O_RDWR | os.O_DSYNC, expected)
    file.write_random(offset, length)  # This fills whole pages with no read.
    with Mapping(file.descriptor, len(expected)) as mapping:
        mapping.store_random(expected, offset, length)
        mapping.msync()
    testbed.assert_head(expected)


def write_with_flags(descriptor, data, flags):
    """Calls pwritev2(2) at offset 0."""
    vector = (ctypes.c_void_p * 2)(ctypes.cast(data, ctypes.c_void_p), len(data))
    result = libc.syscall(SYS_PWRITEV2, descriptor, vector, *map(ctypes.c_long, (1, 0, 0, flags)))
    assert check_libc_result(result) == len(data)


@pytest.mark.parametrize(
    ("open_flags", "write_flags", "expected"),
    [
        pytest.param(os.O_APPEND, 0, b"first\nsynchronous\nlast\n", id="O_APPEND"),
        pytest.param(0, RWF_APPEND, b"first\nsynchronous\nlast\n", id="RWF_APPEND"),
        pytest.param(0, 0, b"last\n\nsynchronous\n", id="positioned"),
        pytest.param(os.O_APPEND, RWF_NOAPPEND, b"last\n\nsynchronous\n", id="NOAPPEND", marks=requires_backing_mount),
    ],
)
def test_write_after_a_killed_synchronous_append_keeps_its_row(testbed, open_flags, write_flags, expected):
    (testbed.local / "model").write_bytes(b"first\n")
    appender = Job(testbed).run_statements("fd = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_DSYNC)")
    file = testbed.open_file(testbed.local / "model", os.O_WRONLY | open_flags)
    with testbed.stall_store("puts") as wait_for_stall:
        appender.send_statements(r"os.write(fd, b'synchronous\n')")
        wait_for_stall()
        appender.kill_process()
    wait_until(lambda: b"synchronous" in (testbed.remote / "model").read_bytes(), "the commit of the row")
    write_with_flags(file.descriptor, b"last\n", write_flags)
    file.fsync()
    testbed.assert_head(expected)


@pytest.mark.parametrize("is_cold", [False, True], ids=["crash", "cold_restart"])
def test_follower_gets_an_error_after_its_mount_has_ended(testbed, is_cold):
    testbed.use_private_mount()
    testbed.publish_file(size=100)
    follower = Job(testbed).run_statements("fd = os.open(path, os.O_RDONLY); os.read(fd, 100); os.read(fd, 100)")
    if not is_cold:
        testbed.cluster.kill(testbed.local.name)
    testbed.cluster.restart(testbed.local.name, is_cold=is_cold)
    follower.run_statements("for _ in range(100): os.read(fd, 100); time.sleep(0.1)", errno.ENOTCONN)


@requires_root
def test_synchronous_write_clears_a_set_id_bit_that_another_host_has_set(testbed):
    user = UserProcess(testbed, FIRST_UID)
    create_owned_file(testbed.remote / "program", b"old", 0o777, 0)
    descriptor = user.call(os.open, testbed.local / "program", os.O_WRONLY | os.O_DSYNC)
    (testbed.remote / "program").chmod(0o4755)
    user.call(os.write, descriptor, b"new")
    testbed.assert_head(b"new", "program")
    assert stat.S_IMODE((testbed.cold / "program").stat().st_mode) == 0o755


def test_explicit_mtime_outlasts_the_writeback_of_earlier_stores(testbed):
    file, _ = testbed.open_base_file(size=MIB)
    with Mapping(file.descriptor, MIB) as mapping:
        mapping.store_random(file.expected, 0, 100)
        os.utime(file.descriptor, (1000, 1000))
        mapping.msync()
    testbed.assert_head(file.expected)
    assert (testbed.cold / "model").stat().st_mtime == 1000


@pytest.mark.parametrize(
    ("bystander", "mapping_flags"),
    [
        pytest.param("O_PATH", os.O_RDONLY, id="O_PATH"),
        pytest.param("revoked", os.O_RDONLY, id="revoked"),
        pytest.param("revoked", os.O_RDWR, id="revoked_with_the_same_mode", marks=fails_with_one_mount),
    ],
)
def test_unusable_descriptor_and_private_mapping_hide_no_revision(testbed, bystander, mapping_flags):
    base = publish_synced_file(testbed)
    if bystander == "O_PATH":
        testbed.open_file(testbed.local / "model", os.O_PATH)
    else:
        job = Job(testbed).run_statements(WRITE_DELTA)
        orphan_input, orphan_output = os.pipe()
        testbed.child_stack.callback(os.close, orphan_input)
        testbed.child_stack.callback(os.close, orphan_output)  # This ends the orphan.
        job.run_statements(f"pipe = os.open('/proc/{os.getpid()}/fd/{orphan_input}', os.O_RDONLY)")
        job.run_statements("os.fork() or (os.read(pipe, 1), os._exit(0))").kill_process()
        wait_until(
            lambda: not testbed.get_log()[-1]["was_head"] or (testbed.local / "model").open("rb").close(), "a draft"
        )
    mapper = Job(testbed).run_statements(f"fd = os.open(path, {mapping_flags}); libc = ctypes.CDLL(None)")
    mapper.run_statements("libc.mmap.restype = ctypes.c_void_p; offset = ctypes.c_long(0)")
    mapper.run_statements("address = libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_PRIVATE, fd, offset); os.close(fd)")
    mapper.run_statements("result = list(ctypes.string_at(address, 8))", list(base[:8]))
    head = testbed.publish_file(size=MIB)
    assert_same_bytes((testbed.local / "model").read_bytes(), head)
    mapper.run_statements("result = list(ctypes.string_at(address, 8))", list(base[:8]))


def follow_tail(connection, path):
    descriptor = os.open(path, os.O_RDONLY)
    connection.send("ready")
    while 0 not in os.pread(descriptor, 64 * KIB, max(0, os.fstat(descriptor).st_size - 16 * KIB)):
        time.sleep(0.00001)
    connection.send("zeros")


def start_followers(testbed, path):
    followers = [testbed.start_process(follow_tail, path) for _ in range(4)]
    assert all(follower.receive_message() == "ready" for follower in followers)
    return followers


def test_followers_of_a_log_read_no_zeros_beside_truncations(testbed):
    log = testbed.open_file(testbed.local / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    followers = start_followers(testbed, log.path)
    for _ in range(400):
        for _ in range(3):
            os.write(log.descriptor, ROW)
        os.ftruncate(log.descriptor, 0)
        time.sleep(0.002)
    assert not any(follower.connection.poll() for follower in followers)


def test_read_during_the_commit_of_a_truncation_gets_no_zeros(testbed):
    """With one mount, the kernel keeps its size until that commit has ended."""
    testbed.use_private_mount({"mount.passthrough": False})
    reader, _ = testbed.open_base_file(os.O_RDONLY, size=8 * MIB)
    with testbed.stall_call("puts", os.truncate, reader.path, 100):
        read_call = BackgroundCall(reader.read, 4 * MIB, 100)
        wait_until(lambda: read_call.done() or is_waiting_for_mount(read_call._thread.native_id), "the read")
    assert read_call.result() == b""


def append_and_die(path):
    if (pid := os.fork()) == 0:
        os.write(os.open(path, os.O_WRONLY | os.O_APPEND), ROW * 3)
        os.kill(os.getpid(), signal.SIGKILL)
    os.waitpid(pid, 0)


def test_followers_read_no_zeros_beside_discards(testbed):
    testbed.cluster.run("policy", "set", testbed.local.directory, "commit=fsync")
    log = testbed.open_file(testbed.local / "log", os.O_WRONLY | os.O_CREAT)
    log.write(0, ROW)
    log.fsync()
    log.close()
    followers = start_followers(testbed, log.path)
    for _ in range(100):
        call_in_process(append_and_die, log.path)
        wait_until(lambda: log.path.stat().st_size == len(ROW), "the discard", interval=0.01)
    assert not any(follower.connection.poll() for follower in followers)


def test_restore_replaces_the_pages_of_an_msync_that_failed_but_applied(testbed):
    testbed.cluster.run("policy", "set", testbed.local.directory, "commit=fsync")
    interceptor = use_intercepted_mount(testbed, SHORT_TIMEOUT_CONFIG)
    writer = testbed.open_file(testbed.remote / "model", os.O_WRONLY | os.O_CREAT)
    base = writer.write_random(0, 8 * MIB)
    writer.fsync()
    writer.close()
    base_sequence = testbed.get_log()[-1]["sequence"]
    file = testbed.open_file(testbed.local / "model", os.O_RDWR, base)
    with Mapping(file.descriptor, len(base)) as mapping:
        assert mapping.load() == base
        mapping.store_random(file.expected, 0, MIB)
        with interceptor.hold_commits(is_applied=True), expect_errno(errno.EIO):
            mapping.msync()
    get_errno(file.close)
    testbed.assert_head(file.expected)
    testbed.cluster.run("restore", testbed.remote / "model", base_sequence)
    assert_same_bytes(file.path.read_bytes(), base)


@requires_shared_mappings
def test_sendfile_finishes_beside_steady_stores(testbed):
    file, _ = testbed.open_base_file(size=MIB)
    for _ in range(2):
        job = Job(testbed).run_statements("import random; mapping = mmap.mmap(os.open(path, os.O_RDWR), 0)")
        job.send_statements(f"while True: mapping[random.randrange({MIB})] = 1; time.sleep(0.0001)")
    with open(os.devnull, "wb") as sink:
        for _ in range(100):
            assert BackgroundCall(os.sendfile, sink.fileno(), file.descriptor, 0, MIB).result() > 0


def test_rewrite_replaces_the_page_of_a_reader_that_the_truncation_overtook(testbed):
    """On Linux 6.12, a reader that wakes after the truncation of its page reads that page again."""
    path, contents = testbed.local / "model", b'{"step": 2000}\n'
    testbed.publish_file(size=10000)
    pin_to_cpu = f"os.sched_setaffinity(0, [{max(os.sched_getaffinity(0))}])"
    readers = [Job(testbed).run_statements(f"fd = os.open(path, os.O_RDONLY); {pin_to_cpu}") for _ in range(3)]
    competitor = Job(testbed).run_statements(pin_to_cpu)
    with testbed.stall_store("gets"):
        for reader in readers:
            reader.send_statements("os.read(fd, 4096); os._exit(0)")
            wait_until(partial(is_waiting_for_mount, reader.process.pid), "the page read")
            os.sched_setscheduler(reader.process.pid, os.SCHED_IDLE, os.sched_param(0))
        competitor.send_statements("while True: pass")
        open_call = BackgroundCall(testbed.open_file, path, os.O_WRONLY | os.O_TRUNC).wait_until_blocked()
    writer = open_call.result()
    competitor.kill_process()
    for reader in readers:
        with contextlib.suppress(PermissionError):
            os.sched_setscheduler(reader.process.pid, os.SCHED_OTHER, os.sched_param(0))
        assert reader.process.wait(60) == 0
    writer.write(0, contents)
    writer.close()
    assert path.read_bytes() == contents
