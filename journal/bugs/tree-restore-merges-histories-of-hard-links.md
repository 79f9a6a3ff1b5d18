# A restore of hard links cost one of the replaced files its head

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** `best` and `last` were one file in the snapshot and two afterwards. After the restore, retention deleted
the replaced `best`.

**Cause.** One inode has one history, so the two merge, and all of `last`'s revisions came first.

**Fix.** A replaced head [ranks by the time of its replacement](retention-deletes-previous-head.md), so each is among
the newest.

**Failed attempts.** The first fix committed each replaced head again before the merge. A second tester showed that this
stopped the restore at an empty file or a running program, and changed a file that was linked from outside the tree. The
new ranking had made it needless.

**Test.** `test_restore_of_hard_links_keeps_the_head_of_each_replaced_file` in
`tests/integration/maintenance/test_restore_targets.py`.
