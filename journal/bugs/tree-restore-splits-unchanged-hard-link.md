# A restore split the hard link of an unchanged file

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** A name outside the tree stopped following the file.

**Cause.** Only a file with one link was skipped.

**Fix.** An unchanged file stays, for one of its names in the tree.

**Test.** `test_restore_splits_only_the_hard_links_that_the_snapshot_lacks` in
`tests/integration/maintenance/test_restore_targets.py`.
