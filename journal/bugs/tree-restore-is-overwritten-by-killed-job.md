# A killed job's half save lands after a tree restore

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** The restore reports no change, and the background commit of the killed job then replaces the file.

**Cause.** The head still equals the snapshot's, so the restore skips the file, and the commit finds its base.

**Failed attempt.** The first fix committed the head of each unchanged file that a host held again, so that the
background commit lost its base. That passed the test, but the holders do not say who writes. A model that tested it found that a mere
reader then cost the file its oldest revision, and that a live job's later stores to a mapping became a draft. Replacing each held
file has the same faults, and takes the inode of a lock file.

**Fix.** A background commit stores a key before it uploads, which the commit deletes. The restore replaces a file whose holder has such a key,
so that commit loses its base. Readers and living writers have none. It needs format version 4.

**Cost.** One etcd write for each background commit, and one query for each file of a restore.

**Limit.** A host that [cannot reach etcd](slow-etcd-drops-unsynced-key.md) stores no key.

**Test.** `test_restore_outlasts_the_background_commit_of_a_killed_job`.
