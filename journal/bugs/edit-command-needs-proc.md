# The edit and merge commands need /proc (fixed)

**Found by** a language model that tested the fixes of others. In a mount namespace without `/proc`, `sparsefs edit` and `sparsefs merge`
exit with 1 and "cannot read the symlink /proc/self/fd/3". Those of release 0.5.0 work there.

**Cause.** `read_directory_path` (`src/cli/resolved_path.cc`) has no other way to learn the path of a directory.

**Fix.** Both clients first try `realpath`, and accept its result if an open of that finds the same directory. Only after another host's rename do they need `/proc`.

**Test.** `test_edit_command_works_without_proc`.
