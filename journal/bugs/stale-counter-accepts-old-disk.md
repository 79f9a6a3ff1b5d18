# A stale owner counter accepted an old copy of etcd's disk

**Fixed in 0.5.0.** With [the metadata log](../recovery-from-log.md), an etcd that lacks a confirmed update neither commits nor collects, and a recovery brings the later commits back. The test is
`test_old_etcd_disk_neither_collects_nor_saves_and_recovery_brings_back_later_commits` in `tests/integration/maintenance/test_log_recovery.py`. It remains below format version 5.

The rest describes release 0.4.0.

**Found by** a model that tested the [owner counter](copied-etcd-disk-owns-bucket.md).

**Symptom.** An etcd that started from a copy from before the last backup collected that backup's data.

**Cause.** The backup succeeded although the put of the counter had failed. Or a delayed put of an earlier sweep lowered the counter afterwards.

**Fix of the first.** A backup enters the bucket's list only after a successful increment. That step needs a put anyway, so a full bucket
refuses nothing new: sweeps and deletions of backups still tolerate the failure.

**Cost.** One more put and four etcd requests for each backup, which fails if that put does.

**Fix of the second.** Each value is its own object, `owners/ETCD_ID/VALUE`, and the highest one counts. A delayed put only adds a lower one. After its
put, an increment deletes all but the two highest, so a delayed deletion cannot lower the counter either. The second stays because a listing is no
snapshot: beside an increment it may miss both the new object and a deleted one. A failed deletion is left to the next increment.

**Not chosen.** `If-Match`, which not every server implements.

**Cost.** The check is a LIST in place of a GET, and an increment adds a LIST and a batch delete.

**Left.** A copy from before a sweep that could not store the counter goes undetected
(`test_copied_disk_collects_no_later_commit_after_a_refused_counter_put`, an expected failure).

**Tests.** `test_backup_fails_unless_the_bucket_stores_the_owner_counter`, `test_copied_disk_collects_no_later_backup_after_a_delayed_counter_put` and
`test_owner_counter_deletes_only_old_values` in `tests/integration/maintenance/test_blocked_collection.py`.
