# A lock file does not cover the file that it guards

**Found by.** The documents of release 0.3.0 admitted it. A model that had not written the code reproduced it.

**Symptom.** A process takes a lock file and edits a data file. If it unlocks before it closes the data file, or its
host loses the lock after 20 s without etcd, the next holder reads the old data. The late commit then replaces that
holder's update, with no error.

**Cause.** The flush of an unlock and the fencing key apply to the locked file alone. No call tells the mount which
other files a lock guards.

**Fix.** None yet. Close or sync the data file before the unlock, and lock the data file itself where a paused host
matters.

**Rejected.** These guess from the process that opened the file. They were worked through, and not built.

| Rule for files that the holder opens for writing | Harm |
|---|---|
| The unlock flushes them | A job that logs under a lock publishes half of a checkpoint edit |
| Their commits need the lock's key | After one long pause, a job that holds a lock for its lifetime can never save again |
| Their commits need their base | Misses a rewrite, a rename, and a next holder that commits last. The same rule gave [`ESTALE` to readers of LMDB](lmdb-reader-makes-other-commits-stale.md) |

**Test.** `test_update_of_a_file_that_a_lock_file_guards_is_kept_or_fails`, expected to fail.
