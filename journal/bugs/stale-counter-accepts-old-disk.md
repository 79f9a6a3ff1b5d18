# A stale owner counter accepted an old copy of etcd's disk

**Found by** a model that tested the [owner counter](copied-etcd-disk-owns-bucket.md).

**Symptom.** An etcd that started from a copy from before the last backup collected that backup's data.

**Cause.** The backup succeeded although the put of the counter had failed. Or a delayed put of an earlier sweep lowered the counter afterwards.

**Fix of the first.** A backup enters the bucket's list only after a successful increment. That step needs a put anyway, so a full bucket
refuses nothing new: sweeps and deletions of backups still tolerate the failure.

**Cost.** One more put and four etcd requests for each backup, which fails if that put does.

**Left.** The delayed put, until the next sweep or backup. S3 accepts its signature for 15 minutes. No fix was built, for lack of time. It needs
`If-Match`, which not every server implements, or one object for each value, which changes the layout of the bucket.

**Test.** `test_backup_fails_unless_the_bucket_stores_the_owner_counter` in `tests/integration/maintenance/test_blocked_collection.py`, and the
expected failure `test_copied_disk_collects_no_later_backup_after_a_delayed_counter_put`.
