# `seekdir` skips entries after a removal (open)

**Found by.** A model that tested release 0.3.0 suspected it, and another reproduced it.

**Symptom.** In a directory of 1,100 entries, a return to a position from `telldir` skipped one entry for each earlier one that had been removed.

**Cause.** An offset is an index, and a seek to before the current page lists the directory again and counts.

**Fix.** None was built. A handle would have to keep the name of each offset that it has returned, within a bound.

**Test.** `test_seekdir_returns_to_its_entry_after_an_earlier_one_was_removed` in
`tests/integration/semantics/test_stale_descriptors.py`, an expected failure.
