"""A thread that resolves many paths reads each in one etcd request, and still never gets a stale name or revision."""

import contextlib
import errno
import math
import os
import statistics
import subprocess
import time
from functools import partial
from itertools import pairwise

import pytest

from harness.cluster import parse_metric, wait_until
from harness.processes import fetch_text
from support.file_model import expect_errno

DATASET_DIRECTORY = "a/b/c/d"
FILE_COUNT = 30
PERIODIC_REQUEST_SECONDS = {"heartbeat": 5, "filesystem binding": 5, "trackers": 3, "placement": 60, "pins": 60}


@pytest.fixture
def directories(cluster, request):
    """The same directory on two mounts, after this thread has read a dataset in it through the first."""
    local, remote = (mountpoint / request.node.name for mountpoint in cluster.mounts[:2])
    (remote / DATASET_DIRECTORY).mkdir(parents=True)
    for index in range(FILE_COUNT):
        (remote / DATASET_DIRECTORY / str(index)).write_bytes(b"old")
    read_dataset(local)
    if not cluster.get_stats(cluster.mounts[0]).get("prefetched_lookups"):
        pytest.skip("the mount may not use the kernel's sys_exit tracepoint")
    return local, remote


def read_dataset(directory):
    for index in range(FILE_COUNT):
        assert (directory / DATASET_DIRECTORY / str(index)).read_bytes() == b"old"


@contextlib.contextmanager
def open_descriptor(path, flags, dir_fd=None):
    descriptor = os.open(path, flags, dir_fd=dir_fd)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def use_bind_mount(source, target):
    subprocess.run(["mount", "--bind", source, target], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", target], check=True)


def replace_directory(directory, name):
    (directory / name).rename(directory / "previous")
    (directory / DATASET_DIRECTORY).mkdir(parents=True)
    (directory / DATASET_DIRECTORY / "0").write_bytes(b"new")


def test_reading_an_unchanged_file_at_depth_5_needs_at_most_two_etcd_requests(cluster, directories):
    """One for the open, and at most one for the close. The mount's periodic requests count too."""
    paths = [directories[0] / DATASET_DIRECTORY / str(index) for index in range(FILE_COUNT)]
    # The mount prefetches only for a thread that opens files often, so a count must not wait for a subprocess.
    metrics_url = f"http://{cluster.get_node('mount-0')['metrics_address']}/metrics"

    def count_requests():
        return parse_metric(fetch_text(metrics_url), "etcd_transaction_seconds_count")

    def is_read_with_one_request(path):
        initial_count = count_requests()
        with path.open("rb") as file:
            assert file.read() == b"old"
            return count_requests() - initial_count == 1

    for path in paths:
        wait_until(partial(is_read_with_one_request, path), f"a read of {path} with one request")
    start_time = time.monotonic()
    totals = [count_requests()]
    for path in paths:
        assert path.read_bytes() == b"old"
        totals.append(count_requests())
    assert statistics.median(later - earlier for earlier, later in pairwise(totals)) <= 2, totals
    seconds = time.monotonic() - start_time
    periodic_count = sum(math.ceil(seconds / interval) for interval in PERIODIC_REQUEST_SECONDS.values())
    assert totals[-1] - totals[0] <= 2 * FILE_COUNT + periodic_count, totals


@pytest.mark.parametrize("name", ["a/b", DATASET_DIRECTORY], ids=["middle", "last"])
def test_prefetching_open_follows_a_remote_commit_and_a_replaced_directory(directories, name):
    local, remote = directories
    (remote / DATASET_DIRECTORY / "0").write_bytes(b"committed")
    assert (local / DATASET_DIRECTORY / "0").read_bytes() == b"committed"
    replace_directory(remote, name)
    assert (local / DATASET_DIRECTORY / "0").read_bytes() == b"new"
    with expect_errno(errno.ENOENT):
        (local / DATASET_DIRECTORY / "1").read_bytes()


def test_names_read_for_a_walk_that_left_the_mount_do_not_answer_the_next_call(directories, tmp_path):
    local, remote = directories
    with open_descriptor(local / "a", os.O_PATH) as covered, use_bind_mount(tmp_path, local / "a"):
        with expect_errno(errno.ENOENT):
            (local / DATASET_DIRECTORY / "0").read_bytes()
        replace_directory(remote, "a/b")
        with open_descriptor("b/c/d/0", os.O_RDONLY, dir_fd=covered) as descriptor:
            assert os.read(descriptor, 10) == b"new"


def test_prefetching_rename_follows_a_replaced_directory(directories):
    local, remote = directories
    (local / DATASET_DIRECTORY / "1").rename(local / DATASET_DIRECTORY / "renamed")
    replace_directory(remote, "a/b")
    (local / DATASET_DIRECTORY / "0").rename(local / DATASET_DIRECTORY / "renamed")
    assert os.listdir(remote / DATASET_DIRECTORY) == ["renamed"]
    assert (remote / DATASET_DIRECTORY / "renamed").read_bytes() == b"new"
    assert len(os.listdir(remote / "previous/c/d")) == FILE_COUNT


def count_perf_events(pid):
    count = 0
    for descriptor in os.listdir(f"/proc/{pid}/fd"):
        with contextlib.suppress(FileNotFoundError):
            count += os.readlink(f"/proc/{pid}/fd/{descriptor}") == "anon_inode:[perf_event]"
    return count


@pytest.mark.parametrize(
    ("is_enabled", "path", "expected_count"),
    [(True, "a/file", 1), (True, "file", 0), (False, "a/file", 0)],
    ids=["deep", "shallow", "disabled"],
)
def test_tracepoint_is_used_only_if_enabled_and_useful(cluster, directories, is_enabled, path, expected_count):
    (directories[1] / path).touch()
    node = cluster.add_node("mount", {"mount.path_prefetch": is_enabled})
    initial_count = count_perf_events(node["pid"])
    with open_descriptor(f"{node['mountpoint']}/{directories[1].name}", os.O_PATH) as directory:
        for _ in range(2 * 64):  # A period may end in between.
            os.chmod(path, 0o600, dir_fd=directory)
    assert count_perf_events(node["pid"]) - initial_count == expected_count
    cluster.run_cluster_command("remove", node["name"])
