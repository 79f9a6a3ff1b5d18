# The collection of an edit deletes the files that a rollback has restored

**Found by** a language model that tested the system without having written it, by reading `edit_collection.cc`.

**Symptom.** A directory is backed up and then edited twice, so maintenance removes its first tree. The operator rolls back to the backup during that removal.
The rollback succeeds, and the directory is complete. Maintenance or `gc` then unlinks files of the live directory, with their histories. `status` succeeds.

With default settings and no signal, 4,950 and 5,446 of 6,000 files remained. With maintenance paused during the rollback, 216 and 395 of 600 did.
A rollback after the end of the removal kept all. Another rollback brings the files back, while the backup exists.

**Cause.** `EditCollector::collect_edit` decides once that a tree is garbage, and `remove_entries` then lists and unlinks by inode ID. No unlink is conditional on the edit's record or on the
restore generation, and `EtcdClient` follows a new generation. After the rollback those IDs belong to the live tree. The pass ends early only by chance, if a resent unlink finds its request slot gone.
The history trimmer and the sweep have such conditions.

**Fix.** Every update of the collector is conditional on the creation of the edit's record, which a restore repeats.

**Test.** `test_collection_of_an_edit_keeps_the_tree_that_a_rollback_has_restored` in `test_edits_beside_rollbacks.py`.
