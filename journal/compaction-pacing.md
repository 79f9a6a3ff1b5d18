# How often the compactor examines a file

## Problem

The compactor examined a file after every commit. For an aged 800 GiB file with eight revisions, that reads 160 MiB of trees and takes 2.2 to
3.6 CPU-seconds, so its four threads saturate at about 260 hosts. It found one window in 13 commits.

## Options

| Option | Drawback |
|---|---|
| Examine only what the commit changed | A cycle changes all 388 tree nodes, and the garbage ratio needs the usage of every chunk |
| Keep that usage in memory | 262 million chunks in the fleet |
| Wait until the extents or the stored bytes have grown by a tenth | A file that levels off just below that is never examined again, and the bound on its space would not hold |
| **The same, and at most two hours** | A few hot windows of a large file stay fragmented that long |

A tree of under 16,384 extents costs about 0.1 s, and is examined after each change as before.

## Result

A program aged the tree of one such file through 140 cycles with the product's own code, without data. It then ran 18 passes after each commit, with a cold
tree cache for each examination. One run each:

| | Commits | Examinations | Windows rewritten | CPU-seconds a commit | Extents at the end |
|---|---|---|---|---|---|
| After each commit | 12 | 13 | 1 | 2.30 | 396,518 |
| Paced | 123 | 5 | 2 | 0.095 | 397,916 |

The program has no mark, so the trigger on stored bytes did not take part. An aged file's stored bytes are level.

## The window

The window was 4 MiB whatever `mount.chunk_size` said. With chunks of 64 KiB, every window of a new file has 64 chunks and so counted as fragmented: 160
cycles rewrote 3.3 GiB of a 1.6 GiB file. Raising only the limit on chunks would still produce 4 MiB chunks, which small deltas soon fill with garbage. The window is now
the chunk size, so the limits mean the same at every scale, and a new file is not rewritten.
