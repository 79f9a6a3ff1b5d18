# A lost lock covered a new holder

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** A mount with a shared lock was paused until another host had the exclusive one. At the resumption, a second
process got a shared lock and read old bytes.

**Cause.** A request that the host's keys covered was granted with no request to etcd, and only the next heartbeat found
the keys lost.

**Fix.** An owner's first lock checks the host's registration, at the cost of one etcd read. Further ranges of a holder
do not, since it has lost its first one too, and SQLite takes several in each transaction.

**Test.** `test_lost_lock_covers_no_new_holder`.
