# Mappings beside direct writes

## Problem

Parallel writes need `direct_io` handles, which bypass the page cache. Mappings use it. A page that was read before a
direct write holds the old bytes; if a mapping dirties it, writeback sends the whole page and undoes the write (158 of
9,402 acknowledged writes in a minimal daemon). Before Linux 6.19 such a page also stays readable.

## Options

1. Page-cache handles everywhere: correct, but 0.27 GiB/s against 13 or more.
2. Keep a copy of each page served, and apply only the bytes of a writeback that differ. Memory grows with the mapping,
   which can be 800 GiB, and the daemon is never told that the kernel dropped a page.
3. Keep such a copy only while a direct write is in flight. The write then has to read the old page, possibly from the
   store, and exclude writebacks meanwhile.
4. Keep no contents. Record the ranges written directly since the kernel last read their page, and leave them out of
   writeback. Invalidate the pages before replying to the write.

Option 4. A store through the mapping to the very bytes of a `pwrite` that has not returned is ordered before it, which
is a legal outcome of that race. A file that was never mapped pays one empty-map lookup per write. The same code runs
on every kernel, so the tests cover what older kernels need.

Page-cache reads are told from direct ones by the lock owner, which the kernel sets only in direct requests.

## Reading into a mapping

### Problem

Four workers that each did `shard.readinto(numpy.memmap(...))` committed hundreds of thousands of wrong bytes, with no
fault and no error. The loss needs two things at once. A read from a `direct_io` handle **pins** the pages of its buffer
and fills them when the reply arrives. And `invalidate_inode_pages2` **drops** a page from its file even while it is
pinned, so the reply fills a page that belongs to no file. The kernel's source (6.1, 6.12) has these:

| Pins | Drops |
|---|---|
| Any read from a `direct_io` handle | Every `mmap()` of a `direct_io` handle, even a private one: the whole file |
| An `O_DIRECT` read, from any filesystem | Every `ftruncate` that changes the size, on any kind of handle: the whole file |
| | A direct write: the pages that it touches, also the parts of them that it does not change |
| | Our own invalidation before `SEEK_DATA` and `SEEK_HOLE`: the whole file |

`test_read_into_a_mapping_survives_calls_that_drop_its_pages` stalls the read and makes each call. All 12 pairs lost
data. No handle mode removes the right column, because of `ftruncate`, so the fix has to be in the left one.

### Options

| Option | Result |
|---|---|
| Page-cache handles everywhere | No pins, but writes fall to 0.27 GiB/s. No |
| Page-cache handles for read-only opens | Removes the pin of the usual source, and the `mmap()` of every reader. **Chosen** |
| Page-cache handles for later opens of a mapped file | Workers open before any of them has faulted, and one descriptor can be mapped many times, so it only makes the loss rarer. Their writes would also meet the race of [cached writes](#writes-through-the-page-cache) with no FSYNC to end it. No |
| Passthrough for mappings | Needs root, Linux 6.9, and a second copy of the file to keep coherent. Not built |
| Refuse a direct read whose buffer is a mapping | Breaks programs that never drop a page, and needs the same look at `/proc` as the next row |
| Also write the bytes of such a read to the mapped file | Right whatever happens to the pinned pages. **Chosen**, for `O_RDWR` and `O_DIRECT` sources |

For the last one, the mount finds the buffer in `/proc/TID/syscall` and `/proc/TID/maps`. It looks only while some file
has both an `O_RDWR` handle and cached pages; the pin has faulted its pages in before the request arrives, so that
condition cannot be missed. The delta cycle has no cached pages and pays one atomic load.

What is left is what the mount cannot see: an `O_DIRECT` read from another filesystem sends no request at all if the
pages are cached; asynchronous I/O and a caller that the mount may not trace show no buffer. Refusing every direct read
of an untraceable caller while a file is mapped would break SQLite's WAL mode, which maps one file and reads another.

### Cost

Three alternating runs on a 1 GiB file on tmpfs, one store node, at a load average of 28 to 45 on 32 cores.

| | 307d16b | With these changes |
|---|---|---|
| Cold scan, `O_RDONLY`, MiB/s | 1380, 1464, 1152 | 731, 960, 679 |
| The same with `O_DIRECT` | 1632, 1714, 1081 | 1305, 1579, 939 |
| Second scan | 2463, 2467, 1539 | 2985, 4480, 2189 |
| Warm 4 KiB read, `O_RDONLY`, µs | 81, 81, 28 | 12, 8, 12 |
| The same, `O_RDWR`, while the file is mapped | 96, 75, 64 | 187, 176, 201 |
| 32 writers beside an open reader, MiB/s | 1247, 3249, 2602 | 785, 777, 957 |

The last row is the kernel's rule that one page-cache handle serializes the direct writes to its file. A reader that
opens with `O_DIRECT` avoids it.

Page reads are background requests. With the old limit of 256, 300 cold readers on a hung store blocked the page reads
of every other file (`test_hung_store_blocks_only_cold_reads` noticed), so the limit is now 2,048. And every reader now
looks like a mapping to read-ahead, so the first page read of a handle checks whether its caller is in `read`.

## Calls that change part of a page

| Call | What the kernel does to the pages afterwards | Result |
|---|---|---|
| `copy_file_range` | Drops every page that it touches, **without writing it back** | Lost the stores to the rest of the first and last page |
| `fallocate` (punch, zero) | Zeroes partial pages in place | Safe |
| `ftruncate` | Zeroes the last page in place, then writes back and drops the rest | Safe, except for pins |

The mount cannot delay a store: a cached page needs no request, and holding back the read of an uncached one holds the
page lock that the drop waits for. So an unaligned clone into a file that has an `O_RDWR` handle is answered with
`EOPNOTSUPP`, and the kernel copies the bytes. `cp` and `cat` open their target write-only and still share chunks. An
`O_RDWR` open beside such a handle first passes the write barrier, so no clone can still be dropping pages when it maps.

## Writes through the page cache

An `O_DSYNC` write changes an up-to-date page, unlocks it, and only then sends its request. An `mmap()` of a direct
handle can drop that page in between, and a fault reads the old bytes again, for good. This came from reading
`fuse_fill_write_pages`; a stress test never hit the window. One that holds the write with full staging shows the old
bytes on Linux 6.12, and not on 7.3. Such a write is now left out of writeback like a direct one. Its
pages are dropped in the FSYNC that follows, because the kernel may hold the lock of its last page until the reply.

## Failed writeback

The kernel marks the page clean and reports the error once, so the next `msync` committed a mixture. Keeping the bytes in
memory has no bound. Tracking the lost ranges until they are written again is wrong, because a dropped page comes back
with the old bytes. Every later flush of those handles fails.

## SEEK_DATA and SEEK_HOLE

Byte-exact offsets made `qemu-img` abort. A 4 KiB block is now data if any of its bytes is. Forcing writeback first would
drop pinned pages, so the cached ranges of a file with an `O_RDWR` handle count as data.

## Invalidation and kill -9

Invalidation waits for page locks that other daemon threads release. After kill -9 those threads are gone, the waiting
one is uninterruptible, and it keeps `/dev/fuse` open, so the kernel never aborts the connection. Handing the descriptor
to another process moves the problem. The barrier helper therefore holds the connection's `abort` file open and writes
to it when the daemon's thread that started it dies. End of file on its socket would not do: the stuck thread keeps the
daemon's descriptors open. `umount -f` by path was rejected because a late one could hit the next mount.

## How the barrier names the file

The helper must reach the inode while it is being renamed, and the closing descriptor is already gone from
`/proc/PID/fd`. It looks up a secret name in the root directory, which resolves to the node as a hard link would.

## The padded last page

The kernel pads a cached last page with zeros. We suspected that a reader could copy them during an append, and failed to
reproduce that: the reader must be preempted inside the kernel. It is [real](bugs/log-follower-reads-zeros.md).
