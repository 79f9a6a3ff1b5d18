# An open just after a kill read the killed process's stores

**Found by.** One failure of `test_open_during_the_exit_of_a_killed_child_does_not_see_its_stores`, with two mounts, beside two builds. 98 later runs passed.

**Effect.** A parent holds the file open, and kills its child, which has stored to a mapping and whose exit waits for another file. An open directly after the `kill` read
those stores. The mount discarded them afterwards, and the new descriptor then gave `EIO`.

**Cause.** Unknown. The open should wait in `WriterInspector::wait_for_dying_writers` until the discard. Either the child was missing from the faulting processes, or it
did not look dying. Whether release 0.4.0 has the race is unknown too.
