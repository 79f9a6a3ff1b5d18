# A `CheckpointException` shifts one rank by one edit

**Found by** a language model that tested release 0.5.0.

**Symptom.** After one rank's save had failed, each later `edit_distributed()` succeeded and published two steps mixed.

**Cause.** The rank left without its collective, because that exception is no `Exception`. Its next call was then paired with the others' current one.

**Fix.** Every exception is [reported](failed-rank-hangs-distributed-edit.md). If a rank still misses a collective, as by an interrupt, the ranks that are starting an edit repeat theirs until the others have arrived.
A count of calls in each message was not built: it would detect the shift, and never end it.

**Tests.** `test_failure_of_any_type_keeps_the_ranks_in_step` and `test_rank_that_skips_a_collective_does_not_shift_later_edits`.
