# A reader's shared lock let an idle holder publish half an edit

**Found by** a model that tested 0.4.0 before its release. Release 0.3.0 has it too.

**Symptom.** An editor that takes no lock wrote while a reader held `LOCK_SH`. A later `flock model true` committed its half edit over a synced file.

**Cause.** An unlock flushes the changes that were made under a lock, and any lock counted.

**Fix.** Only a write lock counts.

**Test.** `test_idle_holder_does_not_publish_an_edit_that_began_beside_a_shared_lock`.
