# Readers beside writers

Release 0.4.0 [removed](bugs/direct-reader-fails-asynchronous-read.md) the two settings that this entry introduces.

## Problem

Read-only handles [use the page cache](page-cache-coherence.md#reading-into-a-mapping). While an inode has one such
handle, the kernel takes its lock exclusively for each direct write (`FUSE_I_CACHE_IO_MODE` in `fs/fuse/iomode.c`). One
request is then in flight, and an idle reader cut the cycle to 0.39 of its rate. A handle cannot change its mode, so the
reader must be direct from its open, or be on another kernel inode.

## Options

The two prototypes were first timed on 2b1ef4a: medians of three runs in GiB/s, on Zen 5 and on Zen 3. The cycle alone ran
at 4.13 and 4.55, and beside an idle reader at 1.59 and 1.58.

| Option | Rate | Result |
|---|---|---|
| A second kernel inode for readers (99f160f) | 4.07, 4.46 | Keeps the page cache. But a store to a mapping reaches readers only at writeback, inotify sees one of the two inodes, and `/proc/PID/fd` shows a deleted file. Removed |
| A new [cache generation](mappings-and-exits.md) for the writer | Not built | The first guess, since it needs no foresight. It has the same two page caches. Passing each page between them would drop pinned pages, and a process that maps the file twice would fault on every access |
| Passthrough of every handle to a second, hidden FUSE mount | Not built | One page cache and parallel writes, even beside mappings. But the kernel would no longer write back pages at a close or a direct read, on which every commit rule relies, and it needs root |
| Direct readers of every large file | 4.14, 4.36 | Every host pays for every large file. Kept as `mount.direct_read_all_files` |
| Direct readers of a large file that this host edits in place | Below | **Kept as `mount.direct_read_min_size`, off by default.** Cycles repeat every few minutes, so the last one predicts the next |

`python -m bench readers --count 400 --size-mib 1024` on 32 idle Zen 3 cores and Linux 6.18; medians (ranges) of three
alternating rounds:

| | Never direct | **Edited files** | All files |
|---|---|---|---|
| Cycle alone, GiB/s | 3.93 (3.69-4.00) | 4.05 (3.92-4.11) | 3.99 (3.94-4.23) |
| Over that: beside an idle reader | 0.39 (0.34-0.40) | 1.00 (0.95-1.05) | 1.01 (0.88-1.06) |
| A paced scan of holes | 0.42 (0.40-0.42) | 0.99 (0.97-1.03) | 0.98 (0.90-1.03) |
| An idle private mapping | 0.39 (0.39-0.43) | 1.01 (0.98-1.03) | 0.97 (0.91-1.04) |
| A reader from before the first edit | 0.39 (0.38-0.40) | **0.40** (0.38-0.40) | 1.03 (0.94-1.05) |
| A shared mapping | 0.39 (0.34-0.44) | **0.39** (0.39-0.41) | 0.39 (0.37-0.40) |
| Unedited file, warm: scan, GiB/s; new mapping, GiB/s; 4 KiB read, µs | 8.3; 6.4; 1.4 | 7.5; 6.4; 1.7 | 2.5; 2.3; 86 |
| Edited file, the same | 8.2; 7.1; 1.7 | 2.3; 2.3; 93 | 2.3; 2.3; 98 |

Data sets and published models are read far more often than they are edited, so the third column loses.

## What a direct reader must not lose

A plain read from a read-only descriptor was safe with any buffer. A direct one pins pages that the kernel may drop.

| Case | Answer |
|---|---|
| The buffer is a mapping on this mount | The bytes are also written to that file, as for `O_RDWR` |
| It is a mapping on another sparsefs mount | The mount stores them with `process_vm_writev`, and reads them back, since that call pins too |
| The read is asynchronous, or its process cannot be traced | Such a process gets the page cache. If it acquires both a ring and a writable mapping later, the read fails, and the mount stops making readers direct. Nothing shows an asynchronous read's buffer |
| `MAP_SHARED` of a direct handle can [deadlock](mappings-and-exits.md#what-stays) with a write of its own process | A process that is writing the file gets the page cache. One that opens first and maps during its writes is now exposed, as with `O_RDWR` |
| The reader's `mmap` drops pages that an unseen read has pinned | A file with a writable mapping keeps the page cache. A reader that precedes that mapping is now exposed likewise |
| Before Linux 6.9 | Writes are serialized anyway, so nothing changes |

It was the default at first. But the third to fifth rows give a hang, an error or lost bytes to programs that were safe, and none can be
closed: the mount is not told of an `mmap`, and a handle cannot change its mode. So it is off unless the operator asks for it.

Each such read lists the caller's shared writable mappings. From Linux 6.11 on, `PROCMAP_QUERY` does that without formatting
all of `/proc/PID/maps`.

## Why the default stays serialized

A second search for a safe default read `iomode.c`, `file.c` and `passthrough.c` of Linux 6.12, and built nothing. An inode is in caching
mode from any open without `FOPEN_DIRECT_IO`, or a `MAP_SHARED` of a direct handle, until that handle's release. No reply or
notification ends it, and `fuse_dio_lock` checks it twice. So parallel writes beside a cached reader need two inodes.

Cache generations already provide those, with their sizes, barrier, locks and `st_ino`, and `pwrite` stays coherent. The obstacle is
that the cycle opens `O_RDWR`, and may map that handle later. The mount learns of it at the first page fault, when neither handle can move.

| At that fault | What a correct program then loses |
|---|---|
| Nothing | The reader gets old bytes until the writeback |
| Fail it, or the reader's reads of those pages | `SIGBUS` or `EIO` |
| Keep each page in one cache at a time | A plain `read` drops the writer's page even if I/O has pinned it, which loses those bytes. It must also wait for running writeback, which on 6.12 takes the writer's inode lock. A `pwrite` holds that lock while it waits to drop the reader's locked page: a deadlock |
| Predict it from the file's last edit | The same, less often |
| Separate only `O_WRONLY` writers | The same: a cut needs all writers under one inode lock, so a later `O_RDWR` open must join them |

Every variant also gives `ESTALE` to a writer that comes through a bind mount of the file, and hides writes from an inotify watch on it.

Passthrough is the only design with one visible inode and one page cache, and would also end the hazards of `mmap` on direct handles.
The kernel refuses a backing file on the same filesystem (`ELOOP`), so it needs a second connection, with its own handover and crash
recovery, and the mount would have to order every writeback itself. Hosts before 6.9 would gain nothing. It is the design to try next.

Until then, the default gains what [serialized writes](serialized-writes.md) gain. Even the discarding daemon reaches only 0.8 of the
parallel cycle in that mode, so **0.9 cannot be reached that way**.

## Read-modify-write on a limited link

`python -m bench read-modify-write`: a new mount behind a veth pair with `tbf` both ways, 4+2, 32 threads, three runs.
Times are over the link time of the longer direction, which is the upload.

| Link, deltas, machine | Read-modify-write | Writes alone |
|---|---|---|
| 10 Gbit/s, 400, idle Zen 3 | 1.17 (1.17-1.19) | 1.03 |
| 1 Gbit/s, 120, busy Zen 5 | 1.13 (1.11-1.14) | 1.01 |
| 1 Gbit/s, 30, busy Zen 5 | 1.34 (1.32-1.41) | 1.03 |

Nothing was changed. In the last row every delta has a thread, so all downloads share the link at first and little can be
uploaded yet.
