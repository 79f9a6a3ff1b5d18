# `fsync` timed out behind overwritten chunks

**Found by** a model that worked on the history checker.

**Symptom.** With a saturated upload pool, the `fsync` of a file that had overwritten its own staged bytes gave `EIO` on a working store.

**Cause.** Each overwritten chunk waited for a turn of the pool, and its removal did not count as progress.

**Fix.** It counts, unless the file's last upload has failed.

**Test.** `test_fsync_behind_overwritten_chunks_does_not_time_out`.
