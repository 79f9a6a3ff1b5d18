# A killed logger revoked the others of its host

**Found by.** A model that tested the system without having written it. Release 0.3.0 does not have this fault.

**Symptom.** Two hosts appended to one log. A worker was killed, its commit met the other host's, and another logger of
its host got `EIO` for every later row.

**Cause.** Each discard had come to revoke [all writable handles](fsync-succeeds-after-failed-close-of-worker.md).

**Fix.** A write-only `O_APPEND` handle without changes survives the failed commit of an ended process. It cannot have
read the lost rows, and its next `fsync` still reports the discard. No cost.

**Test.** `test_failed_commit_of_a_killed_logger_does_not_revoke_another`.
