# The rise to format 4 failed a closed save

**Found by.** A model that tested the system without having written it. No release has the fault.

**Symptom.** With `commit=fsync`, a new file was closed at format 3, and its last handle went at format 4. Its rename gave `EIO`,
and a retry installed an empty file.

**Cause.** The discard expected a key that the writes had not stored, and took its absence for another host's truncation.

**Fix.** It expects the key only if the format had such keys at the first change. No cost.

**Test.** `test_first_save_that_was_closed_before_the_version_change_is_published`.
