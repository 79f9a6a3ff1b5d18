# `seekdir` skips entries after a removal

**Found by.** A model that tested release 0.3.0 suspected it, and another reproduced it.

**Symptom.** In a directory of 1,100 entries, a return to a position from `telldir` skipped one entry for each earlier one that had been removed.

**Cause.** An offset is an index, and a seek to before the current page lists the directory again and counts.

**Fix.** A handle keeps the names that it has returned, and serves a backward seek from them. All handles share 32 MiB. Beyond that, or
after a handover, the seek counts again only if the directory is unchanged, and otherwise gives `ESTALE`.

**Test.** `test_seekdir_returns_to_its_entry_after_an_earlier_one_was_removed`.
