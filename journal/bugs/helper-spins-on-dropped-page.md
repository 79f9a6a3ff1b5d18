# On Linux 6.1, an msync blocked while the barrier helper repeated a page read

**Found by** a model that ran the tests in guests. Release 0.3.0 does not have it.

**Symptom.** Four processes merged shards through mappings of one file. One `msync` made no progress for minutes, and held the inode lock, so
the calls of the others blocked too.

**Cause.** The helper [maps the resident pages](mapping-store-is-missed.md) with `MADV_POPULATE_READ`, and the mount fails its read of a page that was
dropped after `mincore`. Before Linux commit 631426ba1d45, of 6.9, that call restarts the fault for ever. Debian's 6.1.197 lacks the commit.

**Fix.** Before Linux 6.16, the helper faults on each resident page through a system call that reads from it. Such a fault is retried only once.

**Cost.** One system call for each resident page of a mapped file, at a flush on those kernels. It was not measured.

**Test.** `test_workers_merge_shards_with_readinto_and_numpy_memmap[r+b]` in a guest with Linux 6.1 and one CPU, where it is a race: it blocked in 2 of 2
runs without the fix. A loop of `POSIX_FADV_DONTNEED` beside `msync` did not show the fault.
