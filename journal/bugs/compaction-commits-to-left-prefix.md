# A compaction across a move of the S3 prefix made a synced file unreadable

**Found by** a model that tested 0.4.0 before its release.

**Symptom.** Maintenance was in a compaction when a mount moved the cluster to a copy of the prefix. It then replaced a head by chunks that
only the old prefix had. Backups and snapshots published their images in the same way.

**Cause.** Only a mount's commit had the [condition on the location](moved-prefix-still-accepts-commits.md).

**Fix.** The replacement of a head or of a history entry requires that the location's record is older than its upload pin. A backup or a
snapshot verifies the location after its last put, and is published only if the record is unchanged since then.

**Cost.** The start of a host with another endpoint for the same bucket also changes the record, so a running compaction batch is repeated.
An image needs one more etcd read.

**Tests.** `test_compaction_replaces_no_head_with_chunks_of_a_former_prefix` and `test_image_in_a_former_prefix_is_not_published`.
