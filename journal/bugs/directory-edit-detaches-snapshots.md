# After the edit of a directory, its snapshots do not follow a rename (open)

**Found by** a language model that tested edits without having written them.

**Symptom.** After `snapshot create run best`, an edit of `run` and `mv run final`, `final` has no snapshot. No data is lost: it is a detached snapshot of `run`.

**Cause.** A snapshot follows the inode of its directory. An edit replaces that inode, after which only the original path locates the snapshot.

**Test.** `test_snapshot_follows_the_rename_of_an_edited_directory` (xfail).
