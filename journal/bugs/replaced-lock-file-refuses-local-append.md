# An append gave `ESTALE` after its lock file was replaced

**Found by.** A model that tested the clients without having written the system. Release 0.3.0 does not have this fault.

**Symptom.** A job locked `state` and renamed a file over it. A second job locked the new `state`, and appended to a log. The first job then opened
the log, appended and unlocked, and its `close` gave `ESTALE`.

**Cause.** [The rule for lock files](lost-lock-commits-guarded-file.md) refused every commit after one of a later holder, even if it dropped nothing.

**Fix.** It exempts an append whose base is the head, if the later holder has locked another inode.

**Rejected.** To exempt it for the same inode too: that holder has lost its lock, and its append would remove the later grant from the head.

**Test.** `test_append_to_the_head_succeeds_after_a_holder_of_the_replaced_lock_file`.
