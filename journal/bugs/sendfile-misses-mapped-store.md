# `sendfile` missed a store to a mapping

**Found by** a language model that compared unusual calls on [two stacked mounts](../stacked-mounts.md) with release 0.4.0. No release had it.

**Symptom.** A process sent a range from an `O_RDWR` descriptor, stored to that range through a mapping, and sent it again. The second call gave the old bytes.

**Cause.** On Linux 7.3, `splice` from a direct handle reads the page cache of the outer inode, while mappings use that of the backing inode. Writes and
writeback dropped the outer pages, but a store sends no request. Linux 6.12.124 bypasses the cache for such a handle.

| Option | Result |
|---|---|
| Refuse the outer read | `sendfile` fails, though it works with one mount |
| Drop the outer pages after the reply | The next `sendfile` can overtake the drop |
| **Keep a page in only one of the two caches** | A store then needs a page read, which drops the outer page before its reply |

**Fix.** `PageExclusion`. Each read has its own pages locked while it drops those of the other cache, so the earlier of two overlapping reads drops their overlap.
A file without outer pages does none of this.

**Test.** `test_sendfile_from_a_writable_descriptor_has_every_earlier_store`.
