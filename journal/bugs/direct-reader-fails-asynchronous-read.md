# An asynchronous read of an implicitly direct descriptor fails

A known limit of 0.3.0, reproduced by a model. It needed `mount.direct_read_min_size`, which was off by default.

**Symptom.** A process opens an edited file for reading, and then creates a ring and a writable mapping. Its read gives `EIO`.

**Cause.** The descriptor [bypasses the page cache](../readers-beside-writers.md), and the mount cannot see whether the kernel may drop its buffer.

**Fix.** Only `O_DIRECT` makes a read-only handle direct. The setting also exposed readers to a deadlock in `mmap` and to lost bytes, and neither
could be closed. It and `mount.direct_read_all_files` now only log a warning. Refusing them was rejected: the handover of a 0.3.0 mount that has
them would fail.

**Cost.** With `mount.parallel_writes`, a cycle beside a reader without `O_DIRECT` runs at about half its rate, as it did without the setting.

**Limit.** A handle cannot change its mode. One that 0.3.0 made direct keeps the old behaviour after a handover, until it is closed.

**Test.** `test_asynchronous_read_into_a_mapping_succeeds`.
