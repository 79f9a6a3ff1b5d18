# An unlock confirmed discarded writes

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** A holder's writes were discarded with those of a killed writer. Its unlock, which is a flush, returned 0.

**Cause.** `flush_changes` skipped a revoked handle.

**Fix.** It returns the handle's `EIO`, and the lock is still released. No cost.

**Test.** `test_unlock_reports_that_the_writes_of_its_holder_were_discarded`.

**Mistake.** The first version also failed a holder that had lost no write, as a model that tested it found:
`test_killed_waiter_does_not_fail_the_unlock_of_a_holder_without_changes`.
The second looked only at the locked handle, and missed writes through another descriptor. Any living writer's lost changes now count.

**Closed writers.** That still missed a descriptor that was closed before the discard, and a model that tested it found three more
cases: a worker whose exit failed to commit, `echo 1 > f` under a lock with `commit=fsync`, and an append to a closed first save. Each unlock
returned 0. `WriterTable` now remembers the pending changes of a closer that was not killed, and an unlock consults `DiscardTable`.
It reports after its flush and keeps the entry. To refuse the flush would discard the holder's writes too, and so fail each later holder.
Byte-range locks are exempt, because SQLite rebuilds a discarded WAL index under them.
Tests: `test_unlock_reports_the_discard_of_a_closed_second_descriptor`, `test_unlock_reports_the_failed_exit_of_a_worker`,
`test_unlock_reports_closed_writes_that_it_does_not_publish`.
