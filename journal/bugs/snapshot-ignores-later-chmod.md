# A snapshot stayed readable after `chmod 600`

**Found by** a language model that tested release 0.4.0 without having written it.

**Symptom.** The owner made a file private. Other users still read it in an earlier snapshot.

**Fix.** An open, a lookup or a listing in a snapshot also checks the present permissions of that inode, or of the file that has its name if it was removed. Root and
the owner at the time of the snapshot are exempt, so they can undo a mistaken `chmod` by `restore`.

**Rejected.** Showing the narrower mode in `stat`. `restore` and `diff` read the modes from there, and would lose the old one.

**Cost.** For other users, one read of etcd for each component of a path in a snapshot.

**Limit.** A removed file has no present permissions. Delete the snapshot to hide it.

**Test.** `test_chmod_hides_a_file_in_a_snapshot_from_all_but_its_owner`.

**Two gaps, found by another language model and fixed.** `sparsefs.clone` of a snapshot's directory checked only the modes in the snapshot. And the edit of a directory gives its
files new inodes, so the check found the replaced file or none. It now follows the path through replaced and removed directories, at the cost of reading each ancestor.
The tests are in `test_edit_permissions.py`.
