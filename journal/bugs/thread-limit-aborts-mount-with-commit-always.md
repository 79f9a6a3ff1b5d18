# The first open with `commit=always` aborts a mount at its limit on tasks

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** Every handle gives `ENOTCONN`, and unsynced writes are lost.

**Cause.** That open starts the periodic committer's thread, and nothing catches the exception.

**Fix.** `ReservedThread` creates a thread with its owner, and runs the task later. The periodic committer uses it, and so do three other
late starts: the heartbeats and the lock renewal, which start after a handover has committed or failed, and the helper's invalidation
after a crash. A start that is refused any thread exits with a message that names the limits, before it mounts or takes over.

**Tests.** `test_first_open_with_commit_always_does_not_end_the_mount` and `test_new_process_takes_over_only_if_it_has_enough_tasks` in
`tests/integration/faults/test_task_limits.py`. The second tries a handover under each limit from 1 up.
