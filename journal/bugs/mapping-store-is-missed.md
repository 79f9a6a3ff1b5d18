# A flush or a direct read missed a completed store

**Found by** a test of this project, which failed about once in 50 runs with no known cause. A model that tested release 0.3.0 without
having written it found the cause.

**Symptom.** Threads of one process stored to the same mapped page. A thread's `pread` returned its previous value in 425 of 148,308
calls, and 3 of 2,713 revisions lacked a store that preceded their `msync`. Separate processes never failed.

**Cause.** A write fault makes the page table entry writable, and marks the page dirty afterwards (`wp_page_shared`, `do_shared_fault`).
In between, a sibling thread stores with no fault, and the kernel's writeback before FSYNC, FLUSH or a direct read skips the clean page.
`/proc/kpageflags` showed such pages locked and clean. ext4 is safe because its `page_mkwrite` dirties the page first.

**Fix.** The fault holds the page's lock throughout. So before an `fsync`, a writer's close, an unlock or a direct read
whose [cached pages differ](direct-read-writes-back-whole-mapping.md) from the file, the barrier helper maps the file through a page-cache handle and applies `MADV_POPULATE_READ` to its resident pages. That takes each lock and drops
nothing. It then writes back what is dirty (`write_back_missed_stores`).

| Detail | Handling |
|---|---|
| Which pages | Only files with an `O_RDWR` handle. An `mmap` of a direct handle drops every page, so pages that were cached before the first such handle are left out. The FSYNC of an `O_DSYNC` write confirms no store, and checks none |
| Before Linux 6.16, `sync_file_range` only queues the writeback | The helper's `O_DIRECT` read of the range waits for the replies. It takes the inode lock, so an FSYNC waits inside the mount instead: for a later request, and then for each thread that may have read a writeback (`writeback_tracker.h`). It repeats that while the kernel may be holding background requests back |
| The helper's first lookup needs the root directory's lock, whose holder may wait for the FSYNC | The first page read starts that lookup, and a cached name needs no lock. If the kernel has evicted it and the lock stays held for 2 s, the mount invalidates the pages |
| The mount's user may not read the file | The same invalidation. It also takes each lock, but drops the pages of a running direct read |
| Requests that wait for the inode lock could fill the helper's pool | Those of an FSYNC have their own |

| Also tried; failed checks on Linux 6.12 with a preempted fault | `pread` | `msync` |
|---|---|---|
| Unchanged | 14 of 21 | 15 of 21 |
| A second writeback with no page locks. It looked like a fix without the preemption | 17 of 28 | 18 of 24 |
| A global `membarrier`, then writeback | 10 of 27 | 6 of 21 |
| The fix without the wait for queued writeback | 3 of 15 | 2 of 15 |
| An invalidation every time. 170 of 2,158 direct reads into a mapping then lost bytes | 0 of 22 | 0 of 20 |

A descriptor that the helper keeps would avoid the lookup, but would make an unmount after the last close fail.

With the fix, 0 of 58 such checks failed on Linux 6.12 and 0 of 62 on 6.1, against 42 of 70 on 6.12 before.

**Cost,** from three alternating runs at a load average of 60 on 32 cores. An `fsync`, `msync`, close or unlock takes about 0.2 s for each
resident GiB that may be mapped, because FSYNC names no range: a one-page `msync` with 512 MiB cached took 106 to 151 ms, from 5 to 16. The
close of an inherited descriptor, as at an `exec`, pays that too. A direct read of such a range needs one more round trip. A file with
no `O_RDWR` handle, or with no page read since its open, pays nothing.

**Test.** `test_store_during_the_write_fault_of_another_thread_is_not_missed`. Its `preempted` cases need a guest: `make test-write-faults`.
