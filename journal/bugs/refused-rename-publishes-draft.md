# A refused rename published drafts

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** With `commit=fsync`, the rename of a directory gave `ENOTEMPTY`, but had published the first saves below it.

**Cause.** The publication precedes the rename's transaction.

**Fix.** The target is listed first. An entry that another host adds in between still has that effect.

**Test.** `test_rename_over_a_directory_with_entries_publishes_no_draft`.
