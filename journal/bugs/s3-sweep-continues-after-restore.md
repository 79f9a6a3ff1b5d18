# A sweep of the bucket outlived a restore

**Fixed in 0.5.0.** With [the metadata log](../recovery-from-log.md), a recovery needs no chunk that a sweep has condemned, and a rollback copies those that it needs. Nothing waits. The test is
`test_deletion_that_is_delayed_past_a_rollback_deletes_nothing` in `tests/integration/maintenance/test_log_recovery.py`. It remains below format version 5.

The rest describes release 0.4.0.

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** A throttled sweep from before a rollback deleted the chunks of the restored file, and so of later commits.

**Cause.** The generation was checked once, before the listing.

**Fix.** It is checked before each attempt of a batch deletion. That left one batch to a collector that is paused after the check,
or whose request is delayed, and S3 cannot make a deletion conditional on etcd. So each attempt is first recorded in etcd, until
it succeeds or its signature has expired. The restore of a backup that nothing retains waits for those records. Such a
deletion can still take data of that backup, as any earlier collection can, but not after the command has returned: the `fsck` that
follows is final.

**Not chosen.** Recording the batches in the bucket: a full bucket could then not be swept. Copying the endangered objects to other
keys: every reader would need a second lookup.

**After the loss of etcd** the records are gone too. No collector can sign a new deletion then, so the restore of a backup that the bucket does
not list waits for the whole 20 minutes. It records its [prefix](moved-prefix-still-accepts-commits.md) first; a model that tested the fix found the other order.

**A restore that cannot read the bucket's list** cannot tell a retained backup from another. A first version waited for both, which delayed the
documented restore of a retained backup without the store by 20 minutes. A second waited for neither, so `fsck` could pass before the deletion
arrived. Now the restore records the backup's ID and returns. `fsck`, which needs the bucket anyway, waits unless the bucket lists that backup.

**Left.** A collector of release 0.3.0 writes no records. And the deletion still takes the data. No fix exists for that: the request deletes what
was garbage when it was signed, S3 may apply it before the restore starts, and the restore then has nothing to copy or protect. Only keeping
the data of every deleted backup would prevent it.

**Cost.** One etcd read and two writes for each 1,000 listed objects with garbage. Such a restore returns up to 20 minutes
after a failed deletion, and always that late after the loss of etcd; the mounts work meanwhile.

**Test.** `test_sweep_of_a_bucket_ends_at_a_restore` and `test_restore_waits_for_a_delayed_deletion_of_its_data` in
`tests/integration/maintenance/test_restore_safety.py`. The second replaces an expected failure that required a request which was
already signed and sent to have no effect.
`test_restore_waits_for_a_deletion_that_is_delayed_past_the_loss_of_etcd` covers a lost etcd, and
`test_fsck_waits_for_a_delayed_deletion_after_a_restore_without_the_bucket` a mistyped prefix too. These accept the loss of
that data; `test_deletion_that_is_delayed_past_the_loss_of_etcd_deletes_nothing`, an expected failure, does not.
