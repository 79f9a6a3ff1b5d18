"""An open that overtakes the end of a killed writer does not join its changes."""

import errno
import os

import pytest

from support.file_model import MAPPING_OPEN_FLAGS, MIB, BackgroundCall, assert_same_bytes, expect_errno
from support.jobs import WRITE_DELTA, Job, apply_delta, assert_unpublished, publish_synced_file

STORE_DELTA = f"mapping = mmap.mmap(os.open(path, {MAPPING_OPEN_FLAGS}), 0); mapping[:{MIB}] = b'x' * {MIB}"


def kill_slow_writer(testbed, edit, wait_for_stall):
    """The exit closes the log first, which takes a second while the store stalls."""
    job = Job(testbed).run_statements(f"log = open(path + '.log', 'ab', 0); log.write(b'row'); {edit}")
    wait_for_stall()
    job.process.kill()


@pytest.mark.parametrize("edit", [WRITE_DELTA, STORE_DELTA], ids=["write", "store"])
def test_open_during_the_exit_of_a_killed_writer_does_not_see_its_edit(testbed, edit):
    base = publish_synced_file(testbed)
    with testbed.stall_store("puts") as wait_for_stall:
        kill_slow_writer(testbed, edit, wait_for_stall)
        file = testbed.open_file(testbed.local / "model", expected=base)
        file.assert_contents()
    testbed.assert_draft(base, apply_delta(base))


def test_open_during_the_exit_of_a_killed_child_does_not_see_its_stores(testbed):
    base = publish_synced_file(testbed)
    with testbed.stall_store("puts") as wait_for_stall:
        Job(testbed).run_statements(
            f"log = open(path + '.log', 'ab', 0); fd = os.open(path, {MAPPING_OPEN_FLAGS})\n"
            "reader, writer = os.pipe()\n"
            "if (child_id := os.fork()) == 0:\n"
            f"    log.write(b'row'); mapping = mmap.mmap(fd, 0); mapping[:{MIB}] = b'x' * {MIB}\n"
            "    os.write(writer, b'1'); signal.pause()\n"
            "os.read(reader, 1); os.kill(child_id, signal.SIGKILL)"
        )
        testbed.open_file(testbed.local / "model", expected=base).assert_contents()
        wait_for_stall()
    testbed.assert_draft(base, apply_delta(base))


def test_rename_during_the_exit_of_a_killed_writer_does_not_publish_its_edit(testbed):
    base = publish_synced_file(testbed)
    final = testbed.publish_file("final", 10)
    with testbed.stall_store("puts") as wait_for_stall:
        kill_slow_writer(testbed, WRITE_DELTA, wait_for_stall)
        rename_call = BackgroundCall(os.replace, testbed.local / "model", testbed.local / "final").wait_until_blocked()
    with expect_errno(errno.EIO):
        rename_call.result()
    testbed.assert_head(final, "final")
    testbed.assert_head(base)


def test_rename_of_a_directory_during_the_exit_of_a_killed_writer_fails(testbed):
    publish_synced_file(testbed)
    (testbed.local / "run").mkdir()
    (testbed.local / "run/shard").hardlink_to(testbed.local / "model")
    with testbed.stall_store("puts") as wait_for_stall:
        kill_slow_writer(testbed, WRITE_DELTA, wait_for_stall)
        with expect_errno(errno.EIO):
            (testbed.local / "run").rename(testbed.local / "step")


def test_open_during_the_commit_of_a_killed_writer_gets_the_head(testbed):
    testbed.publish_file(size=10)
    job = Job(testbed).run_statements("file = open(path, 'ab', 0)")
    contents = testbed.publish_file(size=20)
    with testbed.stall_store("puts"):
        job.run_statements("file.write(b'killed')").kill_process()
        read_call = BackgroundCall((testbed.local / "model").read_bytes).wait_until_blocked()
    assert_same_bytes(read_call.result(), contents)


def test_killed_edit_is_not_committed_after_fcntl_has_cleared_o_append(testbed):
    base = publish_synced_file(testbed)
    job = Job(testbed).run_statements("fd = os.open(path, os.O_RDWR | os.O_APPEND); fcntl.fcntl(fd, fcntl.F_SETFL, 0)")
    job.run_statements(f"os.pwrite(fd, b'x' * {MIB}, 0)").kill_process()
    assert_unpublished(testbed, base, apply_delta(base))


def test_killed_edit_is_not_committed_after_fcntl_has_set_o_append(testbed):
    base = publish_synced_file(testbed)
    job = Job(testbed).run_statements(f"{WRITE_DELTA}; fcntl.fcntl(fd, fcntl.F_SETFL, os.O_APPEND)")
    job.run_statements("os.write(fd, b'trailer')").kill_process()
    assert_unpublished(testbed, base, apply_delta(base) + b"trailer")
