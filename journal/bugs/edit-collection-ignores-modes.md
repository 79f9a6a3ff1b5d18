# The collection of an edit removes files that its user could not remove (open)

**Found by** a language model that tested edits without having written them.

**Symptom.** A user may write to a directory and to its parent, but not to a subdirectory of another user. `rm -r` fails. The user renames the directory
into an edit that then fails, or replaces its working copy with an empty directory in two edits. Collection removes the other user's files.

**Cause.** A rename needs no permission below the directory, and the collector removes everything in an ended edit without a check.

**Possible fix, not built.** Give `EXDEV` for a rename or a link into or out of an edit, and require that the result of a directory edit keeps each entry that
the user cannot remove. The first would also keep a file that is linked out of a working copy from keeping `conflict=refuse`.

**Remedy.** Set the sticky bit on a shared parent, or take a snapshot.

**Test.** `test_collection_of_an_edit_removes_no_file_that_its_user_could_not_remove` (xfail).
