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
