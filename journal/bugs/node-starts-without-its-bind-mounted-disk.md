# A store node started without its bind-mounted disk

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** Each data directory was a bind mount of a subdirectory of its disk. After a start without the mounts,
`fsync` succeeded on the underlying filesystem. Once the disks were back, that file gave `EIO`.

**Cause.** A node recognized a missing disk by the directory's path within its filesystem, which had to end with the
registered one. The root of a bind mount is no part of the directory's own path.

**Fix.** From format version 4, the placement map has each node's mount point. A node refuses an empty directory at or
below that point while nothing is mounted there. A node that started before the version rose registers its mount point
then.

**Cost.** One new version of the placement map for each node of an upgraded cluster, after which `status` audits once
more.

**Test.** `test_node_does_not_start_without_its_bind_mounted_disk` in `tests/integration/faults/test_store_disks.py`.
