"""A truncation to 0 ends the pending error of a discard only if it is committed."""

import errno
import json
import os

import pytest

from harness.etcd_protocol import is_commit_transaction
from support.file_model import KERNEL_VERSION, get_errno
from support.interceptors import GRPC_PERMISSION_DENIED, use_intercepted_mount
from support.jobs import WRITE_DELTA, Job, publish_synced_file


def refuse_commit(body, forward):
    if not is_commit_transaction(json.loads(body or b"{}")):
        return forward()
    return 403, json.dumps({"code": GRPC_PERMISSION_DENIED, "message": "injected error"}).encode()


@pytest.mark.parametrize("has_discard", [False, True])
def test_failed_truncation_keeps_the_error_of_an_earlier_discard(testbed, has_discard):
    interceptor = use_intercepted_mount(testbed)
    base = publish_synced_file(testbed)
    path = testbed.local / "model"
    if has_discard:
        Job(testbed).run_statements(WRITE_DELTA).kill_process()
        assert path.read_bytes() == base
    with interceptor.use_rule(refuse_commit):
        assert get_errno(os.truncate, path, 0) == errno.EIO
    assert get_errno(os.rename, path, testbed.local / "moved") == (errno.EIO if has_discard else 0)
    testbed.assert_head(base, "model" if has_discard else "moved")


@pytest.mark.skipif(KERNEL_VERSION < (6, 15), reason="the wait status of a reaped process needs Linux 6.15")
def test_failed_truncation_keeps_the_closer_of_an_unsynced_edit(testbed):
    testbed.cluster.run("policy", "set", testbed.remote / "", "commit=fsync")
    interceptor = use_intercepted_mount(testbed)
    base = publish_synced_file(testbed)
    path = testbed.local / "model"
    Job(testbed).run_statements("fd = os.open(path, os.O_RDWR); os.write(fd, b'one'); os.close(fd)").exit_process()
    assert path.read_bytes() == base
    with interceptor.use_rule(refuse_commit):
        assert get_errno(os.truncate, path, 0) == errno.EIO
    job = Job(testbed).run_statements("fd = os.open(path, os.O_RDWR); os.pwrite(fd, b'two', 3)")
    job.run_statements("os.fsync(fd)", errno.EIO)
