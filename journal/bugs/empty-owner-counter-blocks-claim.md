# An empty owner counter stopped `gc` and `claim-bucket`

**Found by** a model that tested the [owner counter](copied-etcd-disk-owns-bucket.md).

**Symptom.** With an empty object `owners/ETCD_ID`, both commands failed with HTTP 416, so no command could repair it.

**Cause.** S3 refuses a range of an empty object, and only a body that was read counted as corrupt.

**Fix.** That reply first counted as a corrupt counter, which `claim-bucket` replaced. Now the [value is in the key](stale-counter-accepts-old-disk.md), and the body is ignored.

**Test.** `test_empty_owner_counter_object_blocks_no_command` in `tests/integration/maintenance/test_blocked_collection.py`.
