# A mount creates an empty filesystem after the loss of etcd (open)

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** The etcd members started without their disks, then two store nodes with new disks, and then a mount
that had served the old filesystem. A committed file gave `ENOENT`, and a save that was synced then was gone after the
recovery.

**Cause.** Only a store node with data can tell an emptied etcd from a new one. A mount remembers no filesystem, and
creates one if etcd has none.

**Fix.** None yet, and none was attempted. A mount could keep the filesystem's ID in its data directory. A new host
would still create one, unless only an explicit command did.

**Test.** `test_mount_of_a_lost_filesystem_creates_no_empty_one` in `tests/integration/faults/test_etcd_recovery.py` is
expected to fail.
