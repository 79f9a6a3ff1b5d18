# `clone` of a file that its host edits was a mixture

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** A clone of a file over 1 GiB had bytes of several revisions, and was marked as synced.

**Cause.** It copies 1 GiB a call from a handle that follows the host's writes.

**Fix.** It compares the size and mtime after each call. If they change, it says so and starts again from the head's
revision file. A source with unsynced writes that does not change meanwhile is copied with them, as before.

**Failed attempts.** The first fix failed for a file with no commit, so a running job's new log made the clone of its
directory fail. A second tester found that.

**Cost.** One `fstat` a call. The clone of a log that grows meanwhile lacks its uncommitted rows.

**Test.** `test_clone_of_a_file_that_this_host_edits_is_one_revision` and
`test_tree_is_cloned_beside_the_writer_of_a_new_log` in `tests/integration/maintenance/test_restore_targets.py`.
