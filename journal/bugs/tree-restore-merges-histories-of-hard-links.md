# A restore of hard links cost one of the replaced files its head

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** `best` and `last` were one file in the snapshot and two afterwards. After the restore, retention deleted
the replaced `best`.

**Cause.** One inode has one history, so the two merge, and all of `last`'s revisions were newer.

**Fix.** Before such a merge, the restore commits each replaced head again, which makes it one of the newest. A replaced
head now also ranks by the time of its replacement.

**Cost.** One more revision for each of those files.

**Test.** `test_restore_of_hard_links_keeps_the_head_of_each_replaced_file` in
`tests/integration/maintenance/test_restore_targets.py`.
