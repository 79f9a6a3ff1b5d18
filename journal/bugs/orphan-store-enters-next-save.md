# An orphan's store enters the next save

A known limit of 0.3.0, reproduced by a model that had not written the release.

**Symptom.** After a killed job's changes were discarded, its orphaned worker stored to the old mapping. The next job
had opened the file through `/proc/PID/fd`, as through a bind mount of the file, and its `fsync` committed the orphan's
bytes.

**Cause.** Only a lookup can give the kernel a new page cache for the file, and such an open has none.

**Fix.** Writeback does not name the mapping of a store. So it fails while its cache generation has both a usable and a revoked `O_RDWR`
handle. The next job's flushes give `EIO`, the head stays, and the log names the remedies.

**Rejected.** `ESTALE` for that open would also fail jobs that only call `write`. Searching `/proc` for the orphan's mapping at the open would
miss one that it creates later.

**Cost.** A job that opens the file that way and stores to a mapping fails beside an idle orphan too, or beside its own revoked descriptor.
So does one that opens it by name while such a writer keeps the old cache generation current.

**Test.** `test_store_of_an_orphan_does_not_enter_a_save_through_proc`.

**Why that cost stays.** Writeback names the handle that was mapped last, but the kernel orders a handle only at its first `mmap`. An orphan that maps
again, stores to a cached page and unmaps sends no request of its own, so its store cannot be told from the job's.
`test_mapped_save_through_proc_succeeds_beside_a_revoked_descriptor_that_was_never_mapped` is an expected failure.

**Failed attempt.** Exempting a revoked handle that has read no page made that test pass. But a holder that had mapped its descriptor before the job then
stored to the job's cached page, and the job's `msync` committed those bytes with no error.
`test_store_of_a_revoked_descriptor_that_has_read_no_page_does_not_enter_a_save_through_proc` has that case. The wrong bytes are worse than the error, so the fix stays.
