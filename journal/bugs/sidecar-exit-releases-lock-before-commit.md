# Outside the mount's PID namespace, an exit releases a lock before the commit

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** Jobs updated a counter under a lock file and exited without `close`. A third of the updates were lost.

**Cause.** The mount commits a holder's other files first only if `/proc` shows an exit, and a caller with no thread ID
counts as running.

**Open.** No fix has been attempted. One would first flush the files whose changes have the closer's lock owner, or
refuse such a writer.

**Test.** `test_exit_outside_the_pid_namespace_commits_before_it_releases_a_lock`, an expected failure.
