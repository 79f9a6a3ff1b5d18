# An older fetch reverted a host's own attribute

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** On an open file to which another host had committed, `getxattr` missed the same thread's `setxattr` in 13%
of the calls, if other processes opened the file meanwhile. So did `stat` after `chmod`.

**Cause.** A fetch that began before the last update still replaced the whole inode if it had a newer head. An open file
stays at its base, so every fetch had one.

**Fix.** Such a fetch supplies only the head and the times. No cost.

**Test.** `test_concurrent_open_does_not_revert_an_attribute_of_an_outdated_file`.
