# A distributed edit is quadratic in its ranks

**Found by** a language model that tested release 0.5.0.

**Symptom.** Between the block and the publication, 1,500 ranks took 14 to 16 s where 150 took 0.3 s.

**Cause.** Each rank's `sync` listed the whole working copy, to find the few of its files that were open on that host.

**Fix.** It starts from the host's writable files, and reads the ancestors of each. It still lists the copy if there are more than 64, if a name has changed or is one of several, or if the host has a pending error.

**Test.** `test_sync_of_a_rank_commits_its_open_shard_and_lists_no_directory`.
