# A directory edit marks a torn head as synced

**Found by** a language model that tested release 0.5.0.

**Symptom.** An edit of a directory marked the unsynced head of an untouched file as synced, so retention dropped the only revision that an `fsync` had confirmed.

**Cause and fix.** As for [the evicted history](directory-edits-evict-history-of-untouched-file.md): the file now keeps its commit.

**Test.** `test_log_is_unchanged`.
