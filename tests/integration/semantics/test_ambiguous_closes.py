"""Programs whose closes look like those of others that need the opposite result. Only a policy tells them apart."""

import os
import subprocess

import pytest

from harness.cluster import wait_until
from support.file_model import MAPPING_OPEN_FLAGS, check_libc_result, libc
from support.jobs import WRITE_DELTA, Job, publish_synced_file


def list_policies(exact_policy, reason):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return [pytest.param("commit=close", marks=mark), exact_policy]


@pytest.mark.parametrize("policy", list_policies("commit=fsync", "journal/bugs/numpy-tofile-publishes-half-edit.md"))
def test_killed_job_that_closed_duplicates_keeps_a_synced_head(testbed, policy):
    """`ndarray.tofile` makes these calls for each array."""
    testbed.cluster.run("policy", "set", testbed.remote / "", policy)
    base = publish_synced_file(testbed)
    Job(testbed).run_statements(f"{WRITE_DELTA}; os.close(os.dup(fd))").kill_process()
    testbed.assert_head(base)


@pytest.mark.parametrize("policy", list_policies("commit=always", "journal/bugs/killed-helper-cancels-truncation.md"))
def test_script_that_kills_its_helper_empties_its_output_file(testbed, policy):
    testbed.cluster.run("policy", "set", testbed.remote / "", policy)
    publish_synced_file(testbed)
    revision_count = len(testbed.get_log())
    script = "sh -c 'kill -KILL $$'; exit 0"
    subprocess.run(["bash", "-c", 'bash -c "$0" > "$1"; exit $?', script, testbed.local / "model"], check=True)
    wait_until(lambda: len(testbed.get_log()) > revision_count, "a commit or a draft")
    testbed.assert_head(b"")


@pytest.mark.parametrize("policy", list_policies("commit=fsync", "journal/unfixable-losses.md"))
def test_killed_worker_keeps_a_synced_head_whose_pages_its_parent_read(testbed, policy):
    testbed.cluster.run("policy", "set", testbed.remote / "", policy)
    base = publish_synced_file(testbed)
    Job(testbed).run_statements(
        f"import contextlib, mmap; fd = os.open(path, {MAPPING_OPEN_FLAGS}); mapping = mmap.mmap(fd, 0); mapping[:]\n"
        "if os.fork() == 0: mapping[:6] = b'worker'; os.kill(os.getpid(), 9)\n"
        "os.wait()\n"
        "with contextlib.suppress(OSError): os.close(fd)"
    )
    testbed.assert_head(base)


@pytest.mark.parametrize("link_count", [1, 7, 8])
def test_removed_hard_link_leaves_no_policy(testbed, link_count):
    path, directory = testbed.local / "model", testbed.local / "checkpoints"
    path.write_bytes(b"old")
    directory.mkdir()
    testbed.cluster.run("policy", "set", directory, "commit=fsync")
    for index in range(link_count):
        (directory / str(index)).hardlink_to(path)
    for link in directory.iterdir():
        link.unlink()
    path.write_bytes(b"new")
    testbed.assert_head(b"new")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/syncfs-commits-nothing.md")
def test_syncfs_commits_open_files(testbed):
    publish_synced_file(testbed)
    file = testbed.open_file(testbed.local / "model", os.O_WRONLY | os.O_TRUNC)
    os.write(file.descriptor, b"new")
    check_libc_result(libc.syncfs(file.descriptor))
    testbed.assert_head(b"new")
