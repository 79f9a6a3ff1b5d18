# One corrupt `recovery.json` hid every backup

**Found by.** A model that tested this release suspected it, and another reproduced it with an edited file.

**Symptom.** After the loss of etcd, `metadata restore --from-store` said that the store lists no backup, although two of three nodes listed one.

**Cause.** The record with the highest sequence is used, and it had no checksum.

**Fix.** It has one. A node treats a record with a mismatch as missing, and copies it from etcd again. Release 0.3.0 ignores the field, and a
running node rewrites an older record at its start.

**Cost.** A node with such a record starts only after the restore.

**Test.** `test_restore_ignores_a_corrupt_recovery_record` in `tests/integration/maintenance/test_restore_safety.py`.
