# Staging layout: reused segments, not sparse files at the file's offsets

## Problem

Writes wait on local disk until they are uploaded. The first design gave each layer 64 new sparse files and put each
byte at its own file offset. Working through the failure cases showed three faults in that:

- **A failed write damages an acknowledged one.** An overwrite in place that hits ENOSPC or EIO halfway has changed
  bytes that an earlier, successful write owns.
- **A layer is not immutable when it is sealed.** Writes that are still copying must be counted and waited for, and two
  overlapping writes can land in one order in the file and in the other order in the range map.
- **Descriptors and offsets.** 64 descriptors per layer per file, and ext4 refuses offsets past 16 TiB.

## Options

1. New sparse files per layer, bytes at their file offsets.
2. One pool of 1 MiB segments per mount, striped over 64 unlinked sparse files. A write goes to unused space first, and
   is then entered in the range map under the file's lock. Range-map entries hold references to segments.
3. Anonymous memory. Fastest, but the backlog (1 GiB) would count against the mount's memory, and the kernel could not
   push it to disk under pressure. Not measured then; it is now the first tier ([write-pipeline.md](write-pipeline.md)).

Microbenchmark on ext4, 16 threads, page cache only, three alternating runs on a busy 32-core machine:

| Work | 1: wall, CPU | 2: wall, CPU |
|---|---|---|
| 4 GiB in 1 MiB writes, 256 MiB layers | 0.59-0.62 s, 2.5-2.6 s | 0.09 s, 0.79-0.85 s |
| 196,608 writes of 1 B to 4 KiB | 1.19-1.36 s, 3.8-4.3 s | 0.06-0.09 s, 0.48-0.56 s |

Option 1 allocates, zeroes and frees every page, and a tiny write takes a page or two of its own. Option 2 overwrites
pages that are already cached. The 0.42 CPU-seconds per GiB saved are over a quarter of the mount's budget of 1.5.

## Decision

Option 2. Sealing is a move of the range map, with no write in flight to wait for. A write is atomic against cuts and
reads. Truncation needs no mechanism of its own: it is a range of zeros over the removed tail.

## What it costs

- Overwritten bytes hold their space until their segment has no reference left. Layers are therefore sealed by bytes
  written, not by bytes live.
- A reused segment holds old data. If the kernel fails to write a page back and drops it, a later read would return
  that old data with no error. Each read at first asked the stripe for writeback errors (`sync_file_range` on a range
  past the end reports them without waiting). It now verifies a checksum; see the last section.
- The kernel writes the pool back every 30 s while the mount is busy. The pool is truncated after 5 idle seconds.

## Where layers are cut

A seal in the middle of a sequential run splits one 4 MiB window into two chunks. Neither matches the base, so with
16 MiB layers a file rewritten unchanged would upload a quarter of itself. The first idea was to delay the seal until a
write ends on a chunk boundary; with unaligned buffers or 32 writers that may never happen. Instead a seal for size
leaves the unfinished last window of the 32 most recent runs in the new layer. A seal for a flush takes everything.

Layer size adapts: 16 MiB while the uploads keep up, so that an fsync has little left to wait for, and a quarter of the
staging area while they do not, so that fewer runs are cut.

## Checksums in place of writeback errors

Asking for writeback errors trusts the filesystem. On overlayfs under Linux 6.12, `sync_file_range` reports none, and a
failing disk committed a reused segment's old bytes. A disk that returns wrong bytes without an error was never covered.

| Option | Why not |
|---|---|
| `fdatasync` before each read | Writes every staged byte to the disk, and still trusts it |
| One checksum per write, in the range map | A 4 KiB read would verify 1 MiB, and adjacent writes could no longer merge into one range |
| One checksum per segment | The same for every tiny piece |
| **A CRC-64 of each 4 KiB page, in memory** | Chosen: 2 KiB per segment, and a read verifies at most two pages more than it returns |

Small writes share a page, so its checksum must be extended in order. Writers used to reserve offsets in 16 shared
segments and copy concurrently. Now a writer takes a partly filled segment for itself, appends, and puts it back. The
checksum is computed from the application's bytes and never from the disk, so a later append cannot hide damage.

A read no longer makes the extra system call. The two passes were not measurable in the mount's CPU time
([figures](open-file-classes.md#speed)).
