# An empty owner counter stopped `gc` and `claim-bucket`

**Found by** a model that tested the [owner counter](copied-etcd-disk-owns-bucket.md).

**Symptom.** With an empty object `owners/ETCD_ID`, both commands failed with HTTP 416, so no command could repair it.

**Cause.** S3 refuses a range of an empty object, and only a body that was read counted as corrupt.

**Fix.** That reply counts as a corrupt counter, which `claim-bucket` replaces. It has no cost.

**Test.** `test_claim_repairs_an_empty_owner_counter` in `tests/integration/maintenance/test_blocked_collection.py`.
