# A full store node on btrfs stayed full

**Found by.** The documents of release 0.3.0 admitted it, and a model reproduced it.

**Symptom.** After `rm` of every file, saves still gave `ENOSPC`.

**Cause.** A sweep overwrites index entries, and the release of a backup overwrites `recovery.json`. On btrfs both need free blocks.

**Fix.** A node creates those files with `FS_NOCOW_FL`. A write to `recovery.json` still failed now and then, so if the nodes of a full
store do not record the last backup, the automatic one is released as if its successor did not fit.

The flag has no effect on an existing file, or on another copy-on-write filesystem. So if the index refuses a deletion for lack of space, the node
frees the fragments' blocks first, syncs the filesystem, and tries again. After a crash in between, those fragments are listed again, and fail their checksums.

**Failed attempt.** A reserve of a sixteenth of the disk, computed from `statvfs`. btrfs reported its free space tens of MiB late, so puts
used the reserve up.

**Not verified.** ZFS was not run. With the flag alone, a save still failed after 1 of 10 rounds of filling a 400 MiB btrfs and removing every file, for an
unknown cause. Those rounds were not repeated. `store_node.capacity` keeps space free.

**Test.** `test_full_node_on_btrfs_is_swept` in `tests/integration/faults/test_store_disks.py` passed 10 of 10 runs each with a new and an old index. It is
skipped without `mkfs.btrfs`.
