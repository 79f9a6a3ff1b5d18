# A shared mapping deadlocked with a write of its own process

**Found by** an earlier review of the kernel's source. The manual admitted it, and a model that tested release 0.3.0 without having written it
reproduced it with default settings.

**Symptom.** From Linux 6.9 on, one thread overwrote a file from a buffer that was not resident while another mapped the file `MAP_SHARED`.
Both blocked for ever, and so did every reader of the process's `/proc/PID/cmdline`.

**Cause.** `fuse_file_mmap` holds the mmap lock while it waits for parallel writes, and the write needs that lock to fault its buffer in.
No request is outstanding, so the mount cannot end it.

**First fix.** `mount.parallel_writes` was off by default. Keeping it for `O_WRONLY` handles is unsafe, since their process may map another
descriptor, and the delta cycle opens `O_RDWR` anyway.

**Cost.** [Measured earlier](../../docs/performance.md#the-delta-cycle) with nodes that discard: 1.99 GiB/s for one file against 3.97. In three
alternating runs against 0.3.0 at a load average near 100, with three copies on tmpfs, a cycle of 100 deltas wrote 496 to 596 MB/s against 491 to
749, and 50,000 tiny writes took 4.0 to 4.6 s against 1.1 to 1.5.
A write that waits for staging space delays the other writes to its file.

**Second fix.** A mapping uses the inode of a [backing mount](../stacked-mounts.md), which has no parallel writes. The key is gone, and writes are parallel again.

**Test.** `test_shared_mapping_during_a_write_from_a_nonresident_buffer_does_not_deadlock`, which runs only in a guest: `make test-kernels`.
