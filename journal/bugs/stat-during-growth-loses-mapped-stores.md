# A `stat` made a growing file lose stores to its mapping

**Found by** a model that tested release 0.3.0 without having written it.

**Symptom.** One process extended a file with `pwrite` and filled the new bytes through a shared mapping. Others only called
`stat`. `msync` and `fsync` succeeded, and the revision had runs of zeros of up to 4.6 MB.

**Cause.** The mount reported the size of a write that it had applied and the kernel had not completed. A direct write does not set
`FUSE_I_SIZE_UNSTABLE`, so `fuse_change_attributes` saw a new size and called `truncate_pagecache` with no inode lock. If the `stat`
caller was preempted just before that, the file grew meanwhile, and its dirty pages were dropped without writeback.

**Fix.** The kernel applies no reply whose size differs from its own.

- An extending direct write sends `FUSE_NOTIFY_STORE` of its last byte before its reply, to every cache generation. That raises the
  kernel's size and truncates nothing (`KernelCache::raise_size`).
- A reply that is made meanwhile follows an attribute invalidation, so the kernel ignores it. One with the new size also
  [waits](size-decreases-during-append.md) for the notification. Every reply with attributes passes `encode_entry`, which does both.
- The kernel always applies the reply to CREATE. If that finds a file with a writer on this host, it gives `ESTALE`, and the kernel
  repeats the call as a lookup and an OPEN.

| Also tried | Result |
|---|---|
| The previous size during the request, alone | Loss within 4 s: the mount cannot see the end of a `write()` of several requests |
| An invalidation before each reply until the next FSYNC | No loss, but 1,468 of 8,562 loads from the last page that `fstat` reported raised `SIGBUS` |
| The notification alone | Only rarer, since a reply can precede it |

Another host's size of a closed file had [the same effect](stat-after-remote-shrink-loses-mapped-stores.md).

**Cost.** Two notifications for each extending request: the median of a 100-byte append rose from 15 to between 19 and 24 µs. Appends of
1 MiB differ by less than the noise.

**Tests.** `test_attributes_during_an_extending_write_truncate_no_page`, `test_growing_file_keeps_its_stores_beside_preempted_stat_calls`.
