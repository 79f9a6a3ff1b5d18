# A second restore after the loss of etcd waited for no delayed deletion

**Found by** a model that tested the [wait for delayed deletions](s3-sweep-continues-after-restore.md).

**Symptom.** After `restore --from-store`, the restore of an unretained file and `fsck` both succeeded at once. A deletion of the lost
cluster then arrived, and a file was unreadable.

**Cause.** Only a first restore of an unlisted backup recorded that the deletions of the lost etcd were unknown.

**Fix.** Every restore into an etcd that is bound to no bucket writes the record, and [later ones update it](fsck-waits-for-irrelevant-backup.md).

**Cost.** Such a second restore returns 20 minutes after the first. The deletion still takes the data, as after a first restore.

**Test.** `test_second_restore_waits_for_a_deletion_of_the_lost_etcd` in `tests/integration/maintenance/test_restore_safety.py`.
