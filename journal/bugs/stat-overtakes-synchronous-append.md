# `stat` gave a size that a read did not reach

**Found by** a language model that ran a follower beside every kind of append on [two stacked mounts](../stacked-mounts.md). No release had it.

**Symptom.** Beside an `O_DSYNC` append, `fstat` gave the new size, and a later read ended at the old one.

**Cause.** The kernel raises the backing inode's size only after the reply to the WRITE. A GETATTR of the outer inode got the new size before that. With one mount,
its reply raises the size that reads use.

**Fix.** While a file has an `O_DSYNC` writer, a reply with attributes waits until the backing inode has their size, as it does for a direct append.
The handler of the WRITE cannot raise that size itself: both ways to do so lock the last page, which the write holds.

**Test.** `test_read_reaches_the_size_that_stat_gave_beside_synchronous_appends`.
