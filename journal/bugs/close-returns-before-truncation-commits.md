# A close returns before its truncation is committed

A known limit of 0.3.0, reproduced by a model that had not written the release.

**Symptom.** A process that held a revoked descriptor truncated the file to 0 through another, and its `close` returned
before the commit. A crash of the mount then lost the truncation.

**Cause.** The close of an emptied file is deferred while the closer has a duplicate, and the revoked descriptor counts
as one.

**Open.** No fix has been attempted. One would subtract the closer's revoked descriptors.

**Test.** `test_close_beside_a_revoked_descriptor_waits_for_the_commit_of_its_truncation`, an expected failure.
