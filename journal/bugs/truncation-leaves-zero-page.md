# On Linux 6.12, a rewritten file read as zeros

**Found by** a language model that tested release 0.5.0 without having written it.

**Symptom.** A reader got no CPU during a truncation of its file. After the rewrite and its `fsync`, new opens on that host read 45 zeros in 46 bytes.

**Cause.** The reader's retry cached a page of zeros wholly beyond the size. An append assumes that there is none, and writes only its last byte to the new pages.

**Fix.** `PageCacheGuard` records how far pages were read since the last shrink. If that lies beyond the last page, an extension drops its new pages, and waits for the threads that may hold one.

**Cost.** None without such a read.

**Tests.** `OnlyAReadAfterAShrinkLeavesAPageBeyondTheSize`, and `test_rewrite_replaces_the_page_of_a_reader_that_the_truncation_overtook`, which fails without the fix only on older kernels. It did on 6.12.124.
