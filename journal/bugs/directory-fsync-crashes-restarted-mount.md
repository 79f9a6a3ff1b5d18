# `fsync` of an old directory descriptor crashed a restarted mount

**Found by** a language model that tested release 0.5.0.

**Symptom.** A process had a directory open when the mount crashed, and called `fsync` on it after the restart. The new process died, with every unsynced write of the host.

**Cause.** A directory's node is restored after a crash, but its handles are not. `check_for_lost_state` looked the handle up for `READDIR`, `RELEASEDIR` and `IOCTL`, and not for `FSYNCDIR`.

**Fix.** It gives `ENOTCONN` too. Of the handlers that use a handle, no other can receive one of a directory, and a file that had a handle is not restored.

**Test.** `test_fsync_of_a_directory_descriptor_from_before_a_crash_keeps_the_mount_running`.
