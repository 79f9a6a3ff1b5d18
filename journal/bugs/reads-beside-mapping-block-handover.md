# Before Linux 6.6, reads beside a mapping waited for an `fsync` and blocked a handover

**Found by** a model that tested release 0.3.0 without having written it.

**Symptom.** On Linux 6.1, a direct read of a file with an `O_DSYNC` mapping returned only after another thread's stalled `fsync`. A load of
such reads and writes made a handover time out.

**Cause.** Such a kernel writes no page back before a direct read, so the mount ran a barrier, which needs the inode lock.

**Fix.** The read uses the [writeback of its own range](mapping-store-is-missed.md), which takes that lock only while a page of the range
is under writeback. Both original cases pass on Linux 6.1.

**Cost.** None beyond that of the other fix.

**Test.** `test_direct_read_of_a_mapped_range_does_not_wait_for_an_fsync`, in a guest with Linux 6.1.
