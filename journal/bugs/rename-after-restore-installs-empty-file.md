# After a metadata restore, a rename puts an empty file over a checkpoint

**Fixed in 0.5.0.** A [rollback](../recovery-from-log.md#rollback) writes an `unsynced/` key for each commit that it undoes, so the rename gives `EIO`. That error also hits one harmless rename of such a file. The test is
`test_rename_fails_for_a_closed_file_whose_commit_a_rollback_has_undone` in `tests/integration/maintenance/test_log_recovery.py`. It remains below format version 5.

The rest describes release 0.4.0.

**Found by** a model that tested the operator's tools. Release 0.3.0 has the fault too.

**Symptom.** With the default policy, a backup was taken while a temporary file had no commit. A job synced and closed that file, and the backup was restored.
The job's rename then succeeded, and replaced an intact checkpoint by an empty file. The old contents stay in the history. With `commit=fsync` the rename gives `EIO`.

**Cause.** Only the base pin of an open file [detects an undone commit](fsync-confirms-commit-that-restore-undid.md). Nothing records the last commit of a closed
file, and the backup does not distinguish an unfinished first save from an empty file.

**Failed attempt.** The first write to an empty file stored the `unsynced/` key under every policy, so that the backup had it. The rename then gave `EIO`
and kept the checkpoint. But another host's rename of a directory with a new, open log gave `EIO` each time, and succeeds without that change. It also adds
a put to the first save of every file.

**Not tried.** A key with a new cause, which counts only after a restore. It needs a new stored value and the same put.

**Test.** `test_rename_does_not_install_a_closed_file_whose_commit_a_restore_has_undone`, an expected failure.
