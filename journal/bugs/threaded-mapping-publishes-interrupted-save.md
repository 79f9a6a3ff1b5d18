# A rename published the unsynced stores of a second thread

**Found by** a model that tested the fixes of this release without having written them.

**Symptom.** With `commit=fsync`, a job with an idle child stored half an edit from a second thread, and closed the file. `mv` committed that edit.

**Cause.** A page fault by any thread but the opening one counted as that of an inheritor, and the file then counted as open.

**Failed attempt; open.** Checking only the processes of those faults for a descriptor or a mapping was undone. A model that tested it showed
that a rename then discards the edit beside a living worker that inherited the mapping.

That happens since the [rule for idle inheritors](inherited-descriptor-publishes-interrupted-save.md) if the opening thread made the faults,
and release 0.3.0 does not have it. The rename gives `EIO`, and the worker gets `SIGBUS`.

**Tests.** `test_rename_does_not_publish_the_unsynced_stores_of_a_second_thread` and
`test_rename_keeps_the_stores_that_a_living_inheritor_has_mapped`, both expected to fail.
