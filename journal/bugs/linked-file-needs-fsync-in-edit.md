# A write to a file that was linked into an edit needs an fsync

**Found by** a language model that tested the [fix for the policy of a linked file](link-into-edit-disables-fsync-policy.md), whose journal names this cost.

**Symptom.** With `commit=fsync`, an edit's command ran `cp -al`, appended to the link and exited with 0. The edit failed with `has writes to inode ... that were
not committed`, and published nothing. Release 0.5.0 publishes it. The move of a file with a second link into the edit has the same effect.

**Cause.** `inherit_parent_policy()` leaves the `commit` key of such a file, so its close commits nothing.

**Status.** Open. Sync the file, or copy it with `cp -a`.

**Test.** `test_edit_publishes_an_unsynced_write_to_a_copied_or_linked_file`, an expected failure.
