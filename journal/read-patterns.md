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
