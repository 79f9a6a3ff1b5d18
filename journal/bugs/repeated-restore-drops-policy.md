# The second run of a tree restore left a directory without its policy

**Found by.** A model that read release 0.3.0 suspected it, and another reproduced it.

**Symptom.** A restore was killed or failed after a `mkdir`. The next run succeeded, and the directory lacked `commit=fsync`.

**Cause.** An existing directory keeps its policy.

**Fix.** A directory gets its policy under a temporary name, and is then renamed.

**Test.** `test_restored_directory_appears_with_its_policy` in
`tests/integration/maintenance/test_restore_targets.py`.
