# `revision_path` leaves the watched file

**Found by** a language model that tested release 0.5.0 without having written it.

**Symptom.** After a `chdir`, or a change of the watched symlink, `commit.revision_path` gave `ENOENT`.

**Cause.** It resolved the path again at each use.

**Fix.** A commit keeps the path that the watch resolved at its start.

**Test.** `test_revision_path_does_not_depend_on_the_working_directory_or_a_symlink`.
