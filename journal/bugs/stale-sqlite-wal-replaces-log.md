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
database and that unlink now fails the `COMMIT`. After a lost lock or a metadata restore, the holder's `rmtree` of a database that it still has open gives `ESTALE`
until the close.

**Limit.** Below `synchronous=FULL`, a `COMMIT` in WAL mode makes no request to the cluster. What was not synced is lost if another
host uses the database first.

**Test.** `test_lost_lock_keeps_the_log_of_the_next_holder`.
