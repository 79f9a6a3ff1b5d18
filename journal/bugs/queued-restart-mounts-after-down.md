# A queued restart started a mount after `cluster down`

**Found by** a model that tested the [lock between restarts](overlapping-restart-stops-mount.md).

**Symptom.** Restarts that waited for the lock started mount processes after `cluster down` had succeeded. In 1 of 10 rounds one stayed mounted.

**Cause.** A restart that found no process to take over from started a successor anyway, and that mounts anew.

**Fix.** It fails if the mount has been unmounted meanwhile. `cluster down` takes no lock, so a restart that has passed this check still runs concurrently with it.

**Cost.** None.

**Test.** `test_queued_restart_starts_no_mount_after_down` in `tests/integration/faults/test_reload.py`.
