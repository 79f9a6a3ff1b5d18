# A restored directory stayed empty on the host that had removed it

**Found by.** A model that tested the operator's tools without having written them.

**Symptom.** A host removed a process's working directory, and a restore of the metadata brought it back. On that host it listed as empty, with no
error, also after that process had exited.

**Cause.** `rmdir` and a rename over a directory mark the kernel's inode as dead, and the lookup after the restore returned the same node ID.

**Fix.** Both calls supersede the directory's node, and remove it from the recovery table. A model that tested the first version found that a crash
made the node current again.

**Test.** `test_restored_directory_has_its_entries_beside_a_process_in_the_removed_one`.

**A cost of that removal,** which a model found: after a crash, `stat` of a removed working directory gave `ENOTCONN`, because the kernel still asks for
its attributes. The directory now stays in the table, marked as removed, and is restored as a superseded node. The table also has each directory's mode,
owner and times, since etcd has none for a removed one. Without them, one that another host had removed came back with mode 0.
`test_removed_working_directory_has_attributes_after_a_crash` has both cases.
