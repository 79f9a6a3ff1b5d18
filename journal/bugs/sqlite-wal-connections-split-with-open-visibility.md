# Two WAL connections of one host lost rows with `visibility=open`

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** One connection was opened before another host's commit, and a second one after it. After a checkpoint by
the second, the first no longer saw its rows, and overwrote them.

**Cause.** The connections had different kernel inodes, and so separate copies of the database. Those are reconciled
only in a lock call, and in WAL mode SQLite locks the database once.

**Fix.** A lock on such a database makes its kernel inode the one that later opens share. It gives `ESTALE` if they
share another one already.

**Cost.** The older connection gets `SQLITE_IOERR` while the newer one is open.

**Test.** `test_wal_connections_of_one_host_share_one_revision_with_visibility_open`.
