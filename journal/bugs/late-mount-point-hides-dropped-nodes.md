# A late record of a mount point kept a recovery from restoring store nodes

**Found by.** CI. Release 0.3.0 does not have that record.

**Symptom.** After `recover --new-cluster` from a lagging member, two store nodes stayed out of the placement map, in 4 of 6 runs.

**Cause.** A node records its mount point once the cluster has format 4. That update waited through the outage, and raised the version of the
recovered map. The other nodes then no longer took that map for an earlier one.

**Fix.** The update waits until maintenance has finished the recovery.

**Test.** `test_new_cluster_from_a_lagging_member_keeps_the_added_store_nodes`, with `TMPDIR` on a filesystem of its own.

A [node that starts during the recovery](node-start-in-recovery-hides-dropped-nodes.md) had the same effect.
