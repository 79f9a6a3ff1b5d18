# `recover --new-cluster` failed halfway above half of the quota

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** With live metadata at 72% of the quota, the recovery ended with "database space exceeded". `recover
--trust-disk` then deleted the only complete copy.

**Cause.** The recovery writes every key again on a private port, where nothing compacted. Any start removed
`recovery.backup`.

**Fix.** The private etcd has four times the quota, is compacted before and after the restore, and is defragmented if
its file is large. `--trust-disk` is refused while that backup exists. The backup is now removed before the request, so
that a crash between the two cannot leave it for a later recovery to restore.

**Test.** `test_new_cluster_recovers_metadata_of_over_half_the_quota` and
`test_trust_disk_is_refused_during_an_unfinished_recovery` in `tests/integration/faults/test_etcd_recovery.py`.
