# A rename published the unsynced stores of a second thread

**Found by** a model that tested the fixes of this release without having written them.

**Symptom.** With `commit=fsync`, a job with an idle child stored half an edit from a second thread, and closed the file. `mv` committed that edit.

**Cause.** A page fault by any thread but the opening one counted as that of an inheritor, and the file then counted as open.

**Fix.** The processes of those faults are checked for a descriptor or a mapping, like the openers and writers.

**Test.** `test_rename_does_not_publish_the_unsynced_stores_of_a_second_thread`.
