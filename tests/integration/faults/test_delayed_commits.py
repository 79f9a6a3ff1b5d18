"""Commit requests that reach etcd after their call has failed, and commits that replace one another."""

import pytest

from support.file_model import BackgroundCall
from support.interceptors import use_intercepted_mount
from support.live_mounts import SHORT_TIMEOUT_CONFIG


@pytest.mark.parametrize("is_host_killed", [False, True])
def test_delayed_request_of_a_failed_close_never_replaces_a_later_commit(testbed, is_host_killed):
    interceptor = use_intercepted_mount(testbed, SHORT_TIMEOUT_CONFIG)
    file, _ = testbed.open_base_file()
    file.write_random()
    with interceptor.hold_commits(is_applied=False) as wait_for_commit:
        close_call = BackgroundCall(file.close)
        send_delayed_request = wait_for_commit()
        # The host can neither cancel the request nor release its pins.
        interceptor.intercept = lambda body, forward: None
        if is_host_killed:
            testbed.cluster.kill(testbed.local.name)
        with pytest.raises(OSError, match=r"Input/output error|connection abort|not connected"):
            close_call.result()
        newer = testbed.publish_file(size=1000)
        send_delayed_request()
        testbed.assert_head(newer)


def test_commit_that_drops_the_changes_of_another_host_is_logged_and_counted(testbed):
    file, _ = testbed.open_base_file()
    file.write_random()
    file.fsync()
    assert testbed.local.get_counter("conflicting_commits") == 0
    testbed.publish_file(size=1000)
    file.write_random()
    file.close()
    assert testbed.local.get_counter("conflicting_commits") == 1
    dropped = testbed.get_log()[-2]
    message = f'dropped the changes of commit {dropped["sequence"]} by host "{dropped["host"]}"'
    assert message in testbed.cluster.read_node_log(testbed.local.name)
