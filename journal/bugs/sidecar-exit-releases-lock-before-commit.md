# Outside the mount's PID namespace, an exit releases a lock before the commit

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** Jobs updated a counter under a lock file and exited without `close`. A third of the updates were lost.

**Cause.** The mount commits a holder's other files first only if `/proc` shows an exit, and a caller with no thread ID
counts as running.

**Fix.** Such a job [may open a file for writing](cgroup-kill-commits-half-edit.md) only with `commit=fsync`, where no
close commits. Attribution by lock owner was rejected, because opens, truncations and stores carry none.

**Test.** `test_hidden_process_may_write_only_with_commit_fsync`.
