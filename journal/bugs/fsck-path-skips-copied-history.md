# `fsck PATH` skipped revisions that came from a hard-linked file

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** It exited with 0 although one of them was unreadable.

**Cause.** A copied entry was attributed to the inode that had received the commit.

**Fix.** It is attributed by its segment.

**Test.** `test_fsck_of_a_path_covers_its_copied_history` in `tests/integration/maintenance/test_history_order.py`.
