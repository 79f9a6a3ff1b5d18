# A directory was published without the shard that a rollback had undone

**Found by** a language model that tested release 0.5.0.

**Symptom.** The rename of `step.tmp` succeeded although a rollback had removed a synced shard, or brought back the one that it had replaced.

**Cause.** A rollback marked only files that had a head in both states.

**Fix.** It also marks each surviving directory that loses an entry or gets another inode under a name, and the file that returns under that name. The rename of a directory reads the marks of the directories below it.

**Cost.** While etcd has any key of unsynced writes, the rename of a directory reads one more range for each directory below it. The mark of a directory that is removed instead stays in etcd.

**Test.** `test_rename_of_a_directory_fails_once_if_a_shard_was_undone`.
