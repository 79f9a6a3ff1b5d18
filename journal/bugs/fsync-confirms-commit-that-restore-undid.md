# An `fsync` confirmed a commit that a restore had undone

**Fixed in 0.5.0.** A recovery from [the metadata log](../recovery-from-log.md) undoes nothing. If etcd is silent, an idle `fsync` looks for a rollback in the anchor, and fails if that is silent too. The test is
`test_idle_fsync_asks_the_store_while_etcd_is_silent` in `tests/integration/maintenance/test_log_recovery.py`. It remains below format version 5.

The rest describes release 0.4.0.

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** A job had a file open whose commit was newer than the restored backup. Its `fsync`, `close` and rename
succeeded, and put an empty file over a checkpoint.

**Cause.** An `fsync` with nothing new did not check its base. A missing history entry counted as trimmed.

**Fix.** If the pin of the file's base cannot be renewed, `fsync` reads the head. It gives `EIO` if that key was
created after the commit, or is gone. So does a fenced host's `fsync` of a file that another host has removed.

**Mistake.** The first fix checked only commits of the same open. A model that tested it closed and reopened the file.

**Second fix.** A repeated `fsync` sent no request, and so succeeded until the mount's next heartbeat. An `fsync` that commits nothing
now checks the pin first. That costs one read of etcd, and [up to 5 s for each call in an outage](empty-fsyncs-block-writes-in-outage.md).

A model that tested the first fix saw that it missed a truncation to 0: a revision without chunks was always pinned again. Its pin is now lost
if the restored head is older.

**Limit.** The loss of commits since the backup stays. If etcd does not answer that read, the `fsync` succeeds: an error would fail
every job that syncs an unchanged file during an outage (`test_repeated_fsync_fails_after_a_restore_that_the_mount_could_not_observe`, an expected
failure). From reading, so does that of an empty file which the restore has removed, or which has a later commit. A `close` with nothing new does not check.

**Tests.** `test_fsync_fails_after_a_restore_has_undone_its_commit`, `test_fsync_fails_after_a_restore_has_undone_its_truncation` and
`test_repeated_fsync_fails_directly_after_a_restore_has_undone_its_commit`.
