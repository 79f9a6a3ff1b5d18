"""First saves and opens of revisions, across a recovery from the metadata log."""

import errno
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.backups import restore_metadata
from support.edits import list_written_keys, write_at
from support.file_model import TIMEOUT_SECONDS, get_errno
from support.interceptors import use_intercepted_mount
from support.live_mounts import Testbed


@pytest.fixture
def private_testbed(start_cluster):
    testbed = Testbed(start_cluster(meta=1))
    with testbed.exit_stack:
        yield testbed


def recover_metadata(testbed):
    restore_metadata(testbed.cluster, "--from-store", "--overwrite")


def publish_first_save(testbed, contents):
    testbed.cluster.run("policy", "set", testbed.local.directory, "commit=fsync")
    (testbed.local / "model").write_bytes(contents)
    if (testbed.remote / "model").read_bytes() != contents:
        raise RuntimeError("the first save was not published")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a recovery changes the sequence of the unconfirmed head")
def test_first_save_that_lacks_a_closed_edit_gives_eio_after_a_recovery(private_testbed):
    publish_first_save(private_testbed, b"header" + bytes(7))
    write_at(private_testbed.local / "model", 6, b"weights")
    recover_metadata(private_testbed)
    assert get_errno((private_testbed.cold / "model").read_bytes) == errno.EIO


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a recovery changes the sequence of the unconfirmed head")
def test_repeated_first_save_is_published_after_a_recovery(private_testbed):
    publish_first_save(private_testbed, b"step 1")
    recover_metadata(private_testbed)
    (private_testbed.add_host() / "model").write_bytes(b"step 2")
    assert (private_testbed.cold / "model").read_bytes() == b"step 2"


@pytest.mark.xfail(strict=True, raises=OSError, reason="pin_history does not repeat its read after a restore")
def test_open_of_a_revision_waits_for_a_recovery(private_testbed):
    (private_testbed.remote / "model").write_bytes(b"step 1")
    sequence = private_testbed.cluster.get_log(private_testbed.remote / "model")[0]["sequence"]
    interceptor = use_intercepted_mount(private_testbed)
    pinned_event, held_event, released_event = (threading.Event() for _ in range(3))

    def hold_read_after_pin(body, forward):
        if pinned_event.is_set() and b'"revision"' in body:
            held_event.set()
            released_event.wait(TIMEOUT_SECONDS)
        elif any(key.startswith(b"sparsefs/pin/") for key in list_written_keys(body)):
            pinned_event.set()
        return forward()

    with ThreadPoolExecutor() as pool, interceptor.use_rule(hold_read_after_pin):
        contents = pool.submit((private_testbed.local / f".sparsefs/revisions/model/{sequence}").read_bytes)
        try:
            if not held_event.wait(TIMEOUT_SECONDS):
                raise RuntimeError("the mount sent no read at the sequence of its pin")
            recover_metadata(private_testbed)
        finally:
            released_event.set()
    assert contents.result() == b"step 1"
