# The recovery of a copy marked the original prefix as moved

**Found by** a language model that tested the refusal of a former S3 prefix. It was a regression of that fix, and in no release.

**Symptom.** An operator rehearsed a recovery with a copy of the prefix and a second etcd. Production's later recovery was refused as outdated, and named the copy.

**Cause.** The restored etcd adopted the copy, and wrote the notice of a move to the original. Its sequence included the restore's offset, so production's log never reached it.

**Fix.** The notice is named after its restore generation, and a recovery reads only that of the log's generation.

**Test.** `test_recovery_of_a_copy_leaves_the_original_recoverable`.
