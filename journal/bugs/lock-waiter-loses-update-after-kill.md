# A waiter's update is discarded after the kill of an earlier writer

**Found by.** A model that followed a [suspicion](../data-leads.md) about release 0.3.0.

**Symptom.** A process waited for a lock file while a writer on its host was killed. It then updated the file, and exited with 0 without an
`fsync` or a `close`. Its update became a draft.

**Cause.** It started before the discard, so it may be part of the killed job, and its first close gets that job's `EIO`. An exit cannot
receive the error.

**Fix.** An exit commits if its process opened the file under exclusive locks that were all granted after the death. That is a later
critical section, which read the file without the killed writer's changes, as a restarted job does. An explicit `close` or `fsync` still gets the error.

**Cost.** If such holders were parts of one save, the head has the later part without the killed one. The next `fsync` or rename by any process reports that.

**The limit.** Process A is running when process B overwrites part of a synced file and is killed. A then writes at offset 0, and exits with 0 and no `close`.

- In the first program A is an unrelated update, and its bytes must become the head.
- In the second A adds the header of B's weights, and its bytes must not become the head without them
  (`test_exit_of_a_parent_does_not_commit_its_header_without_the_weights_of_a_killed_worker`).

The requests are equal, and an exit receives no error. A prototype in which the exit commits published that header over the old weights. An error at the write would break the
documented retry of `fsync`. So the exit leaves a draft, and the next `fsync` or rename gives `EIO`. Check `fsync` or `close`, or run each update under `sparsefs edit`.

**Tests.** `test_update_after_a_killed_writer_under_a_lock_file_is_committed`;
`test_update_after_a_killed_writer_without_a_lock_is_committed`, an expected failure.
