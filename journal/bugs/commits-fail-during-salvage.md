# Saves failed at once at the start of a rollback

**Found by** a language model that tested release 0.5.0.

**Symptom.** An `fsync` just after a rollback had sealed the log gave `EIO`, although the rollback was later interrupted.

**Cause.** A log writer took the seal for a log that has left this etcd, which is a permanent error.

**Open. Test.** `test_save_waits_for_a_rollback_that_fails`.
