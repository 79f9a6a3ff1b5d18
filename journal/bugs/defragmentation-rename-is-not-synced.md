# An online defragmentation left its rename unsynced

**Found by.** A language model that read etcd's changelog. No loss was observed.

**Cause.** Before 3.5.37, etcd renames the defragmented database without a sync of `member/snap`. After a power loss the old
file could return, behind a log that has been truncated since. Only the offline path synced the directory.

**Fix.** The supervisor syncs the directory whenever the database file has another inode: after its own defragmentation, and
within a second of one by maintenance or an operator.

**Test.** `test_supervisor_syncs_the_directory_of_a_defragmented_database` traces the call. A power cut cannot show it on ext4,
where a sync of the file also commits the rename.
