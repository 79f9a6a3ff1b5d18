# A watch reports a commit that a recovery undid

**Found by** a language model that tested release 0.5.0 without having written it.

**Symptom.** A watch waited for the confirmation of a rename, and etcd's disks were lost. After the recovery it printed the undone revision, and then the old head again.

**Cause.** `confirm_sequence` accepted a record of the next restore generation.

**Fix.** It fails if a restore has followed the sequence, and the watcher then reads its tree again.

**Test.** `test_rename_that_a_recovery_undoes_is_not_reported`.
