# A shell's lock file gave `ESTALE` with `commit=fsync`

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** Of 80 concurrent runs of `(flock 9; ...) 9>lock`, 2 to 5 failed in the open.

**Cause.** Each unsynced truncation is discarded, which replaces the file's kernel inode. An OPEN whose lookup preceded that
must be repeated, and the kernel repeats it only once. A CREATE that met a local writer used up that repetition too.

**Fix.** The lookup of a repeated open reserves its node ID until the OPEN. A discard meanwhile leaves the kernel inode in place, as
it does beside a reader, and the OPEN replaces its pages and size. That costs one barrier, in that race only.

A stress test of that fix found a second race, in 1 of 1,200 edits: a last close during another open left a discard, which revoked the
new handle after its first write. The open now waits for that discard.

**Wrong guess.** That the cache generation was at fault. It changes only for a revoked `O_RDWR` handle.

**Tests.** `test_concurrent_edits_get_no_error`, `test_concurrent_shell_locks_get_no_error_with_commit_fsync`, `OpenSucceedsIfADiscardFollowsEachOfItsLookups`.

**A lock file with committed bytes** still gave `ESTALE` from `flock`, in about 40 of 60 runs: its unsynced truncation
[depends on the released lock](lock-file-gives-estale-with-commit-fsync.md). A lock is now granted if the file is empty and the locking handle has itself changed it, since nothing of the
earlier holder is left.

**Mistake.** That first applied to any lock call, under every policy. A model that tested it let a holder empty the file, lose its lock and lock again. The call succeeded, and the next unlock emptied
the update of another host; 0.4.0 gives `ESTALE`. It now applies only to a handle's first lock call, with `commit=fsync` (`test_new_lock_does_not_adopt_a_truncation_under_a_lock_that_has_timed_out`).

**Rejected,** by reading. If every truncation to 0 stopped depending on its lock, a later `fsync` could empty the next holder's update. If any handle could take it over, a holder that
never truncated would read an empty file in place of another host's update (`test_lock_does_not_adopt_the_truncation_of_an_earlier_holder`).
