# What compaction copies

## Problem

Release 0.4.0 freed garbage by rewriting whole 4 MiB windows. Only deltas that are uniform in 1 to 16 MiB stayed below its limits. With 1 MiB
deltas it rewrote 0.89 bytes per byte written, which is 250 GiB/s for a fleet that writes 278, through one process.

## Designs

`bench/compaction_simulator.cc` ages the extent map of an 80 GiB file through 400 cycles of 3%, and measures the last 200. It counts 12+3 parity in whole
blocks, and eight revisions. *Hot* sends half of the deltas to 5% of the file. Each cell is the bytes rewritten per byte written, and the stored size
over the file's size, with history and parity.

| Design | Uniform 1-16 MiB | Log-uniform 1-16 | 4 | Uniform 1-4 | 1 | 1, hot | Extents per 4 MiB with 1 MiB |
|---|---|---|---|---|---|---|---|
| No compaction | 0; 2.05 | 0; 2.21 | 0; 2.43 | 0; 2.60 | 0; 2.97 | 0; 3.13 | 9.0 |
| Windows, from 45% garbage (0.4.0) | 0; 2.05 | 0.067; 2.12 | 0.304; 2.18 | 0.502; 2.24 | 0.900; 2.39 | 0.738; 2.35 | 3.6 |
| Windows, from 75% | 0; 2.05 | 0; 2.21 | 0; 2.43 | 0.047; 2.53 | 0.463; 2.70 | 0.403; 2.69 | 5.4 |
| Chunks of 1 MiB, no compaction | 0; 1.83 | 0; 1.92 | 0; 2.00 | 0; 2.18 | 0; 2.70 | 0; 2.71 | 12.0 |
| Dead stripes of 768 KiB freed in place | 0; 1.63 | 0; 1.70 | 0; 1.78 | 0; 1.91 | 0; 2.48 | 0; 2.47 | 9.0 |
| The live extents of the emptiest chunks, each to its own chunk, from 45% | 0; 2.05 | 0.004; 2.11 | 0.021; 2.12 | 0.038; 2.16 | 0.056; 2.36 | 0.040; 2.35 | 9.0 |
| The same, into chunks of 4 MiB | 0; 2.05 | 0.005; 2.11 | 0.029; 2.11 | 0.058; 2.13 | 0.093; 2.27 | 0.068; 2.27 | 9.0 |
| The same, into chunks of 768 KiB | 0; 2.05 | 0.004; 2.11 | 0.022; 2.11 | 0.043; 2.14 | 0.081; 2.27 | 0.057; 2.26 | 9.0 |
| That, weighted by the chunk's age | 0; 2.05 | 0.006; 2.11 | 0.029; 2.11 | 0.054; 2.14 | 0.099; 2.27 | 0.054; 2.26 | 9.0 |
| That, weighted by the region's age instead | 0; 2.05 | 0.005; 2.11 | 0.023; 2.11 | 0.045; 2.14 | 0.081; 2.27 | 0.043; 2.26 | 9.0 |
| **That, from 50% down to 45%** | 0; 2.05 | 0; 2.19 | 0.013; 2.18 | 0.028; 2.21 | 0.056; 2.35 | 0.030; 2.34 | 9.0 |
| That, from 75% | 0; 2.05 | 0; 2.21 | 0; 2.43 | 0.001; 2.53 | 0.008; 2.69 | 0.005; 2.68 | 9.0 |

- **The unit is most of the gain, a factor of 11.** A window copies its fresh chunks with its old ones. Most garbage is in chunks of which a small
  end is live, and copying that end frees all of it.
- **A chunk for each extent** copies least, but short chunks have more parity: it puts 1.536 bytes per byte written, against 1.499 with 768 KiB.
- **The age of the chunk,** as in log-structured filesystems, was the first guess. It is worse than no weight under uniform deltas, where age predicts nothing.
  The mean age of the data in the surrounding 64 MiB costs nothing there, and saves a quarter with hot regions.
- **50%** is the highest limit that keeps the documented bound of 1.6 with some slack.
- **Smaller chunks** do not bound the garbage of 1 MiB deltas, and 1 MiB chunks send 7% more parity in three times as many puts. Chunks of 3 MiB fill
  twelve fragments exactly: with uniform deltas they send 1.4% less and store 6% less, in 23% more puts. The default stays, since stored files
  would no longer match an unchanged rewrite.
- **Freeing dead blocks** stores the least for large deltas, and still more than the chosen design for 1 MiB. Its row is an optimistic model: stripes that start at the delta. Today a stripe has blocks from all over
  its chunk, and parity needs the dead ones. It would take another fragment layout, a bitmap per chunk in the mark and the filters, and partial
  fragments in repair, and S3 cannot do it. It was not built.

The rule of 8 chunks per window also had to go, since 1 MiB deltas level off at 9. It now counts only chunks that have under 64 KiB of the window,
and copies only those bytes.

## Validation

| Rewritten over written | Log-uniform 1-16 | 4 | Uniform 1-4 | 1 |
|---|---|---|---|---|
| 0.4.0: simulated; live | 0.067; 0.05 | 0.30; 0.34 | 0.50; 0.52 | 0.90; 0.89 |
| Now: simulated; live | | 0.013; 0.012 | 0.028; 0.032 | 0.056; 0.071 to 0.076 |

The live figures of today are from `python -m bench aging --size-mib 1024 --hot-percent 0 --delta-mib 1 1 --commits 70 140 210 --rate-mibps 100` with
`maintenance.interval=100ms`, on a loaded machine. With history the file stored 1.67, 1.72 and 1.71 times its size at those commits. The simulator lacks the chunks in which a
mount packs short runs, which may explain its lower figure. The product's planner on an 800 GiB tree without data (`ScaleBenchmark.CompactionUnderSmallDeltas`) gave 0.051.

**The price** is the extent count: 1.7 million for 800 GiB, where windows gave 0.7 if they kept up. One cold stream then read at 0.60 to 0.95 of an unedited file's rate (median 0.67 of nine), against
0.62 to 1.53 (median 0.91) with windows, on a loaded machine.
A decoded tree of that size takes 165 MB, so the mount's tree cache grew from 128 to 384 MiB.

## Differences between revisions

A copy looked like a write, so `diff` listed 480 MiB for a change of 5.

| Option | Objection |
|---|---|
| Store each commit's ranges | Up to 400,000 of them: a new kind of root for collection, and a put in every commit |
| Compare the bytes | Each of 2,000 readers would download what the difference is meant to save |
| Apply each batch to every retained revision | Eight trees for each batch, and wrong for a commit that missed the batch |
| **A moved extent keeps a 96-bit ID of its origin** | 13 bytes per moved extent. Impossible for a merge, whose purpose is to drop the extents |

So moves have origins, which hold between any two revisions, and merges use the third option, for 15 ancestors. A merge is still visible for the moment between the head and its
ancestors, and to a commit that missed it until the batch is applied again.

## The fsync after a compaction

A writer composed its tree, compared it with the base, and composed again on the compacted base. Now the first fold starts from the compacted base, whose
leaves are prefetched during the writes. The old path remains for a compaction that lands later, if the tree is small or the host has just undone one.

`python -m bench.time_compaction fsync` has 1.3 million extents in an open file. Three rounds each, on a loaded machine:

| | fsync after a commit, s | After a compaction, s | Downloaded in that cycle, MiB |
|---|---|---|---|
| 0.4.0 | 0.88 to 1.02 | 2.81 to 3.52 | 69 to 73 |
| Now, with parallel encoding | 0.39 to 0.79 | 0.25 to 0.47 | 3 to 16 |
| Now | 0.26 to 0.33 | 0.32 to 0.40 | 4 to 16 |

Commit 16103f8e also encoded the leaves in parallel. For 1.7 million extents that cut the composing thread's CPU time from 190 to 60 ms, but the elapsed time was 160 to 550 ms against
170 to 230, since it waits for the slowest of 17 threads on busy cores. It was removed. It should gain on idle cores, which was not measured.

## Examination

Samples of history were read as one span per chunk, 64 for each commit. Now each reads one block, there is one per 32 MiB and at least four, and origins need
none. The history of a file that is still being committed is not examined at all below twice the head's size, since its copies expire within eight commits. With deltas of 1 to 16 MiB in a
1 GiB file, compaction received 0.09 and 0.13% of the bytes written, where 0.4.0 received 31 and 119% and copied 1%. With 1 MiB deltas the trees are 0.3%.
With four samples, a pair that is half duplicate is missed once in 16 times. The guess that only an interrupted merge or release 0.4.0 leaves such a pair was wrong:
seed 25 of `StorageBound` exceeded the bound in 5 of 20 runs, where a change of 89% of the file was 55% duplicate and was estimated at 25%. So there is now also a sample for each 64th of the file that has changed.

## Several processes

Ownership by rendezvous hashing needs no request, but the shares are uneven, and one large file is a long job. So the hash divides only the examinations, whose pacing
state then stays in one process, and batches go through a queue in etcd. A batch is planned twice, which is small beside its copies. Neither mechanism is needed for safety:
a replacement is conditional on the head and on the pins, as before.

`python -m bench.time_compaction backlog`, with a link of 200 Mbit/s for each process, on a loaded machine: 48 files took one process 63.8, 63.3 and 61.8 s,
and four 17.3, 18.0 and 17.1 s, which is 3.5 to 3.7 times as fast. Without a link limit, one copied 1.3 GiB of such small files in 9.8 s and 7.5 CPU-seconds.

## A batch that lacked a source chunk

In a run that paused maintenance processes for up to 25 s, with a `fence_timeout` of 15 s, one batch failed with "no store node has chunk". The process had been fenced
during its pause, which removes its pins, and another had compacted and collected the file. A pause in the middle of a batch repeated that in two of two runs, and in neither of two with the
default timeout. Nothing was lost, but the message read like a loss, so such a batch now reports the fencing.

## What stands in the way

- Every process still marks the whole filesystem, so adding processes multiplies that work. The compactor learns the stored bytes of its files from its own marks.
- One file has one batch at a time.
- A cycle rewrites every leaf of its tree, 75 MiB for 1.7 million extents, on one thread, in about 0.2 s.
