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

**Mistakes.** A model that tested the fix lost a single host's unsynced transactions in two ways. A compaction of the database counted as another host's change, and a
read-only connection elsewhere prevented the temporary key, which was exclusive. The check now compares the sequence too, and a log takes a shared key
(`test_lost_lock_keeps_an_unsynced_log_beside_a_compaction_or_a_reader`).

**Cost.** The holder's unlink of such a file takes one more etcd read. In `DELETE` mode, a lock that is lost between the sync of the
database and that unlink now fails the `COMMIT`. After a lost lock or a metadata restore, the holder's `rmtree` of a database that it still has open gives `ESTALE`
until the close.

**Limit.** Below `synchronous=FULL`, a `COMMIT` in WAL mode makes no request to the cluster. What was not synced is lost if another
host writes to the database first.

**Test.** `test_lost_lock_keeps_the_log_of_the_next_holder`.
