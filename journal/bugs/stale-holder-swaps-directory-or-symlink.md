# A holder whose lock had timed out moved the next holder's directory, or replaced its symlink

**Found by** a model that tested the system without having written it. Release 0.3.0 loses the update too.

**Symptom.** Under a lock file, jobs published a checkpoint by `mv ckpt old; mv new ckpt`, or by renaming a symlink over `latest`. The first mount was paused for
over 20 s. Its swap then replaced the second host's checkpoint with no error.

**Cause.** A rename is compared with the [guard locks](lost-lock-commits-guarded-file.md) of a commit, and only regular files have commits.

**Fix.** From format 4, the attributes of any other inode store the locks of its creation or last rename, and the existing check reads them. Only a caller
with an earlier grant of the same lock is refused.

**Cost.** One optional stored field. While a host has an exclusive lock, `mkdir`, `symlink` and `mknod` read their caller's ancestors in `/proc`; that time was not measured.

**What that missed.** The swap succeeded if the next holder had only read the directory or symlink, or had only saved files in the directory. A former holder could
also replace a file that the next holder had written before its lock and renamed under it, and remove its empty directory.

**Failed attempt.** A build that checked the directory's entries refused the move after a save directly in it, and missed one in a subdirectory. A scan of the
whole tree has no bound, and the kernel holds a mount-wide lock during a move between directories. A read leaves no record in etcd at all.

**Second fix.** From format 5 the check no longer asks what the next holder did, only whether there was one: see [lock tokens](../lock-tokens.md). The former holder's rename,
unlink and `rmdir` give `ESTALE`, for unrelated names too, until it unlocks or closes the lock file.

**Tests.** `test_former_holder_cannot_move_a_directory_or_symlink_of_the_next_holder`, `test_former_holder_cannot_move_a_directory_in_which_the_next_holder_has_saved`,
`test_former_holder_cannot_remove_a_staged_file_or_an_empty_directory_of_the_next_holder`, and `test_holders_swap_a_directory_and_a_symlink_in_turn` for correct jobs.
