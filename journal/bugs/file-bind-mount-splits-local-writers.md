# A bind mount of a file and the file's name become two open files

**Found by.** A language model that tested the code without having written it.

**Symptom.** A container had one file as its volume, and a private mapping of it without a descriptor. Another host committed, a local
process opened the file by name, and the mapping ended. Twelve seconds later a process wrote to the file by name. A new open in the
container did not read that write. The container then wrote and synced another range, and the first process's `fsync` dropped that,
as if the two were on different hosts. No call failed.

**Cause.** The lookup supersedes the mapping's kernel inode, which the bind mount keeps for good. `FileOpener::open_by_path` admits a
superseded node if the open has no lookup. `InodeTable::open_node` makes it current again only if the current node has no open file.
Otherwise it creates a second `OpenFile` for the same inode, with its own base and unsynced writes.

**Open.** Bind-mount the directory.

**Test.** `test_bind_mount_shares_the_open_file_of_its_host_after_a_mapping_has_ended` in
`tests/integration/semantics/test_file_bind_mounts.py`, an expected failure.
