# A bind mount of a file had no name after a crash

**Found by.** A model that tested [the recovery of mounted files](crash-detaches-mount-on-file.md) without having written it.

**Symptom.** After a crash, a job wrote through a bind mount of a file, and another host renamed a file over it. The `fsync` gave `ESTALE`,
where it commits without the crash. In 0.3.0 that bind mount did not work at all.

**Cause.** The recovery table has no names, so the commit had none to fall back on.

**First fix.** The new process looked up the root of each bind mount in `mountinfo`. That has the old path if another host has moved a directory above
the file, and it missed containers outside the mount's PID namespace.

**Fix.** The table has each file's name, with the inode ID of its directory, and follows this host's lookups, renames and removals. The new process
repeats that one lookup, which also fetches the attributes, and reads no `mountinfo`. A file that this host knows by several names gets none, as in
a mount that has not crashed.

**Cost.** A slot grew from 16 bytes to 64 for a name of up to 32 bytes, and to 512 for the longest. Its size is a power of two and its offset a multiple of
that, because a kill can end a write to a memory file at a page boundary. A lookup writes only if the slot has changed.

**Tests.** `test_bind_mount_of_a_file_commits_to_its_replacement`, `test_bind_mount_of_a_file_in_a_moved_directory_commits_to_its_replacement` and
`test_bind_mount_of_a_file_keeps_its_new_name_over_crashes` in `tests/integration/faults/test_crash_recovery.py`.
