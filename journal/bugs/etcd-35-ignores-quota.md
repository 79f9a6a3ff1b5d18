# With etcd 3.5, the quota limited nothing

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** No call failed while the database grew to six times `meta_node.quota`, and `status` said that it
refused updates.

**Cause.** Every update is a nested transaction, whose cost etcd counts as 0. etcd 3.4 refuses even that at its quota,
and 3.5 passes it.

**Fix.** On 3.5, the leader's supervisor keeps the key `sparsefs-epoch-full` while its database file has reached the
quota. The comparison of the restore generation that every update has now covers a range that includes this key, so the
update fails as it does on 3.4.

**Not chosen, or left.** A flat put would give the transaction a cost, but makes 3.4 members diverge, so each client
would need the version of every member. A second comparison would lower etcd's limit of operations in the nested
transaction. An etcd without a supervisor, and clients of 0.3.0, are not bounded.

**Cost.** One read a second by the leader's supervisor. The database can exceed the quota by a second of updates.

**Test.** `test_quota_limits_the_updates_of_a_mount` in `tests/integration/faults/test_etcd_space.py`, under `make
test`.
