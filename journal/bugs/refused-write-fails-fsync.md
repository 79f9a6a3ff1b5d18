# A refused first change failed the next fsync

**Found by.** A model that tested the fixes of this release without having written them. Release 0.3.0 does not have it.

**Symptom.** With `commit=fsync`, an `ftruncate` of a new file gave `EFBIG`. The next `fsync`, and a rename on another host, then gave `EIO`.

**Cause.** The key of a first save is stored before the change, and only a commit deleted it.

**Fix.** An `fsync`, close, rename or link on that host deletes the key if the file has no change, no pending discard and no draft, and the key has had only one put.

**Failed attempt.** Without that last condition, as a model that tested it found, the call also deleted the key of a first save that a crash had lost, which has no draft.

**Cost.** Four requests to etcd, only after such a refusal. The key stays until that call, and for good if the process is killed first or the put was repeated.

**Tests.** `test_refused_first_change_leaves_no_key`, `test_refused_first_change_keeps_the_key_of_a_crashed_save` and `test_refused_first_change_keeps_the_key_of_an_earlier_save`.

**A second case.** A model that tested this showed that a refusal before and after a handover put the key twice, so it stayed. A handover now carries the fact that
the key is stored (`test_refused_first_changes_around_a_handover_leave_no_key`).
