# A second rollback erased the marks of the first

**Found by** a language model that tested release 0.5.0.

**Symptom.** After two rollbacks, a job renamed its undone temporary file over a good checkpoint, with no error.

**Cause.** A rollback dropped the present marks with all other keys, and found the heads equal.

**Fix.** A mark records its rollback, and stays unless the next one returns to the state that its rollback replaced, or a later one.

**Cost.** None outside a rollback.

**Test.** `test_second_rollback_keeps_the_errors_unless_it_undoes_the_first`.
