# A test etcd claimed the bucket

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** The recovery on S3 deleted `owner.json`, and the first maintenance pass of any restored copy became the
owner and deleted production's data.

**Cause.** A periodic pass made a decision that only the operator can make.

**Fix.** A restored etcd never takes an ownerless prefix. `sparsefs metadata claim-bucket` replaces the deletion. It
cannot be inferred from `restore --from-store`, with which a test may begin too.

**Cost.** One changed step of the recovery.

**Test.** `test_second_etcd_does_not_claim_a_bucket_without_an_owner` in
`tests/integration/maintenance/test_restore_safety.py`.
