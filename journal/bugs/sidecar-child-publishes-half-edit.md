# Outside the mount's PID namespace, a subprocess publishes half an edit

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** A job stored to a mapping or punched a hole, and then ran `true`. Other hosts read the unfinished edit.

**Cause.** Those changes have no writer's identity, so they match every closer, also the child that only inherited the
descriptor.

**Fix.** Such a job [may open a file for writing](cgroup-kill-commits-half-edit.md) only with `commit=fsync`, where no
close commits. Attribution by lock owner was rejected, because opens, truncations and stores carry none.

**Test.** `test_hidden_process_may_write_only_with_commit_fsync`.
