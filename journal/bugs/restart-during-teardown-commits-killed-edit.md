# A restarted job committed its killed predecessor's half edit

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** In `timeout -s KILL 10 job; job --resume`, the second job opened the checkpoint while the kernel was still
freeing the first one's memory. It read the killed job's deltas, and its `fsync` committed them.

**Cause.** The mount learns of a death from the FLUSH, which follows the release of the memory. Until then the writer
counted as running.

**Fix.** An open asks `/proc` whether a signal is ending any process that may have changed the file, and waits for its
FLUSH. A rename and `truncate` hold locks that this FLUSH can need, so they wait for a second and then give `EIO`,
unless the changes are those of a log. A creation that finds an existing file now settles its failed changes too.

**Rejected.** Recording the death at the open: the stores to its mappings and its last `write` may still be on their
way.

**Cost.** The open of a file with unsynced changes reads `/proc/PID/status` of each writer, and can wait as long as a
killed one takes to exit.

**Mistake.** A model that tested the fix found that it missed a forked worker that had only stored to a mapping. The
open now also checks the processes that have faulted on the file:
`test_open_during_the_exit_of_a_killed_child_does_not_see_its_stores`.

**Test.** `test_open_during_the_exit_of_a_killed_writer_does_not_see_its_edit`,
`test_rename_during_the_exit_of_a_killed_writer_does_not_publish_its_edit`.
