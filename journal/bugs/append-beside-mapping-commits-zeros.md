# An append beside a shared mapping was committed as zeros

**Found by** a model that tested 0.4.0 before its release.

**Symptom.** One process appended rows, another stored to the file's last page through a mapping, and a third closed the file. Every call succeeded,
and some rows were zeros on every host, apart from their last byte.

**Cause.** A writeback zeroes its page beyond the kernel's size. Between the mount's invalidation of that page and its
[raise of the size](stat-during-growth-loses-mapped-stores.md), the mapper read the page again, which removed the mark that keeps a write's bytes out of writeback.
One writeback then zeroed the row in the page, and the next one sent those zeros.

**Fix.** From the write until the kernel has the size, no writeback changes the write's bytes in that page. They are then marked and invalidated once more.

**Rejected.** Keeping the first mark through a page read. It would outlive the write, and drop later stores to the row.

**Cost.** One more invalidation for an append whose last MiB may be cached; its time was not measured. A store to the row's own bytes can be lost until its
`write` has returned.

**Not reproduced.** By reading, a cached reader can see the zeros until that invalidation, and an `O_DSYNC` append has the same race in a much shorter interval.
The finder's load showed neither in 5,122 direct appends beside a reader and 923 synchronous ones.

**Tests.** `test_appends_beside_stores_to_the_last_page_keep_their_bytes`, `WritebackSkipsPaddingUntilPageIsReadAfterItsRelease`.
