# An open just after a kill read the killed process's stores

**Found by.** One failure of `test_open_during_the_exit_of_a_killed_child_does_not_see_its_stores`, with two mounts, beside two builds. 98 later runs passed.

**Effect.** A parent holds the file open, and kills its child, which has stored to a mapping and whose exit waits for another file. An open directly after the `kill` read
those stores. The mount discarded them afterwards, and the new descriptor then gave `EIO`.

**Cause,** by reading; the failure was not reproduced. An open waits for the dying processes among the file's writers and its faulting processes. The child's close removed it from
the second set before it added it to the first, so an open in between found neither.

**Fix.** The close adds first, and the open reads the writers again after the faulting processes. No test forces that order.
