# A collected edit counted as published (fixed)

**Found by** a language model that read release 0.5.0. If an edit of a new name or a directory was collected during its publication, as after the
fencing of its host, it succeeded with nothing published.

**Cause.** A missing entry of the result was taken for the rename that publishes it. Collection removes that entry too.

**Fix.** A missing entry counts only if the result's inode still exists, or the edit is live. Otherwise the edit has failed, or for a repeated
request its outcome is unknown. It costs nothing on success.

**Test.** `test_edit_that_is_collected_during_its_publication_fails`.
