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

## A store node is down

In a fleet run with a dead node, 14 compactions failed with "cannot read chunk". On the [local cluster](fleet-repair.md#why-that-rebuild-was-long), all four threads blocked within 2 s of the
fault, failed together a minute later, and blocked again: compaction had stopped.

No data was lost there. The 68 collections of that run each read every retained tree without a failure. An examination holds no pin, so its revisions may be collected. A get proves absence only if every
node answers, and otherwise retries for `io_timeout`.

| Option | Drawback |
|---|---|
| Report "not found" when all reachable nodes deny the chunk | A wrong answer for a mount, if the missing node has the last copy |
| Pin every examined revision | An etcd transaction for each history entry, after each commit |
| Ask etcd after the failure | The log is right, but the threads still block |
| Cancel an examination when the history changes | A long one on a busy file never ends |
| **Ask etcd when a read has stalled for 3 s, or has failed** | A slow read of a retained revision is sent twice |

With that, one run had 72 restarts, each on a revision that etcd no longer had as the head or in the history, and no failure. It finished 61 batches after the fault, and `fsck` passed.

The old code also ignored every "not found", so it would have hidden a real loss while all nodes were up. That is now a logged failure.
