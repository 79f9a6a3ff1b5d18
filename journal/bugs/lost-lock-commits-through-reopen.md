# A host that had lost its lock committed through a new open

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** With `visibility=open`, a paused host lost its lock. It then opened the locked file again, and its save
replaced that of the next holder.

**Cause.** The new open got another kernel inode, whose commits were not conditional on the lock's key.

**Fix.** That of [the unlock that missed a descriptor](unlock-misses-second-descriptor.md).

**Test.** `test_host_that_lost_its_lock_cannot_commit_through_a_new_open`.
