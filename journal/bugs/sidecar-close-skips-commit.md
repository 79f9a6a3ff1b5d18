# Outside the mount's PID namespace, a close commits nothing

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** Beside another process with unsynced writes, a `close` after `ftruncate` or after stores to a mapping
succeeded and made no revision.

**Cause.** OPEN, SETATTR and writeback carry no lock owner. The closer matches no record, and counts as an inheritor
because another writer exists.

**Fix.** Such a job [may open a file for writing](cgroup-kill-commits-half-edit.md) only with `commit=fsync`, where no
close commits. Attribution by lock owner was rejected, because opens, truncations and stores carry none.

**Test.** `test_hidden_process_may_write_only_with_commit_fsync`.
