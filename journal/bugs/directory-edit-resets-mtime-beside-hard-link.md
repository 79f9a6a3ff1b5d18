# A directory edit resets the mtime of a directory with a hard link

**Found by** a language model that tested release 0.5.0.

**Symptom.** Each directory that had a second name of a file got the time of the edit.

**Cause.** `TreeCloner` adds such names by `Namespace::link()`, which sets the directory's mtime.

**Fix.** It writes those mtimes again afterwards.

**Test.** `test_directory_with_a_hard_link_keeps_its_mtime`.
