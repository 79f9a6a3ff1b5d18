# The collection of an edit removes files that its user could not remove

**Found by** a language model that tested edits without having written them.

**Symptom.** A user may write to a directory and to its parent, but not to a subdirectory of another user. `rm -r` fails. The user renames the directory
into an edit that then fails, or replaces its working copy with an empty directory in two edits. Collection removes the other user's files.

**Cause.** A rename needs no permission below the directory, and the collector removes everything in an ended edit without a check.

**Fix.** The rename of a directory into an edit gives `EXDEV`, so `mv` copies it. A file needs no such rule: whoever can move it can remove it. And the result of a directory's edit must have each entry that
the user may not remove. Entries are matched by their name, their owner and that of their directory, and not by path, because the user may rename a protected directory.

**Test.** `test_edit_removes_no_file_that_its_user_could_not_remove`.
