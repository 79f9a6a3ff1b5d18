# An orphan's store enters the next save

A known limit of 0.3.0, reproduced by a model that had not written the release.

**Symptom.** After a killed job's changes were discarded, its orphaned worker stored to the old mapping. The next job
had opened the file through `/proc/PID/fd`, as through a bind mount of the file, and its `fsync` committed the orphan's
bytes.

**Cause.** Only a lookup can give the kernel a new page cache for the file, and such an open has none.

**Open.** No fix has been attempted. One would give `ESTALE` to that open for as long as the revoked handle lives.

**Test.** `test_store_of_an_orphan_does_not_enter_a_save_through_proc`, an expected failure.
