# An `fsync` confirmed a commit that a restore had undone

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** A job had a file open whose commit was newer than the restored backup. Its `fsync`, `close` and rename
succeeded, and put an empty file over a checkpoint.

**Cause.** An `fsync` with nothing new did not check its base. A missing history entry counted as trimmed.

**Fix.** If the pin of the file's base cannot be renewed, `fsync` reads the head. It gives `EIO` if that key was
created after the commit, or is gone. So does a fenced host's `fsync` of a file that another host has removed.

**Mistake.** The first fix checked only commits of the same open. A model that tested it closed and reopened the file.

**Limit.** The loss of commits since the backup stays. A repeated `fsync` sends no request, and so succeeds until the
mount's next heartbeat (`test_repeated_fsync_fails_directly_after_a_restore_has_undone_its_commit`, an expected failure). A `close` with nothing new does not check.

**Test.** `test_fsync_fails_after_a_restore_has_undone_its_commit`.
