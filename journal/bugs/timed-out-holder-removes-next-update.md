# A holder whose lock had timed out removed or moved the next holder's update

**Found by.** A model that tested [the fix for a rename over that update](timed-out-holder-renames-over-locked-file.md). Release 0.3.0 has this fault too.

**Symptom.** A shell locked a file, and its mount was paused for over 20 s. Another host locked and changed the file. The shell then saved with `install`, `mv --backup`,
or `rm` and `mv`, which succeeded.

**Cause.** An unlink was not compared with the caller's grants. Neither was the rename of an open file to an unused name, and the lock's descriptor keeps the file open.

**Fix.** Both have the check of any other rename, and give `ESTALE` if a later holder has committed the head. No head has a later grant than a valid one.

**Cost.** While any process of the host has an exclusive lock, an unlink reads its caller's ancestors from `/proc`, as an open does. A holder's unlink also reads the directory's inode. Neither was measured.
A process that has lost a lock cannot remove what a later holder has written until it closes the lock's descriptor.

**Test.** `test_holder_whose_lock_has_timed_out_cannot_remove_or_move_the_next_update`.
