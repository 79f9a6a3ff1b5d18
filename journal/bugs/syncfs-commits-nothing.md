# `syncfs` commits nothing (a limit of the kernel)

**Found by** a language model that looked for the faults of other FUSE filesystems in this one.

**Symptom.** A job overwrote part of a synced file, called `syncfs`, which returned 0, and was killed. The writes became a draft.

**Cause.** The mount gets no request, so it can neither commit nor fail. In `fs/fuse/inode.c`, `fuse_sync_fs` returns 0 unless the connection has `sync_fs` set.
virtiofs sets it in `virtio_fs_get_tree`, and newer kernels also set it for `fuseblk`, which needs a block device. A mount of type `fuse` never has it, so that an
untrusted server cannot stall `sync` for the whole machine.

**Trace.** On Linux 7.3, a process created a file, wrote, called `syncfs` 100 times, called `fsync` and closed it. `strace` of the mount showed these reads of `/dev/fuse`: GETATTR,
LOOKUP, CREATE, WRITE, FSYNC, FLUSH and RELEASE. No request came between WRITE and FSYNC.

**Later kernels.** A patch of August 2026, "fuse: allow FUSE_SYNCFS for privileged userspace servers", adds the INIT flag `FUSE_HAS_SYNCFS` in protocol 7.47. Linux 7.3 offers 7.46,
and libfuse 3.18 has no such operation, so no handler could be tested. With it, a privileged mount could sync every open file. It would then also
get each `sync` of any user, in the middle of other jobs' saves.

**Remedy.** `fsync`, or `sync FILE`.

**Test.** `test_syncfs_commits_open_files`, an expected failure.
