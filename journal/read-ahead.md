# Read-ahead

## Problem

Files are opened with `direct_io`, so the kernel reads nothing ahead, and two targets conflict. A sequential reader needs
about 100 MiB in flight within a few round trips of 20 ms. A read-modify-write cycle reads regions of 1 to 16 MiB, which
look exactly like the start of a scan, and may download only 1.2 times what it reads.

## Options

A stream always ends with its whole window unread, so the window is the waste.

| Window | Waste on deltas | Round trips to 128 MiB | |
|---|---|---|---|
| Doubling from the first request, as in the kernel | 100% or more | 7 | Calculated |
| 1/8 of the stream's length | 12% | Over 40 | Calculated; a second of a 2 s read |
| None for 16 MiB, then 4 times the excess | 2.4% | About 20 | Built first |
| None for 16 MiB, then the excess; 4 times the length from offset 0 or in a mapping | Under 2% | 4 from offset 0, else about 24 | Chosen |

Wrong guess: the third option would waste nothing, since no delta exceeds 16 MiB. But one delta sometimes starts where
another ended. The merged stream gets a window, and a stream with a window accepts out-of-order requests, so it can absorb
its neighbors too. An exact continuation now wins over a nearby longer stream, and the window grows more slowly. For other
patterns, a budget per file stops read-ahead when too much of it stays unread.

Request sizes do not tell a page fault from a `read`, so the FUSE layer passes a hint. Threads that copy a tensor out of a
mapping make many short streams, and what one overshoots is usually the next one's data.

Steps end at multiples of up to 4 MiB, where chunks are cut, so a step is one store request, and the same request on every
host, which the peer cache needs.

## Concurrency

The bytes being prefetched adapt between 32 MiB and half of `memory_size`: up after a fetch under 250 ms, down after a
slower one. The first values, 16 MiB and 500 ms, did worse in the 600-host simulation of [peer-selection](peer-selection.md):
2.03 times a lone host's time, against 1.76 with a steady 32 MiB, 1.80 with 16 MiB and 1.92 with 128 MiB.

## Measurements

`sparsefs bench` on a 3 GiB file, 4+2 store on tmpfs, new mounts, three alternating runs with replies that are not copied.
The load average was 92 to 113 on 32 cores, so compare rows only. *Remote* is 20 ms of latency and 1% errors.

| One thread, GB/s | Local | Remote |
|---|---|---|
| `read` | 1.19, 1.30, 1.44 | 1.28, 1.38, 1.53 |
| `read` with a 16 MiB window | | 0.43, 0.46, 0.46 |
| `mmap` | 0.86, 0.93, 1.14 | 0.80, 0.87, 0.94 |

Single runs at a load average of 33: read-modify-write downloaded 1.02 times the bytes that it read from stored chunks. A
random 4 KiB read under the remote profile took 21.9 ms at p50 and fetched 66 KiB. Eight threads faulting through a mapping
under that profile reached 2.2 GB/s, and 0.5% of their bytes had to start a fetch.

## Tuning on an idle machine

32 cores, 4+2 on one virtual disk, a 4 GiB file, a new mount for each read, MiB/s.

**The roofline is the store's disk.** Store nodes read with `O_DIRECT`, and `fio` gets 2,100 to 2,750 from their files
with 16 reads of 1 MiB in flight. With the store on tmpfs the read reached 2,400 to 2,900, where one reader's requests
through `/dev/fuse`, each copied by one thread, are the limit: rereading 100 MiB from the memory tier gave 2,760 to 3,480.
(Those two were measured on a loaded machine.) Wrong guess: the 0.85 times SeaweedFS of the [baseline](baseline.md)
pointed at the read path. It was the load. Before any tuning the read ran at 1,370, 1,865 and 1,420 against SeaweedFS's
611, 615 and 542 from its servers' page cache, and 501, 528 and 365 with that cache dropped.

What was left was the remote profile, at 0.7 to 0.85 of the local rate. The variants ran in random order within each
of six rounds. The host withheld CPU time in the last two, which are in parentheses.

| Variant | Local | Remote |
|---|---|---|
| Window of 128 MiB | 1862, 1785, 1774, 1700 (1542, 1383) | 1595, 1423, 1496, 1557 (1254, 1134) |
| **Window of 184 MiB**, 128 MiB in flight | 1672, 1802, 1790, 1786 (1275, 1437) | 1703, 1642, 1759, 1667 (1283, 1258) |
| `memory_size` doubled, window of 256 MiB | 1822, 1719, 1810, 1803 (1805, 1251) | 1729, 1724, 1675, 1663 (1704, 1413) |

At 1% errors most windows hold a request that is retried. The likely cause of the loss is that, with the window equal to
the limit in flight, nothing new starts while the reader waits for that request. A window of 70% of the memory gains 11%
and needs no more memory; doubling the memory gains no more. The rest of the difference is about 0.15 s at the start.

### Mappings

`safetensors.torch.load_file` and `torch.load(mmap=True)` of 1.6 GiB, each tensor copied in the model's order by 1 or 16
threads. Three rounds, in which the sequential read ran at 1656, 1609 and 1537.

| Kernel read-ahead | safetensors, 1 | safetensors, 16 | torch.load, 1 | torch.load, 16 |
|---|---|---|---|---|
| 128 KiB, all that a non-root mount gets | 806, 906, 667 | 1219, 1162, 1084 | 1278, 1222, 1189 | 1245, 1490, 1198 |
| **1 MiB** | 953, 1111, 984 | 1198, 1030, 1107 | 1630, 1537, 1580 | 1127, 1191, 1028 |
| 4 MiB, the first choice | 1092, 1009, 882 | 968, 1022, 894 | 1426, 1561, 1458 | 1087, 965, 1144 |

1 MiB gains 7% over 4 MiB on average, and a random page fault fetches a quarter as much.

- Both libraries touch each tensor once before they return, one after the other. Under the remote profile that is a
  round trip per tensor, 1 s for 45 tensors, and no read-ahead can predict the offsets.
- Inside a tensor one thread copies at 1,700 MiB/s with or without latency, so the kernel's page cache is the limit there.
- **Failed:** safetensors stores tensors by name, so a load in the model's order jumps, and read-ahead loaded 1,080 of
  2,080 MiB again from the disk tier after the kernel already had them. Skipping the ranges that a mapping had read cut
  that to 180 MiB. Neither the rate (517, 638 before; 426, 621 after, remote and on a loaded machine) nor the mount's CPU
  time improved, since the reloads are off the reader's path. It was removed.

## Large reads

The kernel splits a `read` into requests of 1 MiB and sends each after the reply to the last, and read-ahead leaves the
first 16 MiB of a stream alone. A cold delta of 8 MiB therefore cost nine round trips. The length that the mount could
not predict is in `/proc/TID/syscall`, so a request of 128 KiB or more that read-ahead has not covered now looks it up,
and the rest of the call is fetched at once.

Twelve cold reads of 8 MiB, 20 ms of latency, one store node, three alternating runs at a load average of about 150:

| | 307d16b, ms | Now, ms | Downloaded over read: 307d16b; now |
|---|---|---|---|
| `O_RDWR` | 219, 229, 220 | 53, 56, 62 | 1.01; 1.01 |
| `O_RDONLY` | 228, 241, 227 | 84, 88, 97 | 1.01; 1.26 |

The extra 2 MiB of a read-only handle match the kernel's own read-ahead, two windows of 1 MiB.

**Failed:** taking the length of `readv` from its vector. `process_vm_readv` waits for the process's mmap lock, an `mmap()`
holds that lock while it waits for a page, and the page waits for this request. The tests passed on Linux 7.3 and hung
in both guests. A page read or a writeback must never read a process's memory or `/proc/PID/maps`, so vector reads get
no hint.

Not done: asynchronous direct reads, because `FUSE_CAP_ASYNC_DIO` cannot be had without asynchronous writes, which a cut
would tear; and the round trip per tensor at the start of a model's load.

## Reads through the page cache, on an idle machine

307d16b against 5a7df82, three alternating runs on 32 idle cores: a 2 GiB file, 4+2 on tmpfs, a new mount for each row,
and the load generator of 307d16b on both sides. GiB/s unless the row says otherwise. The second commit also has the new
write path, which the cycles include.

| | 307d16b | 5a7df82 |
|---|---|---|
| Cold, one stream | 1.90, 1.87, 1.79 | 1.59, 1.62, 1.63 |
| The same with a kernel read-ahead of 8 MiB | | 1.84, 1.85, 1.81 |
| The same with `O_DIRECT` | 1.74, 1.67, 1.62 | 1.80, 1.81, 1.84 |
| Cold, eight streams | 3.69, 3.38, 3.42 | 3.05, 2.90, 2.84 |
| The same with `cache.size = 0` | 3.70, 3.41, 3.56 | 3.38, 3.38, 3.44 |
| Downloaded again by a second read of eight streams | 45%, 43%, 26% | 0%, 0%, 0% |
| Warm 4 KiB read from Python, µs (tmpfs: 1.0 to 1.2) | 48, 57, 54 | 1.05, 1.28, 1.08 |
| Read-modify-write, 32 threads | 0.78, 1.38, 1.34 | 1.54, 1.55, 1.61 |
| The same, remote profile | 0.64, 0.48, 0.70 | 0.89, 0.79, 0.65 |
| The same, remote profile, one thread | 0.03, 0.04, 0.03 | 0.16, 0.15, 0.14 |
| Delta cycle | 1.20, 2.86, 3.35 | 3.87, 3.99, 4.02 |
| The same beside an open reader | 1.28, 3.12, 3.24 | 1.44, 1.66, 1.66 |
| A mapping of a descriptor that was first read | 0.86, 0.87, 0.89 | 0.22, 0.22, 0.23 |

A cold scan is 13 to 15% slower than before. A kernel read-ahead of 8 MiB wins most of that back for one stream, but it is
also what each random page fault fetches, so it stays at 1 MiB.

The last row was a bug. Only the first page read of a handle decided whether the file was mapped, and here that was a `pread`
of the header. Now any large page read that read-ahead has missed decides it. On 512 MiB, three alternating runs on a
busy machine: 0.59, 0.47, 0.48 for 307d16b; 0.16, 0.13, 0.13 with the bug; 0.57, 0.48, 0.57 without it.
