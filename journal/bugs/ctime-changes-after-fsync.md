# The ctime of a synced file changes with no call

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** A second after an `fsync`, the ctime on the writer's host had changed in 22 of 200 closed files, and in all 200 open
ones.

**Cause.** By reading: the commit stores its own time, but `InodeTable::record_commit` keeps that of the last write until the next
fetch.

**Fix.** **Open; no fix was built.** The commit's result would have to carry that time.

**Test.** `test_ctime_after_fsync_is_the_stored_one`.
