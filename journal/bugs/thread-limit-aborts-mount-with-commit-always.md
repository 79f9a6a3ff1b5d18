# The first open with `commit=always` aborts a mount at its limit on tasks

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** Every handle gives `ENOTCONN`, and unsynced writes are lost.

**Cause.** That open starts the periodic committer's thread, and nothing catches the exception.

**Fix.** **Open; no fix was built.** The thread could start with the mount.

**Test.** `test_first_open_with_commit_always_does_not_end_the_mount` in `tests/integration/faults/test_task_limits.py`,
an expected failure.
