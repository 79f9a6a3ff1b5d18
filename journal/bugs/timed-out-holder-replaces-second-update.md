# A holder whose lock has timed out replaces an update that followed a rename (open)

**Found by** a model that tested [the fix for the first update](timed-out-holder-removes-next-update.md).

**Symptom.** A shell locked the data file itself, and its mount was paused for over 20 s. On another host, one holder saved by a rename, and the next in place. The
shell's `mv`, `install` or `rm` then succeeded, and both updates were gone, in every run.

**Cause.** A commit under a lock on the file itself records that lock's inode and no name. The shell's lock is on the replaced inode, so nothing matches.

**Why it stays.** No fix was attempted. The commit would have to keep the record of the replaced file's lock.

**Test.** `test_holder_whose_lock_has_timed_out_cannot_replace_an_update_that_followed_a_rename`, an expected failure.
