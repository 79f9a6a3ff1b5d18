# Writes that the kernel serializes

## Problem

GPU clusters run Linux 5.14, 5.15 and 6.8. There a file has one write request in flight, however many threads write, so the cycle's
rate is 1 MiB over one round trip. Every kernel does the same for writes that extend a file. Leaving out
`FOPEN_PARALLEL_DIRECT_WRITES` (`mount.parallel_writes = false`) gives that mode on a newer kernel; the old kernels themselves
were not timed. The target was 0.9 of a daemon that discards in the same mode.

## First attempts

An idle Zen 3 machine with 32 cores and Linux 6.18, nodes that discard, 500 deltas. Each figure is the mean of two cycles, in GiB/s,
and the three rounds alternated.

| Variant | Rounds |
|---|---|
| The discarding daemon | 3.01, 3.11, 3.13 |
| Uploaders are woken before the reply, as at 2b1ef4a | 1.61, 1.55, 1.61 |
| After the reply; the base of the rows below | 1.56, 1.56, 1.64 |
| No read of `/proc/TID/syscall` at all | 1.63, 1.59, 1.61 |
| The next buffer is prefetched for writing | 1.48, 1.52, 1.40 |
| The thread polls for 150 µs after its reply | **1.93, 1.94, 1.89** |
| The same without `sched_yield` | 1.88, 1.87, 1.82 |

We expected the work before the reply to matter, and it did not. Moving the wakeups stays because it is free. The detection of
[torn writes](mappings-and-exits.md#a-write-that-an-exit-ends) now keeps its file open, and removing it gains nothing beyond the noise.

## Where the round trip goes

The next guess was the copy: the discarding daemon reads into a warm buffer, and staging into a cold one. Timers in the mount showed
that this is the smaller part. Medians of three rounds of 300 deltas on the same kind of machine. Times are means for one request in µs;
the gap runs from a reply to the start of the next copy.

| Variant | GiB/s | Copy | Handler | Gap |
|---|---|---|---|---|
| The discarding daemon | 2.95 | | | |
| The mount drops each write unstaged | 3.36 | 179 | 2 | 91 |
| No poll | 1.54 | 215 | 22 | 348 |
| **A poll of 150 µs** | 1.79 | 224 | 20 | 260 |
| A poll of 1 ms; the base of the rows below | 1.90 | 224 | 18 | 236 |
| A warm buffer for each thread, copied to staging after the reply | 1.95 | 208 | 20 | 241 |
| A store to each cache line of the next buffer | 1.96 | 206 | 20 | 236 |
| Uploaders under `SCHED_IDLE` | 1.74 | 216 | 20 | 283 |
| The nodes on 12 cores of their own | 2.13 | 240 | 17 | 171 |

The handler is 4% of the round trip. The gap, in which the writer wakes, pins its next pages and wakes a FUSE thread, nearly quadruples
once uploaders and nodes run, although most cores are idle. That matches the [scheduler's behaviour](cycle-cpu.md) in these
virtual machines. As a check, at 35a2daf the writers and FUSE threads got 8 cores of their own: 2.32, 2.39 and 2.21 GiB/s against 1.70,
1.55 and 1.62, or 0.73 to 0.88 of the discarding daemon against 0.54 to 0.57.

The poll of 150 µs gained 16% to 24% for about 0.15 CPU s/GiB, and left the cycle at 0.6 of the discarding daemon.

## What the gap is

Half of the requests had a gap of 90 µs, as with the discarding daemon. Another 42% were not read by the polling thread at all, but by
a second one that the kernel had woken, and took 610 µs from reply to copy's end against 335. A `sched_switch` trace showed the rest:
with three quarters of the cores idle, **40% of the writer's wakeups were queued behind an uploader or a node**, for 90 to 200 µs
each. Only 20% went to an idle core.

The first response was to place the threads. Medians of three rounds of 250 or 300 deltas on Zen 3, in GiB/s. Each row has the base of
its own run; the discarding daemon reached 3.4 to 3.6.

| Placement | Base | Result |
|---|---|---|
| Uploaders kept off the 8 cores of the FUSE threads | 1.91 | 1.84: the writer does not follow |
| The same, with FUSE threads under `SCHED_FIFO` | 1.91 | 1.79 |
| Nodes also kept off those cores | 1.91 | 2.21 |
| Writers also confined to them | 1.84 | 2.68, or 0.74 of the daemon |
| A `SCHED_IDLE` thread keeps the writer's core awake | 1.96 | 1.90 |
| The FUSE thread moves to the writer's core before it replies | 1.65 | 1.12: that core is busy, and a move took 640 µs |
| The writer is pinned to the FUSE thread's core during the reply | 1.96 | 1.99. It would also overwrite the application's affinity |

Nothing that the mount may place helped. But its own threads can give way. This prototype had the cheaper
[TLS records](cycle-cpu.md#a-second-profile), and the daemon reached 3.15.

| Change | Alone | Cumulative |
|---|---|---|
| None | 1.88 | |
| A poll of 1 ms | 1.95 | 1.95 |
| The poll writes to the next buffer, so that the copy finds it cached | 1.89 | 1.92 |
| Uploaders yield between blocks while the writer is awaited | 2.04 | 2.13 |
| The other FUSE threads stay out of `read` | 1.94, with the first two | 2.37 |

The last two need each other: one thread that polls is useless while the writer cannot run. With no thread to wake, the reply's system
call fell from 85 to 18 µs.

## Decision

Four prompt large writes with nothing else in flight start a `WriteSequence`. One thread then serves the device and polls for up to 1 ms,
and the others pause. Any other request ends it, and so do 2 ms without a large write, which bounds the delay behind a write that blocks.
Every poll asks the uploaders to yield. The mount sets no affinity or priority.

That gave 2.10 against 1.88 and, in a second run, 2.02 against 1.79; without the yields 1.99. Those runs had cycles of 2.5 GiB, and ratios of about 0.7.
The suite's cycles of 12.5 GiB, at the later commit ce32c6d and on another machine of that kind, gave 1.99 against the daemon's 3.20. The
cause of that difference was not found. **The target is still missed, at 0.61.** One thread that appends unaligned buffers of 1 MiB went
from 1.61 to 2.16 GiB/s, and parallel, tiny and paced writes did not change.
Warming the buffer (2.10 against 2.08) and yielding throughout a sequence (2.05 against 2.02) were within the noise, and were left out.
Beside 24 or 32 busy processes, old and new were within 7% of each other, at 1.2 and 0.17 GiB/s.

About 470 µs a request remain, where the daemon takes 320. The copy into staging takes 30 µs longer and the handler 15. The rest is
the writer's wait behind nodes and behind the load generator's other threads, which do not yield. A real host runs no nodes, and presumably
another scheduler; that case was not measured.

`splice` cannot move the copy behind the reply or spread it over threads: `fuse_copy_page` always copies user pages into the pipe.
