# An outage set back the index of a SQLite log

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** In WAL mode, a store outage longer than `mount.io_timeout` began just after the log's `fsync`. The `COMMIT`
succeeded, and the next connection of that host overwrote the row.

**Cause.** The unlock of the `-shm` file is a flush. It failed, and the discard set the index back. The old connection
still held its lock on that file, so the next one trusted the index and did not rebuild it.

**Fix.** While a revoked handle holds a lock on a `-shm` file or an LMDB reader table, new locks there give `EIO`. Once
the old connections are closed, the database rebuilds its shared memory.

**Rejected.** Releasing the revoked handle's locks: its connection could still write to the log.

**Test.** `test_discarded_wal_index_cannot_be_locked_beside_its_earlier_holder`.
