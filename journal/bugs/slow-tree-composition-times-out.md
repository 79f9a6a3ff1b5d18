# A flush times out while it composes a large tree

**Found by** a model that tested release 0.3.0 without having written it.

**Symptom.** With `mount.io_timeout = 5s` and nodes at 2 MiB/s, the close of 4,096 tiny writes to a file of 4 million extents gave `EIO`,
although every request succeeded. At the default timeout that takes several hundred MiB of edited leaves.

**Cause.** `TreeComposer` gives all loads of one composition a single deadline, and progress is recorded only at its end.

**Fix.** Each load has its own deadline (`LoadContext`), and each loaded or stored node counts as progress for the file's waiting calls.

**Test.** `test_flush_that_composes_for_longer_than_the_timeout_succeeds`.
