# The test of a backup took production's metadata log during an upgrade

**Found by** a language model that tested release 0.5.0.

**Symptom.** While production was at format 4, a read-only mount of a backup in a second etcd raised that copy to format 5, and the copy created the anchor in production's store.
Production's saves then gave `EIO`. On S3, the copy's `gc` deleted synced data.

**Cause.** `MetadataLog::prepare_store` checked that the store can hold an anchor, but not that it works for this etcd.

**Fix.** Without an anchor, the version rises only after `check_store_owner`: every serving node has reported to this etcd, or this etcd owns the S3 prefix. With an anchor it rises as before,
because only the log can tell an etcd from an old disk that it is outdated.

**Cost.** On S3, a cluster that was restored at format 4 stays there until `metadata claim-bucket`. None on the delta cycle.

**Test.** `test_copy_of_a_backup_does_not_take_the_log_during_an_upgrade`, on both backends.
