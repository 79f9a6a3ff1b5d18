# A killed reader with `flock` made another process's save uncommittable

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** During an edit without locks, `flock FILE cp FILE COPY` was ended by a signal. Each later `fsync` of the
editor gave `ESTALE`.

**Cause.** A holder that changed nothing leaves an earlier edit alone, but a killed holder was never taken for such a
one. The edit stayed conditional on the released key.

**Fix.** The same test applies to a killed holder. It fails if any handle of the file has the pending changes of a
killed writer, whose process the mount has forgotten by then.

**Test.** `test_killed_holder_does_not_fail_an_edit_that_began_before_its_lock`.
