# Killing a mount together with its helper blocks its callers

**Found by.** A model that triaged the limits that the manual of 0.3.0 admitted.

**Symptom.** The process never exits, and calls block until `umount --force`. A new mount blocked too.

**Cause.** A thread that invalidates pages waits uninterruptibly for a page read. It keeps the device open, so the kernel does not
end the connection, and no helper is left to answer.

**Fix.** **Partial.** The next start finds the process through its handover socket. If it is a zombie that keeps that socket open
for 10 s, the start aborts its connection, and mounts anew.

**Still open.** Callers block until something starts the mount again, and a parent sees no exit of such a process. The kernel ends
a connection only when its last device is closed, and the waiting system call holds one. A second helper would be killed with the
same control group.

**Limit.** A language model that did not write this checked it against the kernel's source. `fuse_dev_release` aborts a connection only at the last
device, and `fuse_reverse_inval_inode` waits for page locks inside a `write` to one. Two ways out were not in the first argument, and neither works:

- Give the invalidating threads a descriptor table of their own, with only a clone of the device. The kill would then end the requests that the daemon had
  read. But the clone keeps the connection, so a page read that is still queued blocks the thread all the same.
- Linux 6.15 can abort a connection whose oldest request exceeds a timeout. That applies to every request, and a blocking lock call may wait for days.

The remedy is a service manager that starts the mount again, as the systemd unit does.

**Test.** `test_kill_of_a_mount_and_its_helper_releases_its_callers` in `tests/integration/faults/test_mount_life_cycle.py`, which
needs a guest. Its case without a restart is an expected failure.
