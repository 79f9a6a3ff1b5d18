# A directory edit makes a private file readable in a snapshot

**Found by** a language model that tested release 0.5.0.

**Symptom.** A file was renamed after a snapshot and got mode 0600, which hid it there. After two edits of its directory, every user could read it in the snapshot again.

**Cause.** The check followed a rename by the inode ID, which an edit changes.

**Fix.** The inodes that edits put in one another's place form a lineage (`metadata/edit/lineage.h`), and a key leads from the first to each later one. The check also applies the mode of the
present inode of the lineage. A file or directory that is renamed inside the working copy to a new name now keeps its history and snapshots in the same way.

**Cost.** One more key for each file and directory of an edited tree. An edit by a mount of release 0.5.0 writes none, and a removal there leaves the key behind.

**Tests.** `test_renamed_private_file_stays_hidden_in_a_snapshot` and `test_history_follows_a_rename_in_the_working_copy`.
