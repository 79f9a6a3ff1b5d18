# A tree's restore keeps the unsynced writes of an idle local process

**Found by.** A language model that tested the code without having written it.

**Symptom.** An idle process, such as a notebook, had changed a `numpy.memmap` without a flush. `sparsefs restore run best` on its
host printed `0 file(s) changed`. The host still read the changes, and the process's exit committed them. After a flush, the restore replaces
the file. The manual says to stop the tree's writers first, but also that a file with unsynced writes is replaced by a clone.

**Cause.** `find_pending_writes` (`src/cli/tree_copy.cc`) uses the `holders` query, which reports only the `unsynced/` keys in etcd.
With the default policy a living writer has none. `compare_files` compares the heads, so a file of the same size looks unchanged.

**Fix.** The query also reports a file that is dirty on this host, or has a handle that can map it for writing.

**Test.** `test_tree_restore_replaces_a_file_with_unsynced_writes_of_an_idle_process` in
`tests/integration/maintenance/test_restore_beside_writes.py`.
