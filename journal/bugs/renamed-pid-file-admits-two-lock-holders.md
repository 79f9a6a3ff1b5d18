# A renamed lock file admitted two holders

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** A holder renamed its lock file, unlocked it and removed it. A waiter on another host got the lock before
the removal, and compared the inode of the name after it. The name led to its file again, so it ran beside the holder of
a new lock file.

**Cause.** An open file that another host removes keeps its name. The grant took the name from a removed file, but not
from a moved one.

**Fix.** The grant reads the file by its name, in the same single request, and drops a name that the file has left.

**Mistake.** The first fix missed a waiter that had opened the file while it was empty. A model that reran the original script found that.

**Test.** `test_name_leads_to_the_next_lock_file_after_the_renamed_one_is_removed`.
