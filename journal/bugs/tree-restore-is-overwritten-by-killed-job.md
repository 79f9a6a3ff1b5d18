# A killed job's half save lands after a tree restore

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** The restore reports no change, and the background commit of the killed job then replaces the file.

**Cause.** The head still equals the snapshot's, so the restore skips the file, and the commit finds its base.

**Fix.** **Open; one fix was built and undone.** It committed the head of each unchanged file that a host held again, so that the
background commit lost its base. That passed the test, but the holders do not say who writes. A model that tested it found that a mere
reader then cost the file its oldest revision, and that a live job's later stores to a mapping became a draft. Replacing each held
file has the same faults, and takes the inode of a lock file. A fix needs a mark that affects only the changes which precede the restore.

**Test.** `test_restore_outlasts_the_background_commit_of_a_killed_job` in
`tests/integration/maintenance/test_restore_targets.py`, an expected failure.
