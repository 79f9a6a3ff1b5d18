"""What many blocked lock calls cost etcd."""

import fcntl
import os
import threading

from harness.processes import wait_until

WAITER_COUNT = 100


def test_blocked_calls_of_one_host_share_one_position_in_the_queue(testbed):
    testbed.use_private_mount()
    testbed.publish_file(size=1)
    descriptors = [os.open(testbed.local / "model", os.O_RDONLY) for _ in range(WAITER_COUNT)]
    granted = []

    def take_lock(descriptor):
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            granted.append(descriptor)
            fcntl.flock(descriptor, fcntl.LOCK_UN)
        finally:
            os.close(descriptor)

    def is_blocked(thread):
        with open(f"/proc/self/task/{thread.native_id}/wchan") as file:
            return file.read() == "request_wait_answer"

    threads = [threading.Thread(target=take_lock, args=(descriptor,), daemon=True) for descriptor in descriptors]
    with open(testbed.remote / "model", "rb") as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        initial_count = testbed.local.get_counter("etcd_transaction_seconds_count")
        for thread in threads:
            thread.start()
        wait_until(lambda: all(map(is_blocked, threads)), "every call to block")
        fcntl.flock(holder, fcntl.LOCK_UN)
    wait_until(lambda: len(granted) == WAITER_COUNT, "every grant", timeout=120)
    for thread in threads:
        thread.join()
    # A grant reads the table, creates a key, checks the base and deletes the key. The rest is for heartbeats.
    assert testbed.local.get_counter("etcd_transaction_seconds_count") - initial_count < 8 * WAITER_COUNT
