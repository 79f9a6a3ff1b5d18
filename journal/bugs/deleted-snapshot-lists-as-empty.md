# A directory of a deleted snapshot listed as empty

**Found by.** A model that read release 0.3.0 suspected it, and another reproduced it.

**Symptom.** With a descriptor from before the deletion, a listing succeeded with no entries. A copy with `--delete` would empty its target.

**Cause.** The mount answered `ENOENT`, which glibc takes for the end of the directory.

**Fix.** It answers `ESTALE`.

**Test.** `test_directory_of_a_deleted_snapshot_does_not_seem_empty` in
`tests/integration/maintenance/test_restore_targets.py`.
