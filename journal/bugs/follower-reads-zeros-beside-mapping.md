# A follower reads zeros while a mapping stores to the last page (open)

**Found by** a model that tested the core without having written it.

**Symptom.** One process appended rows, a second stored to the last page and called `sync_file_range` in a loop, and a third followed the file. It read 21 of
49,500 rows as zeros, and 370 on 0.3.0. The commit was correct. Without `sync_file_range`, none of 40,000 rows was wrong.

**Cause.** [A writeback zeroes the page beyond the kernel's size](append-beside-mapping-commits-zeros.md). `KernelCache::raise_size` raises the size, and then drops
the page. A cached read in between sends no request.

**Why it stays.** No fix was built. Dropping the page first is what the mount does already, and the mapper reads it again. A store notification with the
whole row would not close the interval: `fuse_notify_store` raises the size before it copies the bytes, and a cached read takes no page lock.
The reply to the write raises the size in the same order.

**Test.** `test_follower_reads_no_zeros_beside_stores_to_the_last_page`, an expected failure.
