# A follower read zeros while a mapping stored to the last page

**Found by** a model that tested the core without having written it.

**Symptom.** One process appended rows, a second stored to the last page and called `sync_file_range` in a loop, and a third followed the file. It read 21 of
49,500 rows as zeros, and 370 on 0.3.0. The commit was correct. Without `sync_file_range`, none of 40,000 rows was wrong.

**Cause.** [A writeback zeroes the page beyond the kernel's size](append-beside-mapping-commits-zeros.md). `KernelCache::raise_size` raised the size, and the page
was dropped afterwards. A cached read in between sends no request.

**Fix.** The last page never has bytes beyond the kernel's size: the append drops it, and [its reads wait for the size](../stacked-mounts.md#appends).

A store notification with the whole row would not close the interval: `fuse_notify_store` raises the size before it copies the bytes, and a cached read takes no page lock.

**What stays.** The waiting read asks the helper for the kernel's size. If that fails, as on a detached mount without a backing mount, the read goes on
and the old race is possible. By reading, an append with `O_DSYNC` has it too, because the kernel itself copies that row into the page before it raises the size.

**Tests.** `test_follower_reads_no_zeros_beside_stores_to_the_last_page`, `LastPageGetsNoAppendedBytesBeforeTheKernelHasTheirSize`.
