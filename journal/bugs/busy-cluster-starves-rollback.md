# A rollback timed out under steady commits

**Found by** a language model that tested release 0.5.0.

**Symptom.** With 96 committing threads and a store that answered after 50 ms, a rollback took 45 to 60 s or failed. Without the jobs it took 1 s.

**Cause.** The restore must read the anchor before it can replace it. The primary log service replaces it in one round trip, and so won nearly every race.

**Fix.** A restore that loses a race writes `sparsefs-log-pause`, and each writer that sees the new key pauses for 2 s. Writers of release 0.5.0 do not.

**Cost.** One more get in a writer's read of etcd.

**Test.** `test_rollback_ends_beside_steady_commits`.
