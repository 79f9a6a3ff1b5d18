# SQLite in WAL mode lost a transaction at an exit or a kill

**Found by.** A reading of the code had predicted it. A model that tested release 0.3.0 without having written it showed
it.

**Symptom.** A process committed a row with `synchronous=NORMAL`, and ended without closing its connection. A process on
another host was waiting for the database. The first row was gone, with no error.

**Cause.** An exit commits its other files first only if it releases a write lock. SQLite holds a read lock, which the
mount makes exclusive between hosts, so the other host opened the log before its commit.

**Fix.** Every lock on a database in WAL mode counts as a write lock there.

**Mistake.** A model that tested the fix lost the row again with `execv`, which closes the database first too. Closing
all files would be wrong there, since some survive an exec. A close that releases the lock now flushes the log alone.

**Test.** `test_lock_on_a_wal_database_outlasts_the_commit_of_its_log`.
