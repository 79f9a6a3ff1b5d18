# Two stacked mounts

Two rules bind all code in `src/fuse` and `src/vfs`:

- A backing inode's size never corrects itself. Code that changes a file's size or base under open handles must call `KernelCache::refresh_backing_size`.
- A handler that holds the outer inode lock and then takes the backing one must first call `WriteGate::record_inode_lock`.

## Problem

One FUSE inode cannot have parallel writes and a page cache at once. A cached reader or a shared mapping serializes the writes, and
`mmap` [deadlocks](bugs/mmap-against-parallel-write.md) with a parallel write of its own process. So serialized writes were the default. In a
stand-alone daemon that discards its data, on 32 idle cores, those gave 4 GiB/s and 74 µs for a tiny write. Two mounts gave 27 GiB/s and 9 µs, also
beside readers and mappings.

Kernel functions are named as in Linux 6.12.124, whose source was read for each claim below.

## Which request goes where

The *outer* mount is the one that users see. The *backing* mount belongs to the same process and is attached to no path. It has one file for each open
kernel inode, with the same node ID, and holds the page cache. Every outer handle is opened with FUSE passthrough to that file.

| Call | Outer mount | Backing mount |
|---|---|---|
| Names, attributes, locks, `ioctl`, `fallocate`, `copy_file_range`, `lseek` | All | |
| `open` | OPEN | OPEN, from the same thread, directly after the outer reply |
| `read` and `write` of a direct handle | READ; WRITE, in parallel | |
| `read` of a page-cache handle; any page fault | | READ |
| `write` with `O_DSYNC` | Holds the inode lock, and sends only GETXATTR | WRITE, FSYNC |
| `fsync`, `close` | FSYNC, FLUSH | Writeback, which the mount starts |
| `msync`, `munmap` | | Writeback; FSYNC for `msync` |
| `madvise` with `MADV_REMOVE` | | FALLOCATE |
| `splice` and `sendfile` from a direct handle | READ into [its own page cache](bugs/sendfile-misses-mapped-store.md) | |
| The last descriptor is closed | RELEASE | |
| The last descriptor and mapping are gone | | RELEASE |

Both handles have the ID of one `vfs::FileHandle`, so `vfs` sees the same calls as with one mount. The backing handle of an `O_RDWR` open is direct,
but never parallel. Its `mmap` therefore still drops the file's pages, on which the [attribution of stores](mappings-and-exits.md) depends, and waits for nothing.

## Coherence

The kernel keeps nothing coherent between the two inodes, so the mount does what the kernel does around a request of a single mount.

| Event | Action on the backing file |
|---|---|
| A write over pages that may be cached | As before: `PageCacheGuard` keeps the bytes out of writeback, and the pages are invalidated |
| FSYNC, FLUSH, a direct read, the source of a clone | Write the range back, if it may have dirty pages |
| An extending write | See the next section |
| Any other change of the size | The mount calls `statx` with `AT_STATX_FORCE_SYNC`, and answers with the new size. So its own thread truncates the pages, before the call that changed the size returns. That takes no inode lock |
| A reader's GETATTR | It gets the size that the backing inode has already. If that changes before the reply is applied, `attr_version` makes the kernel ignore the reply. So does the mount, [while the file is larger](bugs/follower-reads-zeros-after-outdated-size.md) |

So no caller of `stat` or `read` ever truncates the page cache, and [that race](bugs/stat-after-remote-shrink-loses-mapped-stores.md) cannot occur.
With `FUSE_EXPLICIT_INVAL_DATA`, a resize drops only the pages that it removes.

### Appends

The kernel pads the last page with zeros. Two things can then go wrong. A reader that holds a dropped page copies the padding once the size has risen.
And from Linux 6.17 on, a writeback zeroes the page beyond the size, including bytes that an append has put there but whose size has not arrived yet.

| The file has | The append |
|---|---|
| No `O_RDWR` handle, so no dirty page | Is also written to the backing file with `pwrite`. The kernel copies the bytes into the page, and raises the size afterwards, as a local filesystem does |
| An `O_RDWR` handle | Drops the last page, until no read of it has begun meanwhile. Such reads end at the old size. Later ones wait until the kernel has the new size. So no page ever holds bytes beyond the kernel's size |

The second protocol also runs with one mount. The waiting read has to ask the kernel for its size: `fuse_notify_store` raises the size, and then waits for
the page lock that this read holds.

| Rejected | Why |
|---|---|
| Every write to cached pages goes through the page cache | It would run under the backing inode's lock, with two more copies, beside any scanning reader. Overwrites have no known race |
| `pwrite` for a file with dirty pages too | `fuse_fill_write_pages` unlocks the page before `fuse_write_update_attr` raises the size. A writeback in between zeroes the row |
| `FUSE_WRITEBACK_CACHE` on the backing mount, which copies and raises the size under the page lock | `O_DSYNC` writes would arrive as writeback, with no thread, no `O_APPEND` and no error of their own. And `fuse_finish_open` would make writeback name the handle that was opened last, not the one that was mapped |
| A store notification with the row | It raises the size before it copies |

## The three hazards

**A `flock` lasts while its mapping lives.** A mapping holds only the backing handle. The `FileHandle` is released when both RELEASE requests have come.

**A kill during a call into the backing mount.** A thread of the daemon that waits there keeps the device open, so the kernel never ends the connection.
The helper already answers such requests on the outer mount after a crash, from a shared table of headers. It does the same for the backing mount. If both
processes are killed, the next start aborts both connections.

**The cut of an `msync`.** It holds the backing inode's lock, and direct writes hold the outer one. The order of those locks is outer, then backing, so a
barrier can deadlock: it waits for a holder of the outer lock that waits for the `msync`.

Such a holder has the lock exclusively, so no direct write is partly applied, which is all that the barrier would show. `WriteGate` therefore takes the
*arrival* of any request that holds the outer lock exclusively for a barrier. From then until its reply, the `msync` holds later writes back, as the inode
lock would. With no write since the last such request, or with writes of its own thread only, it needs no barrier.

One holder sends no such request: a passthrough write with `O_DSYNC` takes the outer lock, and then waits for the backing one. In between it calls
`file_remove_privs`, which asks for `security.capability`. That GETXATTR proves nothing, since `getxattr(2)` sends the same. But if the mount answers that the attribute
exists, a writer goes on to a SETATTR under the lock, and `getxattr(2)` to a second GETXATTR, which is refused as before. The mount gives that answer only while the
file has both an `O_DSYNC` handle and a direct write that may be partial. A [killed writer](bugs/killed-synchronous-writer-deadlocks-msync.md) sends neither request.

## Handover, crashes and containers

A handover passes the second device, the backing mount's root, its unanswered requests and `BackingState`. One `RequestGate` drains both connections.

After a crash the helper drops the pages of written files on the backing mount, and keeps only the outer connection. The next daemon makes a new backing mount.
Every inode that had a handle gets a new node ID anyway, so none has two backing files. Old mappings keep their cached pages.

Bind mounts and containers refer to the outer mount alone. The kernel opens a backing file with the daemon's credentials and path, whatever the caller's namespaces.

## One mount

Before Linux [6.11.6](bugs/early-passthrough-kernels-lose-appends.md), without `CAP_SYS_ADMIN` in the initial user namespace, or with `mount.passthrough = false`, there is no backing mount. The same handlers serve
the page cache of the only inode, and writes are serialized. The mount says so once at its start.

## What the tests found

The first run of the 1,304 semantics tests found three faults of the mount. Each was something that the kernel does to its own inode, which the design had not listed.

| Symptom | Cause |
|---|---|
| `st_blocks` left out pages that a mapping had just read | A page read or a writeback invalidates the attributes of its own inode. The mount now does so for the outer one |
| A reader in a retired cache generation missed an `O_DSYNC` append | Its GETATTR used to correct the size. A backing inode's reply never does, so **every change of a file's size must be given to `set_backing_size`** |
| `POSIX_FADV_WILLNEED` fetched nothing | The advice goes to the outer inode's page cache. Such a read now fills the block cache, and is then refused |

A model that had not written the design then compared 53 unusual uses with release 0.4.0, and checked every read of concurrent writers. It found a
[stale `sendfile`](bugs/sendfile-misses-mapped-store.md), a [size ahead of the data](bugs/stat-overtakes-synchronous-append.md), a refused `MADV_REMOVE`, and an
[`O_APPEND` that cannot be cleared](bugs/cleared-append-flag-still-appends.md). The last remains.

`posix_fadvise` and `sync_file_range` do not reach the backing file, and no request reports them. Tests that used them to drop or write back pages now use `MADV_PAGEOUT` or a close.

A wrong guess was that `/proc` would no longer be needed. The outer RELEASE does show the last close, but a single mount has no such request and must stay correct, so `CloseDetector`
keeps its scan. `TailReaderTable` stays for that mode, and for files with an `O_RDWR` handle: no request says whether such a handle is mapped.

## Measurements

30,000 writes of 1 byte to 4 KiB from 32 threads and their `fsync`, with one store node on tmpfs. Five alternating runs, in seconds, at a load average near 90 on 32 cores.

| Release 0.4.0 | One mount, which polls after small writes | Two mounts |
|---|---|---|
| 0.95 (0.78-1.04) | 1.28 (1.02-1.65) | 0.44 (0.39-1.11) |

On idle cores that poll had made a small write 2.5 times as fast. Here it seems to cost time, presumably because each `sched_yield` gives the core away. [Timings on an idle machine](write-roofline.md) came later.
