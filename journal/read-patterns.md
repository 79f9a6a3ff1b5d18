# Strided scans, mapped edits and a writer's own bytes

## Strided and backward scans

Read-ahead knew only forward streams, so each record of any other scan cost a round trip. `StrideDetector` groups consecutive requests into records, and looks for five equidistant ones among
the last 16. Three would be too few: among 16 random offsets in 256 aligned slots there is usually such a triple. The page cache rounds requests to pages, so the stride is a mean, with a tolerance of one page.
Records with gaps of at most 128 KiB are fetched as one range, which trades bytes for requests.
A strided scan from offset 0 used to pass for a whole-file scan, and downloaded everything. A stream that skips most bytes now yields to the detector.

## Edits through a mapping

An edit through `numpy.memmap` paid for two windows: the mount's, of four times each run of faults, and the kernel's, of 1 MiB around the first fault and up to 2 MiB beyond the last.
For a writable mapping the first is now a quarter of the run, until that is longer than any delta. That alone made edits of 8 MiB three times
as slow under 20 ms of latency, so a run is also expected to be as long as the shortest of the last four.

| Option for the kernel's window | Result |
|---|---|
| Fail its read-ahead, so that it asks for the page of the fault | One request for each 4 KiB of a large edit. Not built |
| 128 KiB for all files | Read-only mappings lose about a fifth ([read-ahead](read-ahead.md#mappings)) |
| `POSIX_FADV_RANDOM` | Only the application can give it, and it does not reach a backing file |
| **Set `read_ahead_kb` before the reply to each open** | The kernel copies it into the file just then. It is written only when the kind of open changes |

`numpy.memmap` is writable by default, so a program that only scans such a mapping gets the smaller windows too. The table has that cost.

## A writer's own bytes

An uploaded chunk left the staging area and entered no cache. A copy into the block cache would cost every write a pass over its bytes, and a write to the disk tier more.
`WrittenChunkCache` keeps references to the writer's buffers instead, and frees the oldest beyond `cache.memory_size`. A kept buffer is cold when the pool reuses it,
so no chunk is evicted within a second: at most 256 MiB/s of a fast writer's bytes pass through the cache. A chunk that uses less than half of the buffers that it would keep
is copied. Older writes come from the store.

## Measurements

`python -m bench read-patterns`: 512 MiB, 4+2 on tmpfs, 20 ms of latency, no disk tier. One run of release 0.4.0 and two of the new code, not alternating, at a load average over 100 on 32 cores.
So the bytes are reliable, and only large differences of time are.

| Reads | Seconds: 0.4.0; now | Downloaded over read: 0.4.0; now |
|---|---|---|
| Sequential | 1.3; 0.9, 2.7 | 1.00; 1.00 |
| Backward, 1 MiB each | 14.1; 1.2, 2.6 | 1.00; 1.00 |
| 4 KiB of each MiB | 11.5; 0.6, 0.8 | 16.5; 16.5, which is one block each |
| 64 KiB of each 256 | 2.1; 1.0, 1.1 | 3.92; 1.04 |
| 1 MiB of each 4 | 0.6; 0.6, 0.9 | 3.91; 1.19 |
| Eight edits of 1 MiB through `numpy.memmap` | 0.7; 0.8, 0.8 | 12.7; 1.54 |
| The same of 8 MiB | 0.9; 1.3, 1.3 | 4.54; 1.22 |
| A scan of a writable `numpy.memmap` | 1.0; 1.4, 1.5 | 1.00; 1.00 |
| 100 reads of 8 KiB of its own writes | 2.2; 0.02, 0.04 | 9.4; 0 |

Without the prediction of their length, the edits of 8 MiB took 2.8 s. The cost of `WrittenChunkCache` to the write rate was not measured.
