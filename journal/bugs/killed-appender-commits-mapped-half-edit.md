# The death of an appender committed another process's mapped edit

**Found by** a model that tested 0.4.0 before its release. Release 0.3.0 has it too.

**Symptom.** An appender was killed while a living process had half an edit in a mapping. That half replaced a synced file.

**Cause.** The commit was left only to a process that had called `write` and not closed.

**Fix.** An appender's commit is also left to another handle that has pending stores, or the deferred truncation of a redirection.

**Test.** `test_killed_appender_leaves_its_commit_to_a_mapper_or_a_redirection`.
