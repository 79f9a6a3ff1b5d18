# The recovery of a copy marks the original prefix as moved

**Open.** Found by a language model that tested the refusal of a former S3 prefix. A regression: release 0.5.0 recovers the original.

An operator rehearsed a recovery: a copy of the prefix at the same endpoint, a second etcd, and `metadata restore --from-store` with the copy's `s3.prefix`. That command wrote `moved.json` into
the prefix of production, which went on committing with no warning. When production later lost its etcd, its recovery was refused: `is an outdated copy: the cluster has moved to` the copy.
A recovery from the copy, as the message suggests, succeeds without every commit since the rehearsal. The right step, deleting `moved.json`, is described as giving up commits.

**Cause.** The restored etcd adopts the copy, and `S3Location::notify_previous_prefix` writes to the prefix in the restored record. The notice's sequence includes the restore's offset,
a time in microseconds, so the log of production never reaches it.

**Test.** `test_recovery_of_a_copy_leaves_the_original_recoverable`, an expected failure.
