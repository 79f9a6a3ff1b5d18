# Stores were lost on a page that an `O_DSYNC` write had filled

**Found by** a model that tested release 0.3.0 without having written it.

**Symptom.** One thread read a page, made a direct change that spanned that MiB and another, wrote whole pages of the other MiB with
`O_DSYNC`, and stored to them through a mapping. Every flush succeeded, and the revision had none of the stores.

**Cause.** `PageCacheGuard` marked the whole change as stale if any part was cached. Only a page read clears a mark, and a cached write
fills a whole page with no read. Its MiB had not been cached, so no invalidation followed, and writeback left the page out for good.

**Fix.** Only the cached parts of a change are marked. A cached write that meets any mark has its pages invalidated, which also covers
the marks that a handover carries from 0.3.0.

**Cost.** None.

**Test.** `test_stores_are_kept_on_pages_that_a_synchronous_write_filled`.
