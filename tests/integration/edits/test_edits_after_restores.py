"""A metadata restore deletes the pins and the locks by which a publication knows of other hosts."""

import base64
import fcntl
import subprocess

import pytest

from support.backups import restore_metadata
from support.edits import PausedEdit, run_before_update
from support.file_model import get_errno
from support.interceptors import use_intercepted_mount


def test_restore_during_the_wait_for_a_crashed_writer_fails_the_edit(testbed):
    testbed.is_cluster_reusable = False
    interceptor = use_intercepted_mount(testbed)
    base = testbed.publish_file()
    writer_host = testbed.add_host()
    edit = PausedEdit(testbed, testbed.local / "model")
    writer = testbed.open_file(edit.get_path_on(testbed.local, writer_host), expected=base)
    writer.write(0, b"lost")
    reader_prefix = b'"%s"' % base64.b64encode(b"sparsefs/reader/%016x/" % edit.path.stat().st_ino)
    testbed.kill_nodes(writer_host.name)
    get_errno(writer.close)

    def restore():
        restore_metadata(testbed.cluster, "--from-store", "--overwrite")

    with run_before_update(interceptor, lambda body: reader_prefix in body, restore):
        assert edit.finish() == 1
    testbed.assert_history(base)


def test_edit_waits_until_the_holder_of_a_lock_has_reclaimed_it(testbed):
    testbed.is_cluster_reusable = False
    interceptor = use_intercepted_mount(testbed)
    base = testbed.publish_file()
    with (testbed.local / "model").open("rb") as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        with interceptor.use_rule(lambda body, forward: None):
            restore_metadata(testbed.cluster, "--from-store", "--overwrite")
            edit = PausedEdit(testbed, testbed.remote / "model")
            edit.path.write_bytes(b"new")
            edit.end_command()
            with pytest.raises(subprocess.TimeoutExpired):
                edit.process.wait(2)
        assert edit.wait_for_exit() == 1 and "write lock" in edit.error
    testbed.assert_history(base)
    assert PausedEdit(testbed, testbed.local / "model").finish() == 0
