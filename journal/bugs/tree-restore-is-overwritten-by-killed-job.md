# A killed job's half save lands after a tree restore

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** The restore reports no change, and the background commit of the killed job then replaces the file.

**Cause.** The head still equals the snapshot's, so the restore skips the file, and the commit finds its base.

**Fix.** If a host holds an unchanged file, the restore commits its head again, in place and with the same mtime, and then compares
it once more. The background commit has lost its base, and becomes a draft. With `conflict=refuse` it used to accept an equal
revision as its base, and now requires the same commit.

**Not chosen.** Replacing each held file: a lock file would lose its inode.

**Left.** A file that has never had a commit, that has a set-ID bit, or that the caller may not write is still skipped.

**Cost.** One query for each file, and one more history entry for each unchanged file that is open, also by a reader.

**Test.** `test_restore_outlasts_the_background_commit_of_a_killed_job` in `tests/integration/maintenance/test_restore_targets.py`.
Its case with a set-ID bit is an expected failure.
