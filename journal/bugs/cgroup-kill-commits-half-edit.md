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

A model that tested the fix showed the first case: the finished edit, never closed, became a draft. Once that thread is gone, `/proc` shows the same as
after a crash. So such a death now abandons changes only after the process has ended, unless the process connector or its pidfd then shows a normal exit.
Opens, renames and the release of its locks wait for that, for 10 s at most. The same model found that SQLite's journals were refused under
`commit=fsync`, which is fixed.

**Open.** That exit takes a second longer, and its commit follows it, so another host can still read the old head directly afterwards
(`test_exit_by_another_thread_of_an_untraceable_job_commits`, an expected failure). The events of the threads that are already gone cannot decide earlier: a
status of 0 may be that of a `pthread_exit` before a crash. The flags and pending signals of the closing thread are also equal after another thread's
`exit_group` and after `cgroup.kill`. A commit before the end would bring back the half edit, which is worse than a late revision. Other hosts
could wait for a key instead, but every open would have to read it; that was not built. Before Linux 6.15, a mount [without the connector](ring-writer-death-commits-half-edit.md) still makes the draft.

**No rule at the close can work.** The mount was paused, so that two jobs stayed in their last FLUSH. In one, a second thread had called `exit_group(0)`. In the other, that thread had
ended by itself, and the main one had then got a SIGKILL from `tgkill`. Their wait statuses were 0 and 9. Yet the process connector had sent the same single event for each, with the status 0, and
`/proc/PID`, read without CAP_SYS_PTRACE, differed only in times and in the counts of page faults and context switches. The flags, the pending signals and the masked exit code were equal.
The status shows only once the FLUSH is answered, and then nothing holds the parent's `wait` back. So a commit before that answer is right for one job and publishes half an edit for the other.
Close the file before the exit, or run the job under `sparsefs edit`, which waits for its exit status.

**Cost.** A sidecar, or a mount that serves other users without CAP_SYS_PTRACE, needs `commit=fsync` or
`mount.allow_hidden_writers`. That setting brings this fault back, and those of `sidecar-*.md`. Each open reads one more
link in `/proc`.

**Tests.** `test_hidden_process_may_write_only_with_commit_fsync`, `test_writer_that_becomes_hidden_commits_only_by_fsync`,
`test_exit_by_another_thread_of_an_untraceable_job_leaves_no_draft`, `test_rename_publishes_the_unsynced_file_of_an_untraceable_job_unless_it_crashed`
and `test_death_of_an_untraceable_job_of_the_mount_user_commits_no_edit`.
