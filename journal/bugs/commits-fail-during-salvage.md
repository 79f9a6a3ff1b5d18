# Saves failed at once at the start of a rollback

**Found by** a language model that tested release 0.5.0.

**Symptom.** An `fsync` just after a rollback had sealed the log gave `EIO`, although the rollback was later interrupted.

**Cause.** A log writer took the seal for a log that has left this etcd, which is a permanent error.

**Fix.** If etcd still has the last record of the sealed log, the error is transient, and the commit waits for `mount.io_timeout`.

**Cost.** After a killed restore, a commit fails only at that timeout.

**Test.** `test_save_waits_for_the_outcome_of_a_rollback`.
