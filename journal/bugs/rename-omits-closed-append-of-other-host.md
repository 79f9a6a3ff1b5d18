# A rename omitted another host's closed append

**Found by.** A model that tested the fixes of `commit=fsync` without having written them.

**Symptom.** One host wrote a header to a new file, and another appended the body. The first host's rename installed the header alone.
Release 0.3.0 installed the body alone.

**Cause.** Only an older key of another host stopped a publication.

**Fix.** A later key does too, once its writer has closed the file. Neither draft has both parts, so both hosts get `EIO` until the
file is truncated, removed or restored.

**Failed attempt.** Counting every other key let another host's killed writer block a complete save.

**Test.** `test_first_save_is_not_published_after_another_host_has_changed_it`.
