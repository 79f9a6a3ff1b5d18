# `fsck` waited for 20 minutes after a safe restore

**Found by** a model that tested the [wait for delayed deletions](s3-sweep-continues-after-restore.md), which caused it.

**Symptom.** After the loss of etcd, `fsck` waited if a retained file was restored without the bucket and a new backup then replaced it, or if
the restore of an unretained file was interrupted and a listed backup was restored.

**Cause.** The record of the lost deletions kept the ID of the first restored backup, and `fsck` asked whether the bucket listed it now.

**Fix.** Each successful restore stores its own backup in the record, or 0 if the bucket lists it. The ID also becomes 0 before that backup
is removed from the list. A backup that was taken after the previous restore leaves the record unchanged, since it has the same data.

**Cost.** One etcd read for each deleted backup.

**Test.** `test_fsck_does_not_wait_after_the_replacement_of_a_retained_backup` and `test_fsck_waits_only_for_the_data_of_the_last_restore` in
`tests/integration/maintenance/test_restore_safety.py`.
