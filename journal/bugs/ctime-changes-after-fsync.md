# The ctime of a synced file changed with no call

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** A second after an `fsync`, the ctime on the writer's host had changed in 22 of 200 closed files, and in all 200 open
ones.

**Cause.** The commit stores its own time, but `InodeTable::record_commit` and the kernel kept that of the last write until the next
fetch.

**Fix.** The commit's result carries that time, and the commit invalidates the kernel's attributes.

**Cost.** One notification of the kernel for each commit.

**Test.** `test_ctime_after_fsync_is_the_stored_one`.
