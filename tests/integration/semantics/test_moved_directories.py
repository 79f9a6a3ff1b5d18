"""A directory that this host knows, after another host has moved it to another parent."""

import errno
import itertools
import os
import time

import pytest

from support.file_model import ATTRIBUTE_CACHE_SECONDS, BackgroundCall, repeat_in_background

LOOKUP_TIMEOUT_SECONDS = 3


@pytest.fixture
def job_directories(testbed):
    for name in ("running/job/logs", "failed", "done"):
        (testbed.remote / name).mkdir(parents=True)


def open_directory(testbed, name):
    descriptor = os.open(testbed.local / name, os.O_RDONLY)
    testbed.child_stack.callback(os.close, descriptor)
    return descriptor


def move_job(host, source, target):
    (host / source / "job").rename(host / target / "job")


def create_status_file(descriptor, prefix="../"):
    os.close(os.open(prefix + "status", os.O_WRONLY | os.O_CREAT, dir_fd=descriptor))


def list_status_directories(testbed):
    return sorted(path.parent.name for path in testbed.remote.directory.glob("*/status"))


def rename_between_directories(testbed):
    """Returns a context in which the kernel's mount-wide rename lock is held most of the time."""
    paths = [testbed.local / "running/other", testbed.local / "done/other"]
    paths[0].touch()

    def rename_file():
        os.rename(*paths)
        paths.reverse()

    return repeat_in_background(rename_file)


@pytest.mark.parametrize(("name", "prefix"), [("running/job", "../"), ("running/job/logs", "../../")])
def test_parent_path_follows_a_remote_move(testbed, job_directories, name, prefix):
    descriptor = open_directory(testbed, name)
    for source, target, expected in (("running", "failed", ["failed"]), ("failed", "done", ["done", "failed"])):
        move_job(testbed.remote, source, target)
        time.sleep(ATTRIBUTE_CACHE_SECONDS + 0.1)
        create_status_file(descriptor, prefix)
        assert list_status_directories(testbed) == expected
        assert os.readlink(f"/proc/self/fd/{descriptor}") == str(testbed.local / name.replace("running", target))


def test_parent_path_follows_a_remote_move_beside_local_renames(testbed, job_directories):
    descriptor = open_directory(testbed, "running/job")
    with rename_between_directories(testbed):
        move_job(testbed.remote, "running", "failed")
        time.sleep(ATTRIBUTE_CACHE_SECONDS + 0.1)
        create_status_file(descriptor)
    assert list_status_directories(testbed) == ["failed"]


def test_directory_that_left_a_subdirectory_mount_stays_usable(testbed, job_directories):
    host = testbed.add_host({"mount.subdirectory": f"/{testbed.remote.directory.name}/running"})
    descriptor = os.open(host.mountpoint / "job", os.O_RDONLY)
    testbed.child_stack.callback(os.close, descriptor)
    move_job(testbed.remote, "running", "failed")
    time.sleep(ATTRIBUTE_CACHE_SECONDS + 0.1)
    create_status_file(descriptor, "logs/")
    assert os.listdir(testbed.remote / "failed/job/logs") == ["status"]


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the kernel asks nothing while it has the attributes")
def test_parent_path_follows_a_remote_move_at_once(testbed, job_directories):
    descriptor = open_directory(testbed, "running/job")
    move_job(testbed.remote, "running", "failed")
    create_status_file(descriptor)
    assert list_status_directories(testbed) == ["failed"]


def test_directory_can_be_renamed_after_a_remote_move(testbed, job_directories):
    descriptor = open_directory(testbed, "running/job")
    move_job(testbed.remote, "running", "failed")
    move_job(testbed.local, "failed", "done")
    assert os.listdir(testbed.remote / "done") == ["job"]
    time.sleep(ATTRIBUTE_CACHE_SECONDS + 0.1)
    create_status_file(descriptor)
    assert list_status_directories(testbed) == ["done"]


def test_open_below_a_moved_directory_succeeds_beside_local_renames(testbed, job_directories):
    error_names = []
    with rename_between_directories(testbed):
        for source, target in [("running", "failed"), ("failed", "running")] * 10:
            move_job(testbed.remote, source, target)
            try:
                os.listdir(testbed.local / target / "job/logs")
            except OSError as error:
                error_names.append(errno.errorcode[error.errno])
    assert error_names == []


def test_parent_path_follows_a_move_back(testbed, job_directories):
    descriptor = open_directory(testbed, "running/job")
    move_job(testbed.remote, "running", "failed")
    assert os.listdir(testbed.local / "failed") == ["job"]
    move_job(testbed.remote, "failed", "running")
    time.sleep(ATTRIBUTE_CACHE_SECONDS + 0.1)
    create_status_file(descriptor)
    assert list_status_directories(testbed) == ["running"]


def test_renames_after_a_remote_move_keep_the_path_of_an_open_directory(testbed, job_directories):
    descriptor = open_directory(testbed, "running/job")
    move_job(testbed.remote, "running", "failed")
    for source, target in itertools.pairwise(["failed/job", "failed/job.1", "failed/job.2", "running/job"]):
        (testbed.local / source).rename(testbed.local / target)
        assert os.readlink(f"/proc/self/fd/{descriptor}") == str(testbed.local / target)


def test_slow_rename_fails_no_call_in_a_moved_directory(testbed, job_directories):
    descriptor = open_directory(testbed, "running/job")
    for name in ("source", "target"):
        (testbed.local / name).mkdir()
    (testbed.local / "target/model").touch()
    file = testbed.open_file(testbed.local / "source/model", os.O_RDWR | os.O_CREAT)
    with testbed.stall_store("puts"):
        file.write_random()
        rename_call = BackgroundCall(os.rename, file.path, testbed.local / "target/model").wait_until_blocked()
        move_job(testbed.remote, "running", "failed")
        time.sleep(ATTRIBUTE_CACHE_SECONDS + 0.1)
        os.fstat(descriptor)
        create_status_file(descriptor, "")
        parent_call = BackgroundCall(create_status_file, descriptor)
        time.sleep(LOOKUP_TIMEOUT_SECONDS)
    rename_call.result()
    parent_call.result()
    assert list_status_directories(testbed) == ["failed"]


@pytest.mark.xfail(strict=True, raises=OSError, reason="the kernel cannot move its entry under the rename's own lock")
def test_directory_can_be_renamed_through_descriptors_after_a_remote_move(testbed, job_directories):
    open_directory(testbed, "running/job")
    source, target = (open_directory(testbed, name) for name in ("failed", "done"))
    move_job(testbed.remote, "running", "failed")
    os.rename("job", "job", src_dir_fd=source, dst_dir_fd=target)
