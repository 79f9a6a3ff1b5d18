# A refused `delete-backup` deleted the backup

**Found by.** A model that tested the fixes of this release without having written them.

**Symptom.** On S3 before `claim-bucket`, the command failed with "nothing was deleted", and the backup was gone.

**Cause.** It deleted the root in etcd before the catalog checked the bucket's owner.

**Fix.** It checks the owner first. Publishing the whole list first would fail on a full bucket, where the deletion is the remedy.

**Test.** `test_refused_deletion_keeps_the_backup` in `tests/integration/maintenance/test_restore_safety.py`.
