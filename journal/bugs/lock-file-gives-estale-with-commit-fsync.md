# A truncated lock file gave `ESTALE` with `commit=fsync`

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** In `( flock 9; ... ) 9> lock`, the waiters of the holder's host got `ESTALE`, and ran without the lock.

**Cause.** The truncation made the empty file dirty. With that policy a close commits nothing, so the change stayed
conditional on the released lock, which fails the next lock call.

**Fix.** A file that was and is empty does not keep the released key. A lock file that holds an unsynced process ID
still does, so unlock it explicitly.

**Test.** `test_close_of_a_truncated_lock_file_admits_the_next_holder_with_commit_fsync`.
