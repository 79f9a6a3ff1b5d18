# A writer that is open during the edit of its directory commits to the replaced tree (open)

**Found by** reasoning about the design, and reproduced by a language model that tested edits without having written them.

**Symptom.** A process has a file open for writing, such as a log beside the shards. An edit of the directory succeeds, and so does the process's later `fsync`.
The path lacks those writes. They are in `.sparsefs/previous` until the next edit.

**Cause.** The edit exchanges the tree for one with new inodes, and compares only committed state. A commit is not conditional on the ancestors of its file.

**Possible fix, not built.** Mark the files of the replaced tree, so that their commits give `ESTALE`.

**Remedy.** Keep logs outside the edited directory, and let every other writer use `edit`.

**Test.** `test_fsync_of_a_file_that_was_open_during_the_edit_reaches_its_path_or_fails` (xfail).
