# A killed job's half save lands after a tree restore

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** The restore reports no change, and the background commit of the killed job then replaces the file.

**Cause.** The head still equals the snapshot's, so the restore skips the file, and the commit finds its base.

**Fix.** **Open; no fix was built.** Replacing every file that some host holds would also replace those of readers, and
the holders do not say who writes.

**Test.** `test_restore_outlasts_the_background_commit_of_a_killed_job` in
`tests/integration/maintenance/test_restore_targets.py`, an expected failure.
