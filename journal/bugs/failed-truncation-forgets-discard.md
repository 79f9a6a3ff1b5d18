# A failed truncation removed the error of an earlier discard

**Found by.** A model that read the code without having written it.

**Symptom.** A killed job's edit became a draft, and a `truncate` of that file to 0 gave `EIO`. The next rename then succeeded with the old contents.

**Cause.** A truncation to 0 removes the pending error when it is applied. If the commit of a `truncate` by path then fails, its own discard leaves no
error, because it loses no acknowledged byte.

**Fix.** That call restores the earlier entry if it fails, and the watches of the processes that closed the file without an `fsync`. The first fix
omitted those, as a model that tested it found, so the `fsync` of a later command succeeded without their edit.

**Cost.** If the commit did apply although it gave an error, the next `fsync` or rename gives one more `EIO`.

**Tests.** `test_failed_truncation_keeps_the_error_of_an_earlier_discard` and `test_failed_truncation_keeps_the_closer_of_an_unsynced_edit`.
