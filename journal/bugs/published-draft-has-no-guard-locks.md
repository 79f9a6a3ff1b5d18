# With `commit=fsync`, a holder whose lock had timed out replaced the next holder's save

**Found by** a model that tested the system without having written it. Release 0.3.0 loses the update too.

**Symptom.** Two hosts saved under a lock file by writing, closing and renaming a temporary file. The first mount was paused for over 20 s. Its rename then
replaced the second host's save. With an `fsync` before the close it gave `ESTALE`.

**Cause.** The rename publishes such a first save by a commit of its own, which recorded no [guard locks](lost-lock-commits-guarded-file.md).

**Fix.** That commit records the locks of the thread that renames, links or syncs the file.

**Rejected,** without being built: the locks of the writer's open. A holder that publishes a file which an earlier holder has staged would take that commit
for a late one, and get `ESTALE` from its next save. So a first save that is published by a caller without the lock records none.

**Cost.** Under a lock, the publication takes the further etcd requests of any guarded commit. The time was not measured.

**Test.** `test_former_holder_cannot_replace_a_first_save_that_a_rename_has_published`.
