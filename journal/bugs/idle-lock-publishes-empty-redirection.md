# `flock FILE true` published the truncation of a redirection

**Found by** a model that tested 0.4.0 before its release. Release 0.3.0 has it too.

**Symptom.** `dd of=model` had truncated a synced file and not yet written. An idle lock made the empty file the head, which stayed after `dd` was killed.
With `commit=fsync`, the same happened to the edit of a writer that had closed a duplicate.

**Cause.** An unlock leaves the changes to a writer that has not closed the file, and the close of a duplicate counted as that writer's last.

**Fix.** A deferred close shows that the writer holds the file.

**Limit: equal requests,** with `commit=fsync`. A writer writes, and closes a duplicate; another process locks and unlocks. If the writer is `tofile` in the middle of a save, the unlock must not
commit. If it is a shell that has finished `echo row >&9` and calls `flock 9; flock -u 9` to publish, it must. See the [failed attempt](idle-lock-publishes-half-of-memmap-edit.md). The second test is an expected failure.

**Tests.** `test_idle_holder_does_not_publish_the_truncation_of_a_redirection` and
`test_idle_holder_does_not_publish_an_unsynced_edit_whose_writer_closed_a_duplicate`.
