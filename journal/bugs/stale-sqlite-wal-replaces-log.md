# A host that had lost its SQLite lock replaced the next holder's log

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** In WAL mode, a mount was paused past the lock timeout during a transaction, and another host committed. The first
host's `COMMIT` succeeded too, and one of the two was lost. The model that wrote the fix also lost the next holder's log to a
`close`, which unlinks it.

**Cause.** A `COMMIT` syncs only `NAME-wal`, which has no lock. Only commits of `NAME` were conditional on the key of `NAME`.

**Fix.** A commit of `NAME-wal` or `NAME-journal` is conditional on this host's exclusive key of `NAME`, while that has one of
SQLite's locks. If the key is lost, the commit takes a temporary one, and applies only if neither file has changed. Otherwise it gives
`ESTALE`, also after the unlock. The holder's unlink of those files and of `NAME-shm` gives `ESTALE` once the key is lost.

**Rejected.** Refusing every commit under a lost key. With `synchronous=NORMAL`, the unsynced log has confirmed transactions, and
SQLite ignores the result of `close`. An outage would then lose them with no other host involved.

**Mistake.** A model that tested the fix lost a single host's unsynced transactions after a compaction of the database, which counted as another host's change. The check now compares
the sequence too (`test_lost_lock_keeps_an_unsynced_log_beside_a_compaction`).

**A regression that stays.** A read-only connection on another host prevents the temporary key, so the unsynced log is lost; 0.3.0 keeps it
(`test_lost_lock_keeps_an_unsynced_log_beside_a_reader`, an expected failure). A shared key fixed that, and was undone. Another model showed that a writer which then connects on the
reader's host continues the old log, which lost synced rows and corrupted a database.

**Cost.** The holder's unlink of such a file takes one more etcd read. In `DELETE` mode, a lock that is lost between the sync of the
database and that unlink now fails the `COMMIT`.

**A false error, since fixed.** After a lost lock, the holder's `rmtree` of a database that it still had open gave `ESTALE`. The unlink now succeeds if [no other host has had the lock](../lock-tokens.md)
and the head has every change to the database. The second condition is for `synchronous=OFF`, where SQLite unlinks the log before the database is committed
(`test_holder_removes_its_open_database_after_a_lost_lock_unless_another_host_has_used_it`).

**Limit: promise 5.** Below `synchronous=FULL`, a `COMMIT` in WAL mode is a `write` with no flush, and unsynced writes may be lost in an outage. The host is cut off, so it cannot hand
them to the next holder. If that holder has written, the two logs continue one revision, and promises 2 and 4 forbid joining them. The mount reports the loss at the `close`, whose result SQLite ignores.

The case of the reader has equal requests. Up to the former holder's commit, the mount sees a read-only connection on another host in both programs. If that connection only ends, the commit should
apply. If a writer joins it, promise 3 gives that writer the old log, so the commit must not have applied. Use `synchronous=FULL`.

**Test.** `test_lost_lock_keeps_the_log_of_the_next_holder`.
