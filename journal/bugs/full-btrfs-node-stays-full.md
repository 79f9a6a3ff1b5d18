# A full store node on btrfs can stay full (open)

**Found by.** The documents of release 0.3.0 admitted it, and a model reproduced it.

**Symptom.** After `rm` of every file, saves still gave `ENOSPC`.

**Cause.** A sweep overwrites index entries, and the release of a backup overwrites `recovery.json`. On btrfs both need free blocks.

**Fix.** In part. A node creates those files with `FS_NOCOW_FL`. A write to `recovery.json` still failed now and then, so if the nodes of a full
store do not record the last backup, the automatic one is released as if its successor did not fit.

**Failed attempt.** A reserve of a sixteenth of the disk, computed from `statvfs`. btrfs reported its free space tens of MiB late, so puts
used the reserve up.

**Left.** In 1 of 10 rounds of filling a 400 MiB btrfs and removing every file, a save of 100 MiB still failed after 90 s, against 1 of 2
before. The cause is unknown, and no test shows it. The flag has no effect on existing files, or on another copy-on-write filesystem. `store_node.capacity` keeps space free.

**Test.** `test_full_node_on_btrfs_is_swept` in
`tests/integration/faults/test_store_disks.py`.
Its case with an old index is an expected failure. It is skipped without `mkfs.btrfs`.
