# One corrupt `recovery.json` hid every backup

**Found by.** A model that tested this release suspected it, and another reproduced it with an edited file.

**Symptom.** After the loss of etcd, `metadata restore --from-store` said that the store lists no backup, although two of three nodes listed one.

**Cause.** The record with the highest sequence is used, and it had no checksum.

**Fix.** It has one. A node treats a record with a mismatch as missing, and copies it from etcd again. Release 0.3.0 ignores the field, and a
running node rewrites an older record at its start.

A record that lists one serving node is used despite a mismatch, with a warning, since it has no other copy. A model that tested the first version
found that a harmless bit flip there prevented the restore.

**Cost.** In a store of several nodes, a node with such a record starts only after the restore. With one node, the checksum only warns.

**Test.** `test_restore_ignores_a_corrupt_recovery_record` and `test_restore_uses_the_only_recovery_record_despite_a_checksum_mismatch` in `tests/integration/maintenance/test_restore_safety.py`.

**A corrupt cluster ID.** A model that tested this showed that a single node also trusted a corrupt cluster ID while etcd was intact, and exited with
the advice to discard its data. Such a record now takes the ID from the node's `identity` file. Using it only if etcd is empty would have left the
restore impossible. `test_single_node_starts_with_a_corrupt_cluster_id_in_its_recovery_record` covers an intact and a lost etcd.
