# A truncation ignored SIGKILL with `commit=fsync`

**Found by.** A model that tested the system without having written it. No release has the fault.

**Symptom.** In an outage of etcd, a process that was killed in `ftruncate(fd, 0)` of a new file stayed for `mount.io_timeout`.

**Cause.** The deletion of the keys of unsynced writes did not use the caller's stop token.

**Fix.** It does. A key that stays fails a later call, and loses nothing.

**Test.** `test_sigkill_ends_a_truncation_that_waits_for_metadata_with_commit_fsync`.
