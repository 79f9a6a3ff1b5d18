# The versions of the anchor stopped all commits

Found by a language model that tested release 0.5.0. In a bucket with versioning, each append left a version of `anchor`. Latency grew, a server's limit refused further puts, and `status` succeeded.

**Fix.** After 16 puts that returned a version ID or failed, a writer's background thread deletes the noncurrent versions. `status` [tests an append](no-log-service-leaves-updates-unconfirmed.md).

**Cost.** Two requests for 16 appends and two more permissions, only with versioning.

**Test.** `test_old_versions_of_the_anchor_are_deleted_from_a_bucket_with_versioning`.
