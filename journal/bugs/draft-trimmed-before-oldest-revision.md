# A draft was trimmed early, and `log` marked false conflicts

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** A draft went after 8 newer commits, although an older revision stayed as the synced one. After a rename
over a hard-linked file, `log` noted conflicts that never happened.

**Cause.** Drafts were selected in the loop that stopped at the last counted head. A segment of copies holds the commits
of several inodes, and was read as one chain.

**Fix.** Drafts are selected once all retained heads are known. The previous head is tracked for each inode, and in a
copy is at least the base.

**Cost.** A draft can stay longer, within the same limits of count and space.

**Test.** `test_draft_stays_while_an_older_revision_does` and `test_copied_history_marks_no_false_conflict` in
`tests/integration/maintenance/test_history_order.py`.
