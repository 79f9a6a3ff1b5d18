# A death that the mount cannot see commits half an edit

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** Half of a job's edit replaced a synced checkpoint, with no draft. It happens for any death outside the
mount's PID namespace, and under `hidepid` for any death of another user's job. Without CAP_SYS_PTRACE it happens when
such a job crashes or gets SIGKILL on one thread, as from `cgroup.kill`.

**Cause.** An unreadable status counts as a running process. Without the permission to trace, only a signal that is
pending for the whole process shows a death.

**Fix.** A writable open by a process whose wait status the mount may not read gives `EACCES`, unless the file has
`commit=fsync`. The log names the cause and the remedies. A creation is refused before it makes the file. A process that
becomes hidden later cannot begin to write, and its close counts as a death.

The jobs of the mount's own user are admitted if `/proc` shows their status, since an SFTP server or a shell under
`newgrp` is untraceable too. For them, and for a process that changes its user after the open, an exit commits only if
the closing thread or the main thread lacks `PF_SIGNALED`, which shows that it called `exit`. That is exact for one
thread. With several, an exit call by a third thread counts as a death, and a crash after the main thread has left by
`pthread_exit` as an exit. So the flag was rejected as a replacement for the refusal.

**Open.** A model that tested the fix showed the first case: the finished edit, never closed, becomes a draft. Once that thread is
gone, `/proc` shows the same as after a crash, so the mount keeps the synced head and reports the discard.
`test_exit_by_another_thread_of_an_untraceable_job_commits` is an expected failure. The same model found that SQLite's journals were
refused under `commit=fsync`, which is fixed.

**Cost.** A sidecar, or a mount that serves other users without CAP_SYS_PTRACE, needs `commit=fsync` or
`mount.allow_hidden_writers`. That setting brings this fault back, and those of `sidecar-*.md`. Each open reads one more
link in `/proc`.

**Tests.** `test_hidden_process_may_write_only_with_commit_fsync`, `test_writer_that_becomes_hidden_commits_only_by_fsync`
and `test_death_of_an_untraceable_job_of_the_mount_user_commits_no_edit`.
