# `fstat` gave a size below the bytes that were read

**Found by** a model that tested the page cache fixes without having written them. No release had it.

**Symptom.** Beside an appender, 1 to 2% of a follower's `fstat` calls were below its read offset, which log shippers take for a truncation.

**Cause.** The first [fix of the size](stat-during-growth-loses-mapped-stores.md) reported the previous size until the extension ended,
but the bytes are readable earlier.

**Fix.** A reply with the new size waits for the end of the extension. Only after 10 s, as when a read of the last page is stalled, does it
report the previous size.

**Cost.** A `stat` can wait as long as the append does for a [reader](log-follower-reads-zeros.md).

**Test.** `test_size_is_never_below_the_bytes_that_were_read`.
