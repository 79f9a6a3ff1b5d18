# A lookup that timed out detached nested mounts

**Found by.** The model that fixed [the same effect of a crash](crash-detaches-nested-bind-mount.md), when it looked for other failed lookups.

**Symptom.** On Linux 6.1 and 6.12, an open gave `EIO` in a metadata outage. Afterwards the job's saves went, with no error, to the directory that its
nested volume had covered. Linux 7.3 did not show it.

**Cause.** The kernel takes any error of a revalidation but `ENOMEM` for a removed name. `EINTR`, which a killed caller got, is exempt only from 6.6.

**Fix.** A killed caller's lookup gives `ENOMEM`. So does one that would give `EIO`, if any process has a mount below this filesystem. That takes
a scan of `/proc`, but only after a failure. Returning the cached name would keep `EIO`, and could lead a save into a directory that has moved.

**Cost.** On a host with such a mount, path lookups give `ENOMEM` in an outage. The mount does not see those of processes outside its PID namespace.

**Test.** `test_nested_mount_survives_a_lookup_that_times_out` in `tests/integration/faults/test_crash_recovery.py`.
