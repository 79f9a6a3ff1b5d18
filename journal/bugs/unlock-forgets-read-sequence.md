# An unlock before the close disabled the guard against a late commit

**Found by** a model that tested the system without having written it. Release 0.3.0 loses the update too.

**Symptom.** Two hosts ran: lock a lock file, read the data file, rewrite it, unlock, close. The first host's close came between the second one's read and its
rewrite, which dropped that update with no error. If an `fsync` under the lock gave `ESTALE`, the close after the unlock still committed the refused bytes.

**Cause.** The commit that a holder [had read](reader-loses-update-under-lock-file.md) was stored in the grant alone, and the unlock removed the grant.

**Fix.** The release copies it to each guarded file that has changes. A commit reads the file's locks and the grants under one mutex, since an exit closes
both files at nearly the same time.

**Cost.** No further request. Such a close gives the `ESTALE` that it would give under the lock.

**Tests.** `test_next_holder_that_unlocks_before_its_close_keeps_a_late_commit`, and `test_holders_that_unlock_before_their_close_update_in_turn` for correct jobs.
