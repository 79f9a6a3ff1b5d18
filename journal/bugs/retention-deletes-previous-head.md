# Ranking by sequence deleted the revision that was rolled back to

**Found by.** A model that tested an earlier fix without having written it.

**Symptom.** A good backup was renamed over eight bad revisions. After one more commit, collection deleted the good
revision, and `head~1` was a bad one. Release 0.3.0 kept it.

**Cause.** The first fix of [the order of retention](rename-of-older-file-trims-newest-revision.md) took the commit's
sequence for its age, but a rename makes an old commit current.

**Fix.** An entry's age counts from when it lost the name: the next commit of its file, or the rename that replaced that
file.

**Test.** `test_older_file_that_was_rolled_back_to_outlasts_the_revisions_that_it_replaced` in
`tests/integration/maintenance/test_history_order.py`.
