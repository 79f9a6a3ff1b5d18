# Filling the page cache ahead of a scan

## Problem

One cold stream was limited by the reader's own thread. The kernel's read-ahead allocates, zeroes and indexes each 4 KiB
page there, which took 0.6 s/GiB on Zen 5: a whole core.

## Options

Prototypes on 2b1ef4a, a 4 GiB file, medians of three runs in GiB/s:

| | One stream: Zen 5; Zen 3 | Eight | Result |
|---|---|---|---|
| None | 1.65; 1.86 | 3.28; 3.28 | |
| The disk tier writes with `O_DIRECT` (739e57a) | 1.65 on Zen 5 | 3.04 on Zen 5; 18% slower on Zen 3 | A fifth less CPU time in the mount, but read-ahead waits for the disk. Removed |
| Direct reads of large files | 2.31; 2.20 | 4.34; 3.76 | [Costs every warm read](readers-beside-writers.md), and does nothing for mappings |
| The mount's threads store pages (`FUSE_NOTIFY_STORE`) | 2.51; 2.54 | 3.28 on Zen 5 | **Chosen** |

A kernel read-ahead of 8 MiB gained 6%.

## Design

- A page read holds its page locks while the mount reads the bytes, so an invalidation waits for it. A store does not, and
  overwrites dirty pages. So only a clean file with no writer is prefilled, and a writer's open waits for the running stores,
  though not for their fetches. So does the last release, after which the inode can move to another revision.
- A cached page causes no request, so the mount would lose the reader's position. It leaves out one page in 8 MiB, and keeps
  its bytes, so that the request for it needs no fetch.
- The prototype followed one stream for each handle. Sets of ranges for each file also cover ranks that share the page
  cache, and threads that split one tensor.

## Measurements

`python -m bench cold-reads` on 32 idle Zen 3 cores and Linux 6.18, 4+2 on tmpfs. Ratios of d14f58f to 2b1ef4a, so they
include its other changes; medians (ranges) of three alternating rounds.

| File | `read` | Eight streams | `mmap` | `cp` to tmpfs |
|---|---|---|---|---|
| 4 GiB | 1.63 (1.61-1.74) | **0.99** (0.97-1.14) | 2.71 (2.62-2.74) | 1.15 (1.12-2.34) |
| 300 MiB | 1.10 (1.09-1.12) | | 1.10 (1.10-1.25) | 1.14 (1.09-1.20) |
| 20 MiB, which is not prefilled | 1.41 (1.27-1.46) | | 1.17 (1.16-1.19) | 0.88 (0.71-1.07) |

Each setting alone, on 4 GiB, in GiB/s. The first row ran ten minutes before the others, on a busier host.

| | One stream | Eight |
|---|---|---|
| 4 threads | 2.40 (2.35-2.58) | 2.79 (2.60-3.00) |
| No prefill | 1.63 (1.60-1.64) | 3.22 (3.19-3.23) |
| 12 threads | 2.36 (2.33-2.44) | 3.05 (3.04-3.06) |
| 4 threads, no disk tier | 2.74 (2.69-2.75) | 3.44 (3.39-3.45) |
| Direct reads of all files | 1.60 (1.58-1.61) | 3.52 (3.50-3.59) |

Eight streams miss their target of 1.25. They already allocate pages on eight threads, so the prefill only moves that work,
and costs about 5%. In a profile of the mount, fetching took 47% and writing the disk tier 27%. Giving up either the disk tier
or the page cache gains only about a tenth. Direct reads also lost the prototype's gain for one stream; the check of the
caller's mappings in each request is the suspect, and was not timed alone.

## Eight streams

The prefill now takes ranges in the order of their scheduling, where it had preferred the lowest offset, and a get copies and hashes
each block in one pass, without the fragment's CRC-32C. Together they moved eight streams from 0.99 to 1.03 (0.99-1.05) of 2b1ef4a on
Zen 3, which is within the noise. Five alternating reads of 2 GiB on a nearly idle Xeon (family 6, model 207):

| Variant | GiB/s | CPU s/GiB: mount; nodes; reader |
|---|---|---|
| 2b1ef4a | 2.75 (2.71-3.38) | 2.75; 1.38; 1.56 |
| **Now** | 2.84 (2.80-3.44) | 3.24; 1.38; 1.16 |
| At most 12 running prefetches | 2.93 (2.76-3.57) | 3.21; 1.36; 1.19 |
| Up to six direct writes to the disk tier, and the rest buffered | 2.72 (2.67-3.46) | 2.79; 1.34; 1.32 |
| No prefill | 2.80 (2.59-3.60) | 2.65; 1.34; 1.55 |
| No disk tier | 3.26 (3.15-3.85) | 2.48; 1.38; 1.08 |

No entry dominates a profile of the mount and nodes. The kernel takes 14% for the disk tier and 13% for the prefill, and `memmove` in
gets 10%. Even without the disk tier the ratio is 1.19. Only about half of the cores are busy, and the reason was not found.
