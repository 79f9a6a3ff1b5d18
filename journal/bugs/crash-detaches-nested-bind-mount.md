# A lookup during a crash detached nested mounts

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** After the restart, a job's synced saves went to the directory below its lost bind mount.

**Cause.** The kernel takes a failed revalidation for a removed name, unless the error is `ENOMEM` or, in newer kernels,
`EINTR`. The helper answered `ENOTCONN`, and the kernel aborted the lookups that the dead process had read.

**Fix.** The helper answers a LOOKUP with one of those two errors, and invalidates the attributes of all directories, so
that later calls fail earlier with `ENOTCONN`. It also holds the daemon's own device, and
[answers the requests on it](rootless-mount-crash-blocks-callers.md). A first fix had the kernel resend those, which needs Linux 6.9.

**Cost.** A call that races with the crash gets `EINTR` or `ENOMEM`.

**Test.** `test_nested_mount_survives_a_lookup_during_a_crash` in `tests/integration/faults/test_crash_recovery.py`.
