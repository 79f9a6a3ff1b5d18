# A discard during an extending write left the kernel its size

**Found by** a model that tested the page cache fixes without having written them.

**Symptom.** That of [the first fault](discard-leaves-stale-kernel-size.md), in 7 of 13 attempts, if a surviving writer was extending the file.

**Cause.** A discard could run between the application of a write and the change of the kernel's size. The kernel ignored the refresh, and the
write then set the discarded size.

**Fix.** An extension postpones a discard until the kernel has its size. The kernel raises the size once more at the end of `write()`, so a
second refresh follows the inode lock.

**Cost.** The open that discards can wait up to 2 s for a blocked write.

**Test.** `test_discard_during_an_extending_write_leaves_the_size_of_the_base`.
