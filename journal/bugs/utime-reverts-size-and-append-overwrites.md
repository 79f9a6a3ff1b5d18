# `utime` made a locked append overwrite another host's rows

**Found by** a model that tested 0.4.0 before its release.

**Symptom.** Two hosts appended under `flock`, and a third process called `utime` or `chmod`. Every call succeeded, and 26 of 552 synced rows were lost.

**Cause.** The lock call corrected the kernel's size by a lookup, before it took the inode lock. The kernel always applies the reply to a SETATTR, so one that was
made before the move to the head restored the old size, at which `O_APPEND` then wrote.

**Fix.** The size now arrives [in a SETATTR of the helper](stat-after-remote-shrink-loses-mapped-stores.md), which the inode lock orders after the earlier one. That
account has the cost.

**Test.** `test_locked_appends_beside_preempted_utime_calls_keep_every_row`.
