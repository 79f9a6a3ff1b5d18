# An idle unlock published half a save with `commit=fsync`

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** A parent held a checkpoint open, and its first worker had written and closed. An unrelated process locked
and unlocked a read-only descriptor, and the worker's part became the head.

**Cause.** An idle holder leaves an earlier edit alone only while its writer has the file open. With that policy,
changes outlast their writer's close.

**Fix.** With that policy, a process that has no writable handle of the file leaves an earlier edit to those that have
one. The parent's own unlock still publishes.

**Test.** `test_idle_holder_does_not_publish_the_parts_of_closed_workers_with_commit_fsync`.
