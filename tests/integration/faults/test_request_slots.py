"""Collection deletes a request slot that has been idle for a million etcd updates, also that of a running host."""

import contextlib
import os

from support.etcd_members import Etcd, encode
from support.interceptors import use_intercepted_mount


def test_update_is_resent_after_its_idle_slot_was_deleted(testbed):
    testbed.is_cluster_reusable = False
    interceptor = use_intercepted_mount(testbed)
    (testbed.local / "first").mkdir()
    key_range = {"key": encode(b"sparsefs/slot/"), "range_end": encode(b"sparsefs/slot0")}
    Etcd(testbed.cluster).call_until_success("meta-0", "kv/deleterange", **key_range)
    dropped_bodies = []

    def drop_first_update(body, forward):
        if encode(b"applied").encode() in body and not dropped_bodies:
            dropped_bodies.append(body)
            return None
        return forward()

    with interceptor.use_rule(drop_first_update), contextlib.suppress(OSError):
        (testbed.local / "second").mkdir()
    assert (len(dropped_bodies), sorted(os.listdir(testbed.remote.directory))) == (1, ["first", "second"])
