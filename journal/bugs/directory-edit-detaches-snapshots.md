# After the edit of a directory, its snapshots do not follow a rename

**Found by** a language model that tested edits without having written them.

**Symptom.** After `snapshot create run best`, an edit of `run` and `mv run final`, `final` has no snapshot. No data is lost: it is a detached snapshot of `run`.

**Cause.** A snapshot follows the inode of its directory. An edit replaces that inode, after which only the original path locates the snapshot.

**Fix.** Before the exchange, the edit stores a key from each directory on a snapshot's path to the one that takes its place, if that has the same owner. The successor has no path until the exchange,
so the switch needs no part of that transaction. Rewriting the snapshot's root was rejected: its deletion and its clones are conditional on that key.

**What remains.** A snapshot that is created during the publication stays at its path, as before.

**Test.** `test_snapshots_follow_the_renames_of_an_edited_directory`.
