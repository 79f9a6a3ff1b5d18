# A backup through a repointed symlink deleted that of another file

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** `metadata backup current/FILE` deleted the previous night's backup, whose file then restored with
unreadable data.

**Cause.** The label that identifies a rewritten file did not resolve symlinks.

**Fix.** It resolves the directory.

**Cost.** A backup that an older release wrote through a symlink is not replaced, and must be deleted once.

**Test.** `test_backup_through_a_repointed_symlink_keeps_that_of_the_other_file` in
`tests/integration/maintenance/test_restore_safety.py`.
