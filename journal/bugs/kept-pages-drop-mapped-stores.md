# `msync` confirmed stores that no revision had

**Found by** a language model that tested release 0.5.0 without having written it.

**Symptom.** Two hosts wrote one range in turn. The first then wrote whole pages of it with `O_DSYNC`, and stored to them through a mapping. Every call succeeded,
and the revision had none of the 65,536 stored bytes.

**Cause.** An open that keeps unchanged pages removed the changed ones from the cached ranges of `PageCacheGuard`, but not from the stale ones. The write filled those pages with
no read and no invalidation, so nothing cleared the marks, and writeback left the bytes out.

**Fix.** `forget_pages` also clears the marks. It has no cost.

**Tests.** `test_stores_reach_a_range_that_both_hosts_have_written`, `ForgottenPageKeepsNoStaleBytes`.
