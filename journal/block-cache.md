# Block cache

## Problem

A cold read should run at the speed of the network, and the local disk takes 1.4 GiB/s of buffered writes. The starting
design fills holes into a sparse file and reads from it, which puts that disk, and its failures, inside every read.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Where readers get fetched bytes | From the cache file; from memory | Memory. The disk tier is written behind and skipped if it lags, so a full or slow disk cannot fail or delay a cold read |
| Disk layout | A 4 MiB slot per chunk with hole punching and LRU; circular logs | Logs. Writes are sequential, the size limit is the file length, and there is no allocator. The price is FIFO eviction: a hot block is fetched again once per pass of the log |
| Detecting damage | BLAKE3 of the 64 KiB block; a checksum per 4 KiB | A checksum. A 4 KiB hit reads and checks 4 KiB, and the index takes 0.2% of the cache |
| Block hashes for peers | In memory; in each record | In the record. In memory they would be 3% of a cache of single blocks |
| Who runs a fetch | The first reader; a pool | A pool. The first reader's deadline or cancellation would otherwise fail the others |

Only the chosen options were built.

**The memory limit almost deadlocked on paper.** One read of an aged file needs hundreds of fills. If readers hold
finished fills while they wait for queued ones, enough readers hold all the memory. Readers therefore consume fills in
the order of completion. `CompletesOneReadThatExceedsTheMemoryLimit` reads 40 MiB through 16 MiB.

## Measurements

32 cores, 4+2 store on tmpfs, a 3 GiB file, a new mount for each run. Other jobs kept the load average at 70 to 130, so
rates are low and noisy, and CPU time is the better guide. One reader has one request in flight, which makes the CPU time
of the FUSE threads its limit.

| Cold `dd bs=1M` | FUSE thread CPU, three runs |
|---|---|
| Copy from the fill into a reply buffer | 980, 1018, 1171 ms |
| Reply from the fill, no copy | 839, 1116, 1209 ms |
| Copy, huge pages | 1008, 1015, 1232 ms |
| No copy, huge pages | **695, 715, 785 ms** |

- Wrong guess: dropping the copy would save its third of the profile. Alone it saved nothing measurable. The likely
  reason is that the copy had been warming the CPU cache for the kernel's page-by-page copy. It pays only with huge pages
  (tested through `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`).
- A warm read from the disk tier was no faster than a cold one, because `pread` and the checksum ran inside the request.
  Read-ahead now loads from disk too. With that, CRC-64 in place of XXH3 and no copy, FUSE thread CPU fell from
  1746-2290 ms to 1140-1305 ms. The three were not measured separately.
- The disk tier is the largest CPU cost of a cold read: 5.6 to 8.4 s for the mount with it, 3.9 to 4.6 s with
  `size = 0`, at 1.19-1.44 and 1.38-1.57 GB/s. The largest item is the kernel zeroing new page cache pages.

## A bug that the unit tests missed

`finish_fill` queued the disk write and then stored the result, both under the mutex. The writer reads the result without
the mutex, since it is immutable "once set", and crashed about once in five minutes under the history checker. The
result is now stored first.

## Eviction before the disk write

With 300 readers and 16 MiB of memory, a loaded machine once fetched 2.04 times the file, against 1.0 normally. The
guess was that the disk writers were starved, so blocks left memory before they reached the disk. Delaying each disk
write by 30 ms confirmed it: 3.1 to 3.3 times the file. A fill with unread blocks now stays until its write has ended,
which gives 2.1 under the same delay. Holding every fill would give 1.0, but would tie a sequential read to the speed of
the cache disk.

## Direct writes to the disk tier

Zeroing new page cache pages was 28% of the mount's CPU time in one profile of a cold read, so `O_DIRECT` writes were
tried. A 4 GiB read on an idle machine whose one disk also holds the store, four rounds in random order:

| Disk tier | Cold, MiB/s | Mount CPU s/GiB | Second read, MiB/s | Fetched again, MiB |
|---|---|---|---|---|
| **Buffered** | 1862, 1785, 1774, 1700 | 2.4 to 2.6 | 2385, 2341, 2269, 2222 | 0 |
| `O_DIRECT` | 1830, 1705, 1855, 1827 | 2.3 to 2.4 | 1195, 2237, 2140, 2073 | 100 to 549 |
| None | 1881, 1841, 1898, 1815 | 2.1 to 2.2 | | |

The whole tier costs a cold read 4%, which bounds any gain. Direct writes fall behind the reader and leave gaps in the
cache, so buffered writes stay. Not tried: receiving the four fragments of a chunk into one buffer, which would save a
copy of 7% of the mount's CPU time on threads that the reader does not wait for.

## Waiting for the disk tier

A second read downloaded much of a file again, because blocks that had been read left memory before their write. Holding
all of them had been rejected above, as it ties a scan to the cache disk. But that only costs something for nothing if
the file is larger than the tier, which cannot keep it anyway. So read-ahead now waits for the writes if the file fits,
each for at most 1 s so that a hung disk cannot stop it; a demand read never waits for them. There are also 16 logs and
writers in place of 8 and 4, since the kernel serializes the writes to one file. The two changes were not measured apart.

A 1 GiB file, eight streams, 64 MiB of memory, the tier on a busy disk, the kernel's pages dropped before the second read;
three alternating runs at a load average of about 150:

| | 307d16b | Now |
|---|---|---|
| Downloaded again | 49%, 47%, 45% | 0%, 0%, 0% |
| First read, GiB/s | 0.60, 0.61, 0.65 | 0.49, 0.46, 0.38 |

The first read now also fills the kernel's [page cache](page-cache-coherence.md#cost), so its loss has two causes.
