# A handle from 0.3.0 got a false `ESTALE`

**Found by.** A model that tested the fixes of this release without having written them.

**Symptom.** A file was open across the upgrade, and a file of another owner replaced it. The writer was allowed to write that
too, but its `fsync` failed, with no draft.

**Cause.** The state of 0.3.0 has no credentials of a file's writers, and unknown writers are refused.

**Fix.** The new process derives them from the openers of the handles. That replaces the special case for unknown writers in
`record_writer`. If the opening thread has exited, only its primary group is known.

**Test.** `test_file_that_is_open_across_the_upgrade_commits_to_a_replacement_with_another_owner` in
`tests/integration/maintenance/test_upgrade.py`.
