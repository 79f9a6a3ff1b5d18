# `fsync` of an old directory descriptor crashes a restarted mount

**Found by.** A language model that tested the code without having written it.

**Symptom.** A process had a directory open when the mount crashed. After the restart it called `fsync` on that descriptor, as
programs do after a rename. The new mount process died with no log line, and every job of the host lost its unsynced writes
again. Each retry after a restart repeats that. Any user can do it.

**Cause.** A directory's node is restored after a crash, but its handles are not. `check_for_lost_state`
(`src/fuse/crash_recovery.cc`) looks the handle up for `READDIR`, `RELEASEDIR` and `IOCTL`, and not for `FSYNCDIR`.
`handle_fsyncdir` then uses the null pointer from `HandleTable::find_handle`.

**Open.** Reopen directories after `ENOTCONN`, or restart with `umount` first.

**Test.** `test_fsync_of_a_directory_descriptor_from_before_a_crash_keeps_the_mount_running` in
`tests/integration/faults/test_calls_after_a_crash.py`, an expected failure.
