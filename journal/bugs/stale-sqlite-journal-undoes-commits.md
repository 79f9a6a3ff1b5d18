# A host that had lost its SQLite lock committed a hot journal

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** A mount was paused past the lock timeout under SQLite's exclusive lock, and another host committed 200 rows. The first
host then synced its journal, and failed to sync the database. The next connection rolled that journal back, which removed the rows.

**Cause.** Nothing tied `NAME-journal` to the lock on `NAME`. Its conflict check passes for a new journal, and for one that the next
holder has truncated again.

**Fix.** That of [the log](stale-sqlite-wal-replaces-log.md). SQLite changes its key several times in a transaction, so a commit
whose key was released meanwhile is repeated with the current one.

**Mistake.** With `synchronous=OFF`, the first version lost the rows again to an `execv`, which closes the database before the
journal. A close that releases the write lock now flushes the journal, even if the database's flush has failed.

**Test.** `test_lost_lock_leaves_no_hot_journal_for_the_database_of_the_next_holder`.
