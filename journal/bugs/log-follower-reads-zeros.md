# The follower of a log read zeros

**Found by** a model that tested release 0.3.0 without having written it. [An earlier attempt](../page-cache-coherence.md) had suspected
the second cause, and had failed to reproduce it.

**Symptom.** Readers on the writer's host got up to 500 zeros in place of appended lines, about once in 2,000 appends. The committed file was
correct.

**Causes.**

1. A late `truncate_pagecache` zeroed the last page in place: see [that bug](stat-during-growth-loses-mapped-stores.md). With only its
   fix, 4 reads in 244,632 lines still had zeros.
2. The kernel pads the last page with zeros. `filemap_read` and `filemap_splice_read` take a reference to a page, and read the size
   afterwards. A direct write drops that page before its request and raises the size after it. A reader that is preempted in between
   copies the padding. A local filesystem changes the page in place.

**Fix of the second.** Nothing reaches a dropped page, but the mount decides when the size rises. So a write into the padding first waits
until no reader can be in that interval (`TailReaderTable`). A reader does not sleep there, so it is past it once `/proc` shows it
asleep, it begins another `read`, or it has used 200 µs of CPU time. The mount knows these threads:

- the opener of each readable page-cache handle;
- each thread that reads the last page from the mount;
- each thread whose `read` would end past the size, since the kernel then sends a GETATTR with the handle. Once a file has grown under its
  readers, its attributes are not cached, so that none is left out.

On Linux 6.12 with `preempt=full` and a real-time process that preempts the follower, release 0.3.0 gave 42 reads with zeros in 17,141 lines,
and the fix none in 7,022.

| Rejected | Reason |
|---|---|
| Page-cache handles for `O_APPEND` writers | `> log` has no `O_APPEND`. No FSYNC follows their writes, so their stale marks would drop later stores |
| Direct handles for the readers | A reader may open first, and a handle cannot change its mode. They also have the [hazards of direct reads](../readers-beside-writers.md) |
| Storing the new bytes into the page | The kernel has dropped it before the request, and `FUSE_NOTIFY_STORE` raises the size before it copies |

**With a backing mount** the kernel drops no page before a direct write. An append to a file that has no `O_RDWR` handle then
[changes the last page in place](../stacked-mounts.md#appends), and waits for no thread, unless something else has dropped a page since the previous append.
With one mount no such fix exists: from Linux 6.6 on, `fuse_direct_io` drops the page before the mount hears of the write.

**What stays** for the other appends. The race needs a preemption within a few instructions, and one of these: a reader that the mount's `/proc` does not show;
one that then gets no CPU for 5 s; more than 256 reading threads; a thread that has neither opened the file nor sent a request, in
`splice` or `sendfile`, or at the first append; an append during the first moments after a handover.

**Cost.** Medians of a 100-byte append in three alternating runs, at a load average of 60 on 32 cores:

| Reader | Before | After |
|---|---|---|
| None | 15 to 16 µs | 19 to 24 µs |
| `tail -f` | 17 to 83 µs | 50 to 143 µs |
| A loop of `read` | 55 to 56 µs | 210 to 277 µs |
| A thread that has opened the file and now computes, for its next 2 s of CPU time | 17 to 83 µs | 1.2 to 4.4 ms |

A reader that waits for a CPU delays the writer as long. Each `fstat` of a file that has grown under its readers is a request.

**Tests.** `test_preempted_followers_of_a_log_read_no_zeros`, and the unit tests of `TailReaderTable`.
`test_follower_that_is_preempted_during_each_append_reads_no_zeros` needs `preempt=full`: `make test-write-faults`. Its case with a hidden
reader is an expected failure. On Linux 6.12 that reader got a zero after 73 appends, and a visible one none in 157. An earlier test of the
remainder never failed: it did not require a preemptible kernel.
