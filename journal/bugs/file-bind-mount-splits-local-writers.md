# A bind mount of a file and the file's name become two open files

**Found by.** A language model that tested the code without having written it.

**Symptom.** A container had one file as its volume, and a private mapping of it without a descriptor. Another host committed, a local
process opened the file by name, and the mapping ended. Twelve seconds later a process wrote to the file by name. A new open in the
container did not read that write. The container then wrote and synced another range, and the first process's `fsync` dropped that,
as if the two were on different hosts. No call failed.

**Cause.** The lookup supersedes the mapping's kernel inode, which the bind mount keeps for good. `FileOpener::open_by_path` admits a
superseded node if the open has no lookup. `InodeTable::open_node` makes it current again only if the current node has no open file.
Otherwise it creates a second `OpenFile` for the same inode, with its own base and unsynced writes.

**Partial fix.** Two kernel inodes cannot share an open file, because each has its own page cache and inode lock. So a writable open of the superseded one gives `ESTALE`
while the current one has a writer or changes. Otherwise it becomes the current one, and later writers by name join it.

**Open.** That error, and a reader on one side still misses the other side's writes until it reopens the file after their commit. While the mapping lives, a writer through the
bind mount works on the old revision. Bind-mount the directory.

**Tests.** `test_writer_through_a_superseded_bind_mount_is_refused_beside_one_by_name` and `test_writer_by_name_joins_one_through_a_superseded_bind_mount`.
`test_bind_mount_shares_the_open_file_of_its_host_after_a_mapping_has_ended` is an expected failure.
