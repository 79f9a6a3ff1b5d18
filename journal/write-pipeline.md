# Staging in memory, and chunks as lists of pieces

## Problem

Before it was hashed, a written byte was copied three times: from the kernel, to a staging file, and back into a chunk
buffer. Parity and checksums each read the chunk again. Uploads were also started under the page cache guard's lock, which
every write needs.

## What was built

- A FUSE thread reads with `readv`: the header into libfuse's buffer, the payload into a pooled 1 MiB buffer. Staging
  keeps that buffer if the write has over 512 KiB. Any other request is copied back, so threads do this only within 1,024
  requests of a large write, and a blocked reader holds no pooled memory.
- `ChunkStore::prepare_chunk` takes a list of buffers. The cluster store computes the checksum, hash and parity of one
  64 KiB block of each fragment at a time, and sends the data fragments from the staged buffers. S3 joins them.
- The buffer pool keeps a slab until it has been idle for 5 to 10 s.

When memory is full, a writer could spill to the files at once. But a writer that is faster than the uploads would then fill
all of `staging_size` and send half its bytes or more through the disk, without finishing sooner. So it waits, and spills only
when no memory has been released for 100 ms. In the cycles below, where it was counted, no byte spilled.

## Results

`python -m bench cycle` with 1,000 deltas and 4+2, on an otherwise idle 32-core virtual machine. Medians (and ranges) of three
alternating runs of two cycles each. The nodes discard the fragments, except on tmpfs, where a second mount checked every byte.

| Variant | GiB/s | Mount CPU s/GiB |
|---|---|---|
| Before (da9babc) | 2.82 (2.74-3.01) | 5.27 (5.11-5.31) |
| One pass, deferred wakeups and kept slabs, with staging on disk | 3.26 (2.83-3.27) | 4.58 (4.57-5.26) |
| **The same with 512 MiB of memory (6100088)** | **3.61 (3.37-3.73)** | **3.67 (3.65-3.98)** |
| With 128 MiB | 3.39 (2.73-3.42) | 3.83 (3.82-4.24) |
| With 512 MiB and 24 uploaders in place of 64 | 3.19 (2.98-3.30) | 4.06 (4.06-4.06) |
| A stand-alone pipeline with no range map, HTTP or retries, 24 workers | 5.07 (5.06-5.29) | 3.15 (3.15-3.21) |
| Store on tmpfs, before | 2.22 (0.90-2.23) | 5.20 (4.11-5.32) |
| Store on tmpfs, after | 2.58 (2.50-2.68) | 3.73 (3.72-3.99) |

The three changes of the second row were not measured apart. The result is 71% of the stand-alone pipeline, against a goal of
80%. That pipeline had reached 12.5 GiB/s and 1.4 s/GiB on another machine of this size, so only the ratios carry over. The
mount's peak memory in a 25 GiB cycle was 870 MiB.

## What limits it now

No thread group of the mount is saturated, and 7 of the 32 cores are idle; what serializes the cycle was not found. Of the
mount's CPU time, the 16 HTTP threads take 2.5 s/GiB, the uploaders 0.9 and the FUSE threads 0.5. In a profile on a loaded
machine the largest entry, 18%, was `memmove` on the HTTP threads, presumably OpenSSL's copies of bytes that had left the cache
since they were encoded. Fewer uploaders should then have helped, and were slower.

## Tiny writes

200,000 tiny writes took 1.94 s (1.86-2.08), against 1.85 s (1.78-1.92) before. On a loaded machine the order was the reverse:
two runs took 22 and 24 CPU seconds with staging in memory, and 28 and 31 on disk. The cause of the 5% is not known.
