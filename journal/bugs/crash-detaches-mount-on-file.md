# A crash detaches a mount on a file

**Found by.** A model that tested an earlier fix without having written it.

**Symptom.** A local file was bind-mounted on a file of a volume. After a crash and a restart, the job's save overwrote
the covered file, with no error.

**Cause.** The recovery table keeps the node IDs of directories only, so the first lookup gives the file a new one, and
the kernel detaches what is mounted on the old.

**Fix.** The table also has each file that a lookup has returned, and every handle. The next process makes the kernel drop its unused
inodes, and restores the node IDs of the remaining files that had no handle, up to 4,096. Their first open drops the cached pages. Bind
mounts of single files therefore work again too.

**Cost.** One write to a memory file at a file's first lookup and at its FORGET, and at each read-only open and release. Release 0.3.0 cannot
resume the connection of a crashed later one, and mounts anew.

**Still open** for a covered file that was open on this host at the crash. The kernel keeps the mount only if each lookup, in any namespace,
returns the old node ID. The old descriptor shares that inode's page cache, and would read pages of later revisions with no request. A mount
without `CAP_SYS_ADMIN` cannot drop unused inodes, so there the limit can leave a file out too.

**Tests.** `test_mount_on_a_file_survives_a_crash`, whose case with an open file is an expected failure, and
`test_bind_mount_of_a_file_has_the_current_head_after_a_crash`, in `tests/integration/faults/test_crash_recovery.py`.
