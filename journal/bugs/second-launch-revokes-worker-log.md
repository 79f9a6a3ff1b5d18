# A second launch revoked the log of the first worker

**Found by** a model that tested 0.4.0 before its release. Release 0.3.0 does not have it.

**Symptom.** With `commit=fsync`, a launcher appended a header to a log, passed it to a worker as its standard output, and closed it. After the next
launch, or a rename of the directory, the worker's writes gave `EIO`.

**Cause.** The [rule for idle inheritors](inherited-descriptor-publishes-interrupted-save.md) took a worker that had not yet written for an idle one.

**Fix.** The file stays open if all its writable handles append, no committed byte is overwritten, and a process has a writable descriptor that survives `exec`.

**Failed attempt.** Keeping any file open while it is the standard output or error of a process, and at an
[open by the launcher or a worker](threaded-mapping-publishes-interrupted-save.md). A model that tested it found two silent faults beside an idle helper that had
inherited the output of `job > file`. If the job had failed, the next `fsync` or rename published half of its save. If it had succeeded, a link or a
rename of the directory published an empty file. The attempt was undone.

**Rejected.** Keeping every appended file open. An idle forked pool would then let a rename publish an interrupted append. That still happens if the job
opened the file without `O_CLOEXEC`, as in 0.3.0.

**Cost.** A call that would otherwise discard such a file can read the descriptors of every process.

**Open.** A log without `O_APPEND` is still revoked by a rename or a writable open. Its calls are
those of `test_idle_inheritor_does_not_publish_an_interrupted_save`, so no rule can serve both. The rule stays, because this fault gives an
error and a draft, and the older one silently published half a save. [Publishing first saves](../first-saves.md) does not change that: these tests truncate a synced log. Remedy: append, or `fsync` before the close.

**Tests.** `test_open_or_directory_rename_keeps_the_log_of_a_worker`, `test_idle_forked_child_does_not_publish_an_interrupted_append`,
`test_helper_that_outlives_an_interrupted_redirection_does_not_publish_it` and `test_helper_that_outlives_a_redirection_does_not_publish_an_empty_file`.
Expected failures: `test_call_keeps_the_truncated_log_of_a_worker`, `test_second_launch_keeps_the_log_of_a_forked_worker` and
`test_unrelated_open_keeps_the_log_of_a_forked_worker`.
