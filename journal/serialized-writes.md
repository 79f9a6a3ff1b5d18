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

## Decision

The mount polls for 150 µs, which gains 16% to 24% for about 0.15 CPU s/GiB. **The target is missed, at about 0.6.** A poll of 1 ms gains 6%
more, but a paced writer would pay it after every call. The mount sets no affinity: it cannot place the application's threads,
and a real host has neither the nodes nor, presumably, this scheduler. That case was not measured.

`splice` cannot move the copy behind the reply or spread it over threads: `fuse_copy_page` always copies user pages into the pipe.
