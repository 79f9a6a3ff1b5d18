# A waiter's update is discarded after the kill of an earlier writer

**Found by.** A model that followed a [suspicion](../data-leads.md) about release 0.3.0.

**Symptom.** A process waited for a lock file while a writer on its host was killed. It then updated the file, and exited with 0 without an
`fsync` or a `close`. Its update became a draft.

**Cause.** It started before the discard, so it may be part of the killed job, and its first close gets that job's `EIO`. An exit cannot
receive the error.

**Fix.** **Open; no fix was built.** Committing instead would publish a part of a save whose other worker was killed. A process that checks its
`fsync` or `close` gets the error.

**Test.** `test_update_after_a_killed_writer_under_a_lock_file_is_committed` in `tests/integration/semantics/test_suspected_losses.py`, an
expected failure.
