# An edit overwrote the checkpoint in a renamed parent (fixed)

**Found by** a language model that tested release 0.5.0. During an edit of `latest/model`, another host ran `mv latest archive`. The edit succeeded and replaced `archive/model`.

**Cause.** The edit knew only the inode of the parent. A review also found that the check for a replaced ancestor, which followed the
publication, counted every error as success.

**Fix.** A rename writes the directory's entry again, so the publication fails if an entry between the mount's root and the target is
newer than the edit. Nothing has to be stored. Its transaction is conditional on the nearest six entries; a large merge has no room for
more. Only a deeper path, or a mount of a subdirectory, still needs the later check, whose failure is now an unknown outcome.

**Cost.** Two reads for each directory of the path. An edit by a relative path now also fails if its directory is renamed while it runs.
Beyond six levels, a rename in the milliseconds between the reads and the transaction is missed.

**Tests.** `test_rename_of_a_directory_above_the_target_is_a_conflict`, `test_rename_of_the_parent_directly_before_the_publication_is_a_conflict`
and `test_failed_check_of_the_ancestors_after_the_publication_is_an_unknown_outcome`.
