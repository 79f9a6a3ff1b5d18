# `sendfile` beside stores stalled, and used up the threads

**Found by** a language model that tested release 0.5.0 without having written it.

**Symptom.** A `sendfile` from an `O_RDWR` descriptor did not return while two processes stored to that range. The mount gained hundreds of threads a second.

**Cause.** The outer READ [drops the backing pages](sendfile-misses-mapped-store.md), and repeated that after each page fault in its range. Each resulting writeback then invalidated the
outer pages, and waited for that READ.

**Fix.** A page read waits for up to 10 ms until an overlapping one of the other cache has finished its drop. Writeback invalidates no outer page, because a page is never in both caches. For the same
reason an outer READ no longer looks for missed stores, whose fallback would wait for its own pages.

**Cost.** Those 10 ms, for a fault beside a `sendfile`.

**Test.** `test_sendfile_finishes_beside_steady_stores`, which is a race.
