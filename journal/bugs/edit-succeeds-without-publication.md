# An edit succeeds without a publication if its result disappears (fixed)

**Found by** a language model that tested the system without having written it, by reading `edit_publisher.cc`.

**Symptom.** `sparsefs edit DIRECTORY` exits with 0, and every host reads the old files. The save is lost with no error. One of these happens between the creation of the result and the exchange,
a period that grows with the number of entries:

- The metadata is rolled back to a backup from before the result. The manual says that a restore fails the running edits.
- The publishing mount is paused for longer than `maintenance.fence_timeout`, and maintenance removes the edit.

**Cause.** `is_published` is true whenever the entry `result-ID` does not name the result. That holds after the rename, but also if the entry or the whole edit is gone. `rename_result` calls it
after `kNotFound`, which `check_edit_is_live` gives for an ended edit, and returns success. The edit of a new name takes the same path.

**Fix.** A missing entry counts only if the result's inode still exists, or the edit is live. Otherwise the edit has failed, or for a repeated request its outcome
is unknown. It costs nothing on success.

**Test.** `test_edit_fails_if_a_rollback_removes_its_result_before_the_exchange` in `test_edits_beside_rollbacks.py`.
For the collection, `test_edit_that_is_collected_during_its_publication_fails`.
