# The flush of a mapped file breaks its caller's write lease

**Found by** a model that tested the page cache fixes without having written them. Release 0.3.0 did not have it.

**Symptom.** A process with `F_SETLEASE F_WRLCK` and a shared mapping called `fsync`. It blocked for 45 s, and ended by `SIGIO`.

**Cause.** The helper opens the file to [wait for write faults](mapping-store-is-missed.md), which breaks the lease.

**Fix.** The kernel grants a write lease only to the sole open file of an inode. For such a file the mount looks for a lease first, and if there is
one, it invalidates the pages, which needs no open. The same holds for the helper's open before an unlock, which 0.3.0 had too.

| Option | Result |
|---|---|
| `O_NONBLOCK` on the helper's open | Ends the wait, but the holder still gets its signal |
| The opener's `fdinfo` alone | Misses a `close`, which removes its descriptor before the FLUSH |
| `/proc/locks` alone | Each read waits for an RCU grace period: 14 to 32 ms in four reads on Linux 7.3 |
| The `fdinfo` of all the opener's descriptors, and else `/proc/locks` | A model that tested it measured 105 ms for an `msync` with 4,000 descriptors, against 14 with few |
| The same for its 64 highest descriptors | Chosen |

**Cost.** The last close of a mapped file with one handle waits for that grace period, and so does each flush through a lower descriptor. A lease holder's flush drops its cached pages.

**Limit.** A lease that is requested during another thread's flush of the file, or during a periodic commit, can still meet the helper's open.

**Tests.** `test_fsync_of_a_mapped_file_keeps_the_write_lease_of_its_caller`, `test_flush_commits_the_stores_of_a_lease_holder_without_a_signal`.
