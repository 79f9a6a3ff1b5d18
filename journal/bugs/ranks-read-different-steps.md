# A rank that keeps a mapping never sees the edit

**Found by** a language model that tested release 0.5.0.

**Symptom.** A rank on another host than rank 0 kept a read-only mapping of the file. Its new opens got the old revision after each `edit_distributed()`, so it published updates of stale data.

**Cause.** Only the publishing mount let new opens pass the open file.

**Fix.** After the publication, each rank opens the target and sends the query `refresh`, which does the same on its host.

**Cost.** One more collective, so that a failure of this step reaches every rank.

**Test.** `test_rank_with_a_mapping_of_the_old_revision_sees_the_new_one`.
