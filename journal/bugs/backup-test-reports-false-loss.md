# The test of a backup reported a false loss

**Found by.** A model that tested the fixes of this release without having written them.

**Symptom.** After the store had grown, `fsck` on a second etcd called an intact backup unreadable.

**Cause.** No store node reports to that etcd, so it had the backup's placement map.

**Fix.** Such a restore asks the backup's nodes for their map, with the new operation `placement`. The store can change later too,
or run 0.3.0. So before `fsck` reports damage, it checks that no node has a newer map than its etcd, and otherwise fails with that
reason.

**Test.** `test_second_etcd_finds_chunks_that_moved_after_the_backup` in `tests/integration/maintenance/test_restore_safety.py`.
