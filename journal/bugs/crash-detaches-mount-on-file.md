# A crash detaches a mount on a file

**Found by.** A model that tested an earlier fix without having written it.

**Symptom.** A local file was bind-mounted on a file of a volume. After a crash and a restart, the job's save overwrote
the covered file, with no error.

**Cause.** The recovery table keeps the node IDs of directories only, so the first lookup gives the file a new one, and
the kernel detaches what is mounted on the old.

**Fix.** The table also has each file that a lookup has returned, and every handle. The next process makes the kernel drop its unused
inodes, and restores the node IDs of the remaining files that had no handle, up to 4,096. Their first open drops the cached pages. Bind
mounts of single files therefore work again too.

**Cost.** One write to a memory file at a file's first lookup and at its FORGET, and at each read-only open and release.

**Still open** for a covered file that was open on this host at the crash. The kernel keeps the mount only if each lookup, in any namespace,
returns the old node ID. The old descriptor shares that inode's page cache, and would read pages of later revisions with no request. A mount
without `CAP_SYS_ADMIN` cannot drop unused inodes, so there the limit can leave a file out too.

**A second attempt,** by a language model that did not write the first. `fuse_dentry_revalidate` confirms the first half of the argument: any other node ID
invalidates the name. A build that also restored the nodes with a handle kept the mount, and confirmed the second half: the old descriptor read another host's later
save, with no error (`test_descriptor_from_before_a_crash_reads_no_later_revision`). Refusing new opens until that descriptor is closed would fail jobs that work today.

That proves the limit if the file has changed or was open for writing. It does not for an unchanged file with only read-only handles. The next process could reopen
those at the same revision, and serve them. It would need each handle's revision and locks in the table, and each RELEASE that the helper has refused. That was not built.

**Tests.** `test_mount_on_a_file_survives_a_crash`, whose case with an open file is an expected failure, and
`test_bind_mount_of_a_file_has_the_current_head_after_a_crash`, in `tests/integration/faults/test_crash_recovery.py`.
