# A failed refresh of the kernel's size was ignored

**Found by** a language model that reviewed release 0.5.0. It was not seen on a live mount.

**Cause.** The publication of a first save dropped the results of its two refreshes. A backing inode's size never corrects itself, so later opens kept the old size too.

**Fix.** `refresh_backing_size` itself marks the cache as stale after a failure, so the next open repeats it. A failed refresh of the outer size marks that as unknown. It has no cost.

**Test.** `FailedRefreshOfTheBackingSizeMarksTheCacheAsStale`.
