# Outside the mount's PID namespace, a close commits nothing

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** Beside another process with unsynced writes, a `close` after `ftruncate` or after stores to a mapping
succeeded and made no revision.

**Cause.** OPEN, SETATTR and writeback carry no lock owner. The closer matches no record, and counts as an inheritor
because another writer exists.

**Open.** No fix has been attempted. One would look for that other writer only on the closed handle, or refuse such a
writer.

**Test.** `test_close_outside_the_pid_namespace_commits_beside_another_writer`, an expected failure.
