# fsck of a busy, large store

## Problem

`fsck` listed the revisions, and then read every chunk through one process. Collection deleted chunks meanwhile, so it checked such a file again from the
start, and gave up after nine rounds. Any check that outlasts a revision failed that way. The fleet's store would take three days through one 25 Gbit/s
link, and a revision lasts 24 minutes (calculated).

## Options

| Option | Problem |
|---|---|
| Pin all revisions | Retains hours of garbage, up to the size of the store |
| Check one file at a time, under pins | Reads the common base of 600 clones 600 times, and misses a chunk that moves to a new clone meanwhile. A killed check leaves its pins until it is fenced |
| Compare keys with the indexes, and leave the bytes to the scrub | `fsck` promises verified bytes |
| **Pin nothing, and judge a chunk by the revisions retained after its check** | Reads the trees more than once |

A collected chunk is never referenced again. So a faulty chunk that a later list of revisions references is damage, and any other is not. No chunk has to be
verified twice. While suspects appear, the trees are marked again for at most a fifth of the time, which also drops garbage from the queue: the search for a
missing chunk asks every node.

Batches of 16 chunks go to all nodes, each at its own pace. A node runs the same verification as the command did, and replies with one byte a chunk. The command
repeats only what no node confirmed. So a node of release 0.2.0 or one with a bad link costs time, never a false alarm. The price is that with a dead node, all chunks that it held still pass through the command.

## Measurements

One run each, at a load average of 70 to 130.

| | Before | After |
|---|---|---|
| Six nodes with 50 ms of latency, 128 MiB in 64 KiB chunks, a commit every 0.3 s | Failed after 181 s | Succeeded in 8 s |
| The same, idle | 28 s | 7 s |
| 4 GiB with 12+3 on 15 running nodes of 18: time; the command's CPU time | 10.8; 15.6 s | 3.1; 1.5 s |

It was not run at the real size, where it holds all chunk references in memory, twice during a repeated mark.
