# A truncation through an appender was merged as an append

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** With `conflict=append`, a synced `ftruncate` to 0 left another host's rows, and a growth appended zeros to
the log.

**Cause.** Each change through an `O_APPEND` descriptor counted as an append if it removed no byte of the host's base.

**Fix.** Such an `ftruncate` counts as an edit if it grows the file, or empties it while the head has bytes. That costs one etcd read.

**Mistake.** The first version compared every size with the head, and so refused a logger that removed its own incomplete row. A
model that tested the fix found that: `test_logger_can_remove_its_own_incomplete_row`.

**Rejected.** Counting every truncation: ranks that each open an empty log with `O_TRUNC | O_APPEND` would drop one
another's rows.

**Test.** `test_truncation_through_an_appender_is_not_merged_as_an_append`.
