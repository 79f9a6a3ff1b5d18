# Mappings and exits that no request reports

A review of 2b1ef4a reproduced three faults. In each, the mount acted on the requests that it got, and the kernel had
left out the fact that mattered. Kernel functions are named as in Linux 6.12.

## An orphan's mapping

A job maps its checkpoint, forks a worker and is killed. Its changes become a draft and its handle is revoked, but the
worker still has the mapping. A reader keeps the kernel inode alive, so the restarted job shares its page cache. The
orphan's next store then failed that job's `fsync`, or was committed by it if that job had also mapped the file.

A store to a cached page needs no request. Writeback has no thread ID, and names the handle that was mapped last
(`fuse_write_file_get`). Within one kernel inode, nothing can tell the two jobs' stores apart.

| Option | Result |
|---|---|
| Drop the writeback of a revoked handle | Ends the false `EIO`, but not the wrong bytes: that writeback names the new job's handle |
| Supersede the kernel inode, as after the last close | The reader keeps the old revision and misses this host's writes, against promise 3 |
| Revoke the reader too | Fails a program that had no part in the save |
| Two `KernelInode` objects with one `OpenFile` | References, lock keys and flush state are per object, so each would need a second owner |
| One `KernelInode` with a second FUSE node ID | **Chosen** |

The high 16 bits of a node ID are a *cache generation*. An open for writing that finds a revoked `O_RDWR` handle and no
other writer starts a new one and answers `ESTALE`; the kernel's second lookup gets the new ID, with pages of its own.
The tables ignore those bits. The consequences:

- The kernel applies no change to a retired generation, so the mount invalidates it after each one. A file that never
  had one pays an atomic load.
- Each generation has its own inode lock, and a cut relies on that lock. So all writers are in the current generation,
  and an `fsync` from a retired one uses the barrier.
- A bind mount of the file, or `/proc/PID/fd`, cannot reach a new ID. Refusing it would make the file unwritable for a
  restarted container, so its generation becomes current again, with the old exposure, unless another has a writer.
- A revoked handle's writeback is dropped only if no usable `O_RDWR` handle shares its generation. Otherwise it may hold
  that handle's stores, and must fail.

## A write that an exit ends

`exit` and `exec` send `SIGKILL` to the other threads. `request_wait_answer` then withdraws a request that the mount has
not read, and `fuse_direct_io` returns. The exit's FLUSH committed the requests so far: 8 of 8 exits and 6 of 8 execs
published part of a 16 MiB `pwrite`.

| Detection | Result |
|---|---|
| INTERRUPT | Not sent for a withdrawn request |
| The thread's last request was full | Also true of every finished write of a multiple of 1 MiB, so an exit with idle pool threads would lose its save |
| Read `/proc` at the FLUSH | The thread is gone |
| Read the call's length from `/proc/TID/syscall` at its first request | **Chosen** |

The first version inspected only a request above 256 KiB, to spare tiny writes the read of `/proc`; see the end of this
section. The later requests of a call cost a map lookup. A vector's length is in the caller's memory, behind its mmap lock, whose holder can wait
for this very write (below). So another thread reads it, with a timeout.

Leaving the prefix out of the commit would mean holding back each call, of up to 2 GiB, until its last request, outside
the bound on staging. Instead the thread counts as what it is, a killed writer. In a checkpoint edit the changes become a
draft, which also keeps the rest of that thread's unfinished cycle from the head. Elsewhere the prefix is committed, as
on a local disk. The process's own close still follows, so a wrong detection gives `EIO` and no silent loss.

With it, none of 16 such heads was torn. The cost was measured with and without the detection, alternately, on tmpfs
with a store node that discards data, at a load average of 50 to 61 on 32 cores. Each figure is the median of 30 bursts
of `pwrite` calls, in GiB/s; commas separate repetitions.

| Threads, call size | Without | With |
|---|---|---|
| 32, 1 MiB | 4.39, 7.99, 4.60 | 4.04, 7.84, 5.00 |
| 32, 8 MiB | 8.01 | 7.90 |
| 1, 1 MiB | 1.94 | 1.90 |

The first pair looked like a loss of 8%, but did not repeat; two mounts of one binary differed by 3%. Timed directly, the
read of `/proc` took 18 µs at the median and 38 µs on average, beside 1.2 ms of the mount's CPU time for each MiB.

A request is full at 256 pages, however few bytes each holds. So a `writev` of 1,024 buffers of 10 bytes is four requests, and
an exit committed one of them. Every request of 256 bytes or more is now inspected, and a short one ends there unless its call
has 96 buffers. Sampling each thread's first call would be free, but would miss a thread that mixes `write` and `writev`. The cost,
for writes of 1 byte to 4 KiB, alternately, at a load average near 95:

| Threads, writes | Seconds without | With | The mount's CPU seconds without | With |
|---|---|---|---|---|
| 32, 200,000 | 3.16, 2.94, 2.61, 3.30 | 3.99, 3.20, 3.57, 3.90 | 4.37, 4.68, 5.11, 4.28 | 5.67, 5.95, 5.86, 5.04 |
| 1, 20,000 | 0.55, 0.46, 0.48, 0.51 | 0.71, 0.46, 0.70, 0.61 | 0.37, 0.34, 0.37, 0.32 | 0.42, 0.37, 0.47, 0.43 |

That is about 5 µs of CPU time for each write, or a fifth. A torn head outranks it.

## A child that only stores

A child that mapped an inherited descriptor was an inheritor, so its `close` returned 0 and committed nothing. Counting
every inheritor's close while stores are pending would let any subprocess publish half of its parent's edit.

The request that fills a page does name the faulting thread, and each `mmap` of a direct handle drops the file's pages.
So a page that is written back is attributed to the process that last faulted on it, which is then a writer. That misses
a child whose pages were all read by others, and includes one that only loaded from a page that its parent then stored
to.

Because of the second error, the first version ignored the attribution at a death: a pool of readers ends by `SIGTERM`,
which would abandon its parent's stores. That was the wrong choice. In a stress test, ranks that forked from one mapping
then always published a killed rank's half, with no error. A false death keeps a whole head, gives `EIO`, a draft and an
alert, and costs nothing if the parent calls `msync`.

Attribution by page was still not enough: with three ranks on adjacent shards of 1.5 MiB, 48 of 379 jobs published a killed
rank's half. In each of them the victim had no major fault, because a sibling's read-ahead had filled its pages. So once any
inheritor has unsynced stores, every killed holder of the handle counts as a writer. Then none of 627 jobs did. What stays
hidden is a worker whose pages the opener had read, which looks the same as an idle child of a parent that stores.
That rule first made a draft of a daemonized job that stored and then killed an idle worker. So once the opener has exited, the
killed process's parent takes its role, with the same limit.

## What stays

| Limit | Cause in the kernel |
|---|---|
| `mmap` with `MAP_SHARED` deadlocks with a write of the same process | `fuse_file_mmap` holds the mmap lock while `fuse_file_cached_io_open` waits for parallel writes, and a write needs that lock to fault its buffer in. No request is outstanding. Reproduced on 6.12. The only remedy is to serialize the writes of `O_RDWR` handles, at 2.3 GiB/s against 13 or more in a minimal daemon |
| Before Linux 6.15, a killed writer whose file only an io_uring ring holds is committed | The ring drops a registered file with `fput`, which sends no FLUSH, and RELEASE names no process. We first took that for a limit of every kernel. But the write names its process, and from 6.15 on a pidfd keeps the wait status after the reaping (`PIDFD_INFO_EXIT`). With `ExitWatcher`, 0 of 400 kills tore the head. Counting every vanished writer as killed would make a draft of a normal exit |
| Shared mappings on 6.8.0 to 6.8.2 | Before Linux commit 9511176bbaee, the mapping of a direct handle was not linked to its file for writeback, so `msync` gives `EIO`. Read in the patch, not run. A version test would refuse distribution kernels that call themselves 6.8.0 and have the fix |
