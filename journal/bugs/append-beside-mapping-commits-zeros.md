# An append beside a shared mapping was committed as zeros

**Found by** a model that tested 0.4.0 before its release.

**Symptom.** One process appended rows, another stored to the file's last page through a mapping, and a third closed the file. Every call succeeded,
and some rows were zeros on every host, apart from their last byte.

**Cause.** A writeback zeroes its page beyond the kernel's size. Between the mount's invalidation of that page and its
[raise of the size](stat-during-growth-loses-mapped-stores.md), the mapper read the page again, which removed the mark that keeps a write's bytes out of writeback.
One writeback then zeroed the row in the page, and the next one sent those zeros.

**First fix.** Until the write has raised the size and invalidated that page again, the mount examines each writeback of it. If one ends before the write's bytes, or has only
zeros there, they are marked again.

| Failed attempt | Result |
|---|---|
| No writeback changes those bytes meanwhile | A model that tested it showed that a consumer which marks each new row through its mapping lost 1,583 of 1,600 marks, against 59 before |
| Only a writeback that ends at the old size counts | 19 of 6,274 rows were still zeros. Presumably the kernel zeroes the page by one size and crops the request by a later one |
| The page read raises the size before its reply | Not built: a store notification without bytes changes no size, and one with a byte waits for that read |

That fix still lost a store to a row whose `write` had not returned. The kernel zeroes one that lies beyond its size, and the mount took a cleared row
for that. A consumer that polled the mapping lost 22 and 122 of 1,600 marks in two runs, and 118 on 0.3.0.

**Second fix.** No page gets the row before the kernel has its size, so there is nothing to zero, and no writeback is examined
([protocol](../stacked-mounts.md#appends)). The page read that was "not built" above does not raise the size: it waits until it sees that the write has.

**Not reproduced.** By reading, an `O_DSYNC` append has the same race in a much shorter interval. The finder's load did not show it in 1,738 appends.

**Tests.** `test_appends_beside_stores_to_the_last_page_keep_their_bytes`, `LastPageGetsNoAppendedBytesBeforeTheKernelHasTheirSize`, and
`test_stores_to_rows_whose_append_is_running_are_kept`.
