"""A store that is slow, partly dead or refuses requests fails a call only as docs/semantics.md says."""

import contextlib
import errno
import math
import mmap
import os
import signal
import subprocess
import sys
import time

import pytest

from harness.cluster import wait_until
from harness.s3_proxy import format_error_document
from support.file_model import KIB, MIB, BackgroundCall, Mapping, copy_range, generate_bytes, get_errno
from support.jobs import sync_path


@pytest.mark.parametrize(
    ("delay_seconds", "buffer_offset"),
    [(0.5, 0), (25, 0), (0.5, 48)],
    ids=["first attempt", "second attempt", "unaligned"],
)
def test_read_of_a_collected_chunk_is_resolved_again_beside_a_dead_node(testbed, delay_seconds, buffer_offset):
    """The read queues behind others. Commits release its chunk, which is collected before the get is sent."""
    other_read_count = 40
    testbed.use_private_mount({"mount.staging_memory_size": 0})  # Otherwise the mount keeps its uploads in memory.
    file, _ = testbed.open_base_file(size=MIB)
    other_file, _ = testbed.open_base_file(name="other", size=4 * MIB * other_read_count)
    for descriptor in (file.descriptor, other_file.descriptor):
        os.lseek(descriptor, 0, os.SEEK_HOLE)  # Loads the tree.
    testbed.kill_nodes("store-2")
    testbed.cluster.run_cluster_command("fault", "--stall-gets")
    reads = [BackgroundCall(other_file.read, index * 4 * MIB, MIB) for index in range(other_read_count)]
    for read in reads:
        read.wait_until_blocked()
    time.sleep(0.5)
    # The kernel splits a call with an unaligned buffer in two, and a concurrent call may run between those requests.
    buffer, write_buffer = (memoryview(mmap.mmap(-1, MIB + buffer_offset))[buffer_offset:] for _ in range(2))
    read = BackgroundCall(os.preadv, file.descriptor, [buffer], 0).wait_until_blocked()
    time.sleep(delay_seconds)
    versions = [bytes(file.expected)]
    for _ in range(9):
        write_buffer[:] = os.urandom(MIB)
        file.write(0, write_buffer)
        versions.append(bytes(file.expected))
        file.fsync()
    testbed.cluster.send_signal(testbed.local.name, signal.SIGSTOP)
    testbed.set_faults()
    collection = BackgroundCall(lambda: testbed.cluster.run_with_config("gc", check=False, timeout=15))
    collection.exception(60)  # It waits for the dead node, after the others have deleted the chunk.
    testbed.cluster.send_signal(testbed.local.name, signal.SIGCONT)
    wait_until(read.done, "the read to end long before mount.io_timeout", timeout=100)
    assert read.result() == MIB
    for request in (slice(0, MIB - buffer_offset), slice(MIB - buffer_offset, MIB)):
        assert bytes(buffer[request]) in [version[request] for version in versions]


def test_sequential_reader_of_a_throttled_store_gets_no_error(start_cluster):
    cluster = start_cluster(meta=1, maintenance=0, config={"mount.io_timeout": "30s", "cache.use_peers": False})
    (cluster.mounts[1] / "model").write_bytes(generate_bytes(128 * MIB))
    cluster.set_faults(bandwidth_mibps=0.25)
    with (cluster.mounts[0] / "model").open("r+b", buffering=0) as file:
        for index in range(12):
            assert get_errno(file.read, MIB) == 0, f"the read at {index} MiB"


def test_flush_that_composes_for_longer_than_the_timeout_succeeds(start_cluster):
    stride, extent_count, copy_count = 4 * KIB, 16384, 256
    cluster = start_cluster(meta=1, maintenance=0, config={"store_node.io_thread_count": 2})
    with (cluster.mounts[1] / "seed").open("w+b", buffering=0) as seed:
        for index in range(extent_count):
            os.pwrite(seed.fileno(), generate_bytes(8), index * stride)
        seed.truncate(extent_count * stride)
        os.fsync(seed.fileno())
        with (cluster.mounts[1] / "model").open("wb") as target:
            for index in range(copy_count):
                copy_range(seed.fileno(), target.fileno(), extent_count * stride, 0, index * extent_count * stride)
    mountpoint = cluster.add_mount({"mount.io_timeout": "5s"})
    cluster.set_faults(bandwidth_mibps=2, latency_ms=20)
    descriptor = os.open(mountpoint / "model", os.O_RDWR)
    for index in range(0, extent_count * copy_count, 1024):
        os.pwrite(descriptor, b"new", index * stride + 100)
    assert get_errno(os.close, descriptor) == 0


@pytest.mark.parametrize(
    "is_brief",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="a close waits for mount.io_timeout"))],
)
def test_close_outlasts_only_a_brief_denial(start_s3_cluster, proxy, is_brief):
    """For 8 s, both cases look the same to the mount."""
    cluster = start_s3_cluster()
    (cluster.mounts[0] / "file").touch()  # The creation would wait for the bucket too.
    proxy.intercept = lambda request: (403, format_error_document("AccessDenied"))
    save = BackgroundCall(subprocess.run, ["cp", __file__, cluster.mounts[0] / "file"])
    try:
        wait_until(lambda: any("/chunks/" in request.target for request in proxy.requests), "the upload")
        time.sleep(8)
        assert is_brief or save.done()
    finally:
        proxy.intercept = lambda request: None
        result = save.result()
    assert (result.returncode == 0) == is_brief


def deny_tree_puts(proxy, count):
    """Denies the next `count` puts of chunks under 50 KiB, and returns a list that records them."""
    denied_requests = []

    def deny_request(request):
        is_tree = request.method == "PUT" and "/chunks/" in request.target and len(request.body) < 50 * KIB
        if is_tree and len(denied_requests) < count:
            denied_requests.append(request)
            return 403, format_error_document("AccessDenied")

    proxy.intercept = deny_request
    return denied_requests


@pytest.mark.parametrize("is_brief", [True, False])
def test_close_repeats_the_denied_put_of_a_tree_until_the_timeout(start_s3_cluster, proxy, is_brief):
    cluster = start_s3_cluster({} if is_brief else {"mount.io_timeout": "5s"})
    contents = generate_bytes(100 * KIB)
    denied_requests = deny_tree_puts(proxy, 5 if is_brief else math.inf)
    descriptor = os.open(cluster.mounts[0] / "file", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, contents)
    try:
        assert get_errno(os.close, descriptor) == (0 if is_brief else errno.EIO)
    finally:
        proxy.intercept = lambda request: None
    assert len(denied_requests) > 1
    assert (cluster.mounts[1] / "file").read_bytes() == (contents if is_brief else b"")


def test_later_writes_do_not_prolong_a_close_whose_tree_is_denied(start_s3_cluster, proxy):
    cluster = start_s3_cluster({"mount.io_timeout": "5s"})
    path = cluster.mounts[0] / "file"
    program = (
        "import os, sys; fd = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)\n"
        "for _ in sys.stdin: os.write(fd, os.urandom(100000))"
    )
    deny_tree_puts(proxy, math.inf)
    with subprocess.Popen([sys.executable, "-c", program, path], stdin=subprocess.PIPE, bufsize=0) as writer:
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, generate_bytes(100 * KIB))
        call = BackgroundCall(get_errno, os.close, descriptor)

        def write_unless_closed():
            with contextlib.suppress(BrokenPipeError):
                writer.stdin.write(b"\n")
            return call.done()

        try:
            wait_until(write_unless_closed, "the close to fail", timeout=60, interval=1)
        finally:
            proxy.intercept = lambda request: None
    assert call.result() == errno.EIO


def test_draft_outlasts_a_brief_denial_of_its_tree(start_s3_cluster, proxy):
    cluster = start_s3_cluster()
    cluster.run("policy", "set", cluster.mounts[0], "commit=fsync")
    denied_requests = deny_tree_puts(proxy, 5)
    (cluster.mounts[0] / "file").write_bytes(generate_bytes(100 * KIB))
    wait_until(
        lambda: any(entry["size"] == 100 * KIB for entry in cluster.get_log(cluster.mounts[1] / "file")), "the draft"
    )
    assert len(denied_requests) == 5


def test_handover_succeeds_while_a_background_fold_is_denied(start_s3_cluster, proxy):
    cluster = start_s3_cluster(
        {"mount.compression": False, "mount.write_memory_size": "1MiB", "mount.handover_timeout": "20s"}
    )
    contents = generate_bytes(5500 * KIB)  # Enough ranges to start a fold, and too few to block a write.
    marker = b"only file data has this."
    denied_requests = []

    def deny_tree(request):
        if request.method == "PUT" and "/chunks/" in request.target and marker not in request.body:
            denied_requests.append(request)
            return 403, format_error_document("AccessDenied")

    proxy.intercept = deny_tree
    expected = bytearray(len(contents))
    with (cluster.mounts[0] / "file").open("wb", buffering=0) as file:
        try:
            file.truncate(len(contents))
            for offset in range(0, len(contents), KIB):
                expected[offset : offset + 100] = piece = marker + contents[offset : offset + 76]
                os.pwrite(file.fileno(), piece, offset)
            wait_until(lambda: denied_requests, "the fold")
            cluster.restart("mount-0")
        finally:
            proxy.intercept = lambda request: None
    assert (cluster.mounts[1] / "file").read_bytes() == expected


def test_access_denied_fails_fsync_long_before_the_timeout(start_s3_cluster, proxy):
    cluster = start_s3_cluster()
    with (cluster.mounts[0] / "file").open("wb", buffering=0) as file:
        proxy.intercept = lambda request: (403, format_error_document("AccessDenied"))
        file.write(generate_bytes(100 * KIB))
        call = BackgroundCall(get_errno, os.fsync, file.fileno())
        try:
            wait_until(call.done, "the fsync to fail", timeout=15)
        finally:
            proxy.intercept = lambda request: None
        assert call.result() == errno.EIO


@pytest.mark.parametrize("call_name", ["fsync", "rename"])
def test_denied_draft_fails_its_publication_long_before_the_timeout(start_s3_cluster, proxy, call_name):
    cluster = start_s3_cluster()
    cluster.run("policy", "set", cluster.mounts[0], "commit=fsync")
    path = cluster.mounts[0] / "file"
    with path.open("w+b") as file:
        file.truncate(100 * KIB)
        mapping = Mapping(file.fileno(), 100 * KIB)
    proxy.intercept = lambda request: (403, format_error_document("AccessDenied"))
    with mapping:
        mapping.store(0, generate_bytes(100 * KIB))
    wait_until(lambda: path.stat().st_size == 0, "the discard")
    arguments = (sync_path, path) if call_name == "fsync" else (os.rename, path, path.with_name("moved"))
    call = BackgroundCall(get_errno, *arguments)
    try:
        wait_until(call.done, "the call to fail", timeout=15)
    finally:
        proxy.intercept = lambda request: None
    assert call.result() == errno.EIO
    sync_path(path)
    assert (cluster.mounts[1] / "file").stat().st_size == 100 * KIB


def test_fsync_behind_overwritten_chunks_does_not_time_out(testbed):
    testbed.use_private_mount({"mount.upload_concurrency": 1, "mount.io_timeout": "5s", "mount.chunk_size": "256KiB"})
    other, model = (testbed.open_file(testbed.local / name, os.O_WRONLY | os.O_CREAT) for name in ("other", "model"))
    with testbed.inject_faults(latency_ms=150):
        for file in (other, model, model):
            file.write_random(0, 17 * MIB)
        model.fsync()
    testbed.assert_head(model.expected)


@pytest.mark.xfail(raises=AssertionError, reason="a race: the read can queue behind the cancelled read-ahead")
def test_read_of_10_seconds_gets_no_error_behind_an_abandoned_prefetch(start_cluster):
    cluster = start_cluster(meta=1, maintenance=0, config={"mount.io_timeout": "30s", "cache.use_peers": False})
    (cluster.mounts[1] / "model").write_bytes(generate_bytes(16 * MIB))
    cluster.set_faults(bandwidth_mibps=0.1)
    with (cluster.mounts[0] / "model").open("r+b", buffering=0) as file:
        assert [get_errno(file.read, MIB) for _ in range(2)] == [0, 0]
