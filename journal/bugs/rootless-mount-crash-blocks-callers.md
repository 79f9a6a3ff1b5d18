# Before Linux 6.9, the crash of a mount in a user namespace blocks its callers

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** The process and its callers stay until root aborts the connection.

**Cause.** A thread that invalidates pages keeps the device open. The helper cannot resend requests there, and cannot
open the abort file.

**Fix.** The helper answers the requests that the dead process had read, on its duplicate of that process's device. It finds their IDs in
`RequestHeaderTable`, shared memory into which each `readv` of the device puts the header. That needs no privilege and no new kernel, and
replaces `FUSE_NOTIFY_RESEND`. A copy after the read would miss a request that was read just before the kill.

**Cost.** One more `iovec` in each read of the device.

**Test.** `test_crash_of_a_mount_in_a_user_namespace_releases_its_callers` in `tests/integration/faults/test_mount_life_cycle.py`, which
needs a guest.
