# `restore head~1` directly after a killed save skips the last checkpoint

**Found by.** A language model that tested the code without having written it.

**Symptom.** A job saved steps 1 and 2 without `fsync`, and was killed in step 3. Its host then showed the torn file, and
`sparsefs restore model head~1` succeeded and brought back step 1. A few seconds later the same command brings back step 2.
It needs a commit that outlasts the second for which a killed process waits: there, 24 MiB at 8 MiB/s. A finished job whose
stores followed its `close` has the same effect, with no such second.

**Cause.** `resolve_revision_argument` counts from the head in etcd, and the `log` query does not wait for this host's commit in the background.
The restore then moves the head, so that commit becomes a draft.

**Open.** Name the revision by its sequence.

**Test.** `test_restore_after_a_killed_save_selects_the_last_complete_revision` in
`tests/integration/maintenance/test_restore_beside_writes.py`, an expected failure.
