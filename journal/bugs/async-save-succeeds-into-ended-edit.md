# A save succeeded into an edit that had ended (fixed)

**Found by** a language model that tested release 0.5.0. An `async_save` that outlived its block got no error, and its data was never published.

**Cause.** A working copy stayed writable until its collection.

**Fix.** Before it reads the working copies, the publication gives them the marks of a replaced tree. Each later commit or change of a
name gives `ESTALE`. The edit still publishes what it had, because it cannot know that a save is unfinished. A mount of 0.5.0 ignores these marks.

**Rejected.** Refusing files that are still open would break ranks that keep their mappings. Removing the copy takes a transaction for each file.

**Cost.** One transaction for each 117 entries, one more listing of each part, and two more reads of a directory tree.

**Tests.** `test_change_of_a_published_working_copy_fails` and `test_writer_that_outlives_the_edit_cannot_change_the_file`.
