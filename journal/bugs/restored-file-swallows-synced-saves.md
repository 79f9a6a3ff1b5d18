# After a metadata restore, synced saves to a file went nowhere

**Found by.** A model that tested the operator's tools without having written them.

**Symptom.** A host replaced or removed a file that a local reader held, and a restore of the metadata brought it back. While the reader lived, each
new save on that host succeeded, `fsync` included, and committed nothing.

**Cause.** The lookup found the reader's node by its inode ID, and the `OpenFile` of that node was still marked as unlinked.

**Fix.** A lookup that finds such a node creates another. The old handles keep their removed file.

**Rejected.** Superseding the node at the unlink would make every open that races with a replacement use its one retry.

**Test.** `test_save_to_a_restored_file_commits_beside_a_reader_of_the_removed_one`.
