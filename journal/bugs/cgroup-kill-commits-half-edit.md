# A death that the mount cannot see commits half an edit

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** Half of a job's edit replaced a synced checkpoint, with no draft. It happens for any death outside the
mount's PID namespace, and under `hidepid` for any death of another user's job. Without CAP_SYS_PTRACE it happens when
such a job crashes or gets SIGKILL on one thread, as from `cgroup.kill`.

**Cause.** An unreadable status counts as a running process. Without the permission to trace, only a signal that is
pending for the whole process shows a death.

**Open.** No fix has been attempted. Further guesses from `/proc` would not be exact. One would refuse a writable open
by a process whose death would be invisible, unless the file has `commit=fsync`.

**Test.** `test_hidden_death_commits_no_checkpoint_edit` and `test_death_under_hidepid_commits_no_checkpoint_edit`,
each, an expected failure.
