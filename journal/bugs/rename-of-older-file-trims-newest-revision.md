# Retention deleted the newest synced revision after a rename

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** After `mv model.backup model` of a file with 8 revisions, the next pass deleted every revision of the
replaced file, the newest synced one included.

**Cause.** Retention counted in the order of `log`, which has the file's own revisions first, however old they are. The
copy of a hard-linked file's history took its first 100 entries in the same way.

**Fix.** `rank_entries` serves both. It puts the head first, then the synced revision that had the name last and the one
that was committed last, and then the others by when a commit or a rename took the name from them.

**Failed attempts.** The first fix ranked by commit sequence: see
[retention-deletes-previous-head](retention-deletes-previous-head.md).

**Cost.** None measured. The random model of histories in `history_test.cc` truncated in the order of `log`; it now
computes that time itself.

**Test.** `test_rename_of_an_older_file_keeps_the_newest_synced_revision` and the tests of copied histories in
`tests/integration/maintenance/test_history_order.py`.
