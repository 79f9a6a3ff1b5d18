# A holder whose lock had timed out renamed over the next holder's update

**Found by.** A model that followed a tester's lead: a host that learns of a timeout only after a metadata restore takes the lock for lost in that restore, and reclaims it.

**Symptom.** A process locked a file, and its mount was paused for over 20 s. Another host locked and changed the file. The first process then saved by a rename
over it, which succeeded. Its commits to that file gave `ESTALE`, as did its commits and renames under a separate lock file.

The lead itself did no further harm. The host does reclaim the lock, but that key permits no commit, and each result was the same with and without a restore.

**Cause.** A rename compared the head's grant on the locked file only with the grants that [a crash had lost](crash-forgets-lost-lock.md).

**Fix.** It compares every grant of its caller, since the host may not know yet of the timeout. No head has a later grant than a valid one.

**Cost.** None was measured. It makes no further request.

**Test.** `test_holder_whose_lock_has_timed_out_cannot_rename_over_the_next_update`.
