# An asynchronous read of an implicitly direct descriptor fails

**Open.** A known limit of 0.3.0. It needs both `mount.parallel_writes` and `mount.direct_read_min_size`, which are off by default.

**Symptom.** A process opens an edited file for reading, and then creates a ring and a writable mapping. Its read gives `EIO`.

**Cause.** The descriptor [bypasses the page cache](../readers-beside-writers.md), and the mount cannot see whether the kernel may drop its buffer.

**Not tried.** Removing the key.

**Test.** `test_asynchronous_read_succeeds_through_a_descriptor_that_precedes_its_ring`, an expected failure.
