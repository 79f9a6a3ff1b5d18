# A full bucket stayed full after `rm`

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** `gc` kept the automatic backup with all of its data, and exited with 0.

**Cause.** MinIO reports a nearly full disk as an internal error, which counted as an outage. And a refused list entry
of a backup did not count as a full store.

**Fix.** Both count as a full store, so the old backup is deleted first.

**Test.** `test_full_bucket_releases_the_automatic_backup` in `tests/integration/faults/test_s3_replies.py`.
