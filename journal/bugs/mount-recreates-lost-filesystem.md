# A mount created an empty filesystem after the loss of etcd

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** The etcd members started without their disks, then two store nodes with new disks, and then a mount
that had served the old filesystem. A committed file gave `ENOENT`, and a save that was synced then was gone after the
recovery.

**Cause.** Only a store node with data can tell an emptied etcd from a new one. A mount remembered no filesystem, and
created one if etcd had none.

**Fix.** A mount keeps the filesystem's identity in `filesystem.json` in its data directory, and refuses to start unless
etcd has that filesystem or a restored one. So it does not join an empty filesystem that a new host has created either.

**Not chosen, or left.** If etcd, every running store node and the mount all have empty disks, no running process has
any trace of the old filesystem, and the mount creates one. Only an explicit command for the creation could tell that from a
first start, and it would break every documented way to start a cluster. Running nodes with data report it, as before.
An ID in the config does not help, since the config is the same before and after the first start. Waiting for every store node does not either: only
the lost etcd listed them, and a new cluster must start with some of its machines.

**Cost.** To use a data directory for another filesystem, remove that file.

**Test.** `test_mount_of_a_lost_filesystem_creates_no_empty_one` in `tests/integration/faults/test_etcd_recovery.py`.
`test_new_host_creates_no_filesystem_while_a_store_node_with_data_is_down` there is expected to fail.
