# Outside the mount's PID namespace, a subprocess publishes half an edit

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** A job stored to a mapping or punched a hole, and then ran `true`. Other hosts read the unfinished edit.

**Cause.** Those changes have no writer's identity, so they match every closer, also the child that only inherited the
descriptor.

**Open.** No fix has been attempted. For stores the closer cannot be identified, so one would have to refuse such a
writer unless the file has `commit=fsync`.

**Test.** `test_subprocess_outside_the_pid_namespace_publishes_no_edit`, an expected failure.
