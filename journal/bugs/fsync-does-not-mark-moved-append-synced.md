# An `fsync` left a moved append unsynced

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** With `conflict=append`, a close moved a row to the end of the head, and an `fsync` with nothing new
succeeded. A killed `> log` then replaced the log.

**Cause.** After a moved append, the base of the open file is a revision of no history entry, and `fsync` marked that.

**Fix.** The file keeps the pin of the real commit too, and `fsync` marks it. That costs one more pin for each such open
log.

**Test.** `test_fsync_with_nothing_new_protects_a_moved_append_from_a_killed_writer`.
