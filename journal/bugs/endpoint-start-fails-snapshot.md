# The start of a mount with another S3 endpoint failed a snapshot

**Found by** a model that tested the clients. It is a regression against release 0.3.0.

**Symptom.** Mounts reached one prefix through two endpoints. If one of them started during `snapshot create` or `metadata backup`, that command could fail with
"the S3 location changed". No data was lost.

**Cause.** Such a start rewrites the location record. The put of the image root requires that record to be unchanged since its verification, and had only one attempt.

**Fix.** `publish_image` verifies a changed record and repeats the put until its deadline, as a commit does. After a move to a copy, that verification fails.
Compaction has the same condition, and its next pass repeats it.

**Cost.** One more read of etcd after a refused put.

**Test.** `test_image_verifies_a_location_that_changes_before_its_publication`.
