# An edit ignores a write lock that its host has not yet reclaimed (fixed)

**Found by** a language model that tested the system without having written it, by reading `target_locks.cc`.

**Symptom.** One host holds `flock` on a counter, and has read it. etcd is lost and recovered. Another host at once increments the counter by `sparsefs edit`, which exits with 0.
The holder then saves its own increment by a rename, with no error, and the edit's is lost. A holder that writes in place gets `ESTALE`. After a plain restart of etcd, the edit exits with 1.

The period lasts until the holder's next heartbeat. With its host paused for 2 s the edit succeeded in every run, and with no pause in 1 of 5.

**Cause.** A recovery of an empty etcd has no lock keys. The key `holder/metadata-restore` refuses new locks for 20 s while hosts reclaim theirs. `TargetLocks::make_condition` compares only the
file's lock keys, and not that one.

**Fix.** The publication of a file waits for the end of that period, as a lock does, and ends it if no maintenance runs. Failing at once would drop finished saves.

**Cost.** One read for each edit of a file, and a wait of up to 21 s after a restore.

**Test.** `test_edit_fails_beside_a_lock_that_its_host_has_not_yet_reclaimed` in `test_edits_beside_rollbacks.py`.
