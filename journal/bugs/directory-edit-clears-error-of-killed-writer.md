# A directory edit clears the error of a killed writer on its own host

**Found by** a language model that tested the fixes of others. A writer of `tree/model` was killed, and its overwrite became a draft.
After an edit of `tree` that did not touch `model`, that host's `fsync`, rename and link of the file, and its rename of `tree`, all
succeeded. Without the edit each gives `EIO`. Another host's rename still fails. Release 0.5.0 has the fault too.

**Cause.** The host's entry in `DiscardTable` belongs to the old inode. The tree cloner passes the `unsynced/` key to the new inode, but
that fails the writer's own host only for an unsynced close under `commit=fsync`. With another policy an `fsync` reads no key.

**Fix.** The publishing mount [moves its entries](directory-edit-clears-error-of-unsynced-save.md) to the new inodes. An edit on another host still clears them.

**Test.** `test_host_of_a_killed_writer_reports_the_discard_after_a_directory_edit`.
