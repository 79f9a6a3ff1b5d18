# A mount created an empty filesystem after the loss of etcd

**Fixed in 0.5.0.** Only `sparsefs format` [creates a filesystem](../recovery-from-log.md#who-creates-a-filesystem). The test is
`test_no_process_creates_a_filesystem_on_empty_disks` in `tests/integration/maintenance/test_log_recovery.py`.

The rest describes release 0.4.0.

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** The etcd members started without their disks, then two store nodes with new disks, and then a mount
that had served the old filesystem. A committed file gave `ENOENT`, and a save that was synced then was gone after the
recovery.

**Cause.** Only a store node with data can tell an emptied etcd from a new one. A mount remembered no filesystem, and
created one if etcd had none.

**Fix.** A mount keeps the filesystem's identity in `filesystem.json` in its data directory, and refuses to start unless
etcd has that filesystem or a restored one. So it does not join an empty filesystem that a new host has created either.

A mount with an empty data directory has no such record. It creates a filesystem only once `mount.expected_store_node_count` nodes have joined.
A node with data never joins an empty etcd, so if all have joined, no disk has a filesystem. `deploy` and `cluster` set the key to the number of
store nodes.

**Still open** with a config that lacks the key, as one of 0.3.0 or one that was written by hand. A default above 1 would stop the first start of a smaller
cluster. The `default count` case of the second test is an expected failure.

**Not chosen.** An explicit command for the creation would break every documented way to start a cluster. An ID in the config does not help,
since the config is the same before and after the first start. A majority of the nodes is not enough: with three copies, one node has files.

**Cost.** To use a data directory for another filesystem, remove that file. The first mount of a new cluster waits for every store node,
unless the key is lowered. A mount of 0.3.0 refuses a config that has the key.

**Test.** `test_mount_of_a_lost_filesystem_creates_no_empty_one` and `test_new_host_creates_no_filesystem_while_a_store_node_with_data_is_down`
in `tests/integration/faults/test_etcd_recovery.py`.
