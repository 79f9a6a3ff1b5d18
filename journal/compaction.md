# Compaction

The choice of what to rewrite has since been replaced; see [what compaction copies](compaction-cost.md).

All live figures are from `bench/aging.py`: a 1 GiB file, one copy on tmpfs, two retained revisions, on a shared 32-core
machine with a load of 35 to 115. Read ratios compare cold reads of the aged file and of an unedited one, alternately.
They are noisy: two files with the same layout gave 0.62 to 1.12.

## Problem

Without compaction, rounds of 200,000 writes of 1 B to 4 KiB ruin both reads and storage:

| Rounds | Extents | Tree | Cold read ratio | Stored over size, `--keep 1` |
|---|---|---|---|---|
| 1 | 290,982 | 2.4 MiB | 0.50 to 0.59 | 1.38 |
| 2 | 481,443 | 4.3 MiB | 0.19 to 0.25 | 1.75 |
| 4 | 725,533 | 7.7 MiB | 0.14 to 0.21 | 2.50 |
| 8 | 939,365 | 13.1 MiB | 0.06 to 0.08 | 3.98 |

## What to rewrite

The unit is an aligned 4 MiB window, which is also what a writer that rewrites a file in place can match without
uploading. The limits are 8 chunks and 256 adjacent extents per window. Just under both (six commits of 5,000 tiny writes,
220 extents per window on average, not compacted), reads gave 0.71, 0.75, 0.76, 1.01 and 1.09 of the unedited speed.

Extents separated by holes are not counted, and holes are never filled. Otherwise a sparse file would either be rewritten
for ever or grow to its full size.

Those limits do not bound storage: overwriting 3 MiB of every window leaves two chunks in each and stores 1.75 times the
file. A second rule rewrites the windows with the most garbage once the file has more than 45%. Uniform deltas stay under it
by themselves (`ScaleBenchmark.AgingUnderDeltas`, 500 cycles of 3%): the stored size peaked at 1.41 and 1.45 in two runs on
2 GiB, and at 1.39 and 1.38 on 40 GiB, and the planner rewrote nothing. With hot regions on live mounts, a pass often
rewrites one window.

## In the writer or in the background

The writer variant plans and rewrites inside every commit. It is commit d4483bd, reverted by the next.

| Five rounds of tiny writes | No compaction (rounds 3 to 8) | In the writer | **In the background** |
|---|---|---|---|
| fsync, median | 0.23 to 0.32 s | 1.90 s | 0.34 s |
| fsync, worst | 0.73 s | 2.72 s | 0.58 s |
| File data that the writer downloads | none | the whole file, every round | none |
| Extents at the last commit | 725,533 to 939,365 | 256 | 480,212, and 256 within 25 s |

One run each. The writer variant is simple and has no races, but its fsync grows with the file instead of with the delta,
even on tmpfs with one copy. It also reads the whole tree in every commit. The background variant won, and needs four more
mechanisms to work on a file that is committed every few seconds.

### 1. A rewrite outlives the head that it was made from

Rewriting takes longer than the interval between commits, so a plain compare-and-swap of the head would always lose.
A batch instead records where each piece came from (16 bytes a piece). It can be applied to any later head, wherever that
still has the same bytes of the same chunk, and only this cheap step races with commits.

Keeping the source revision pinned and comparing trees would need no such table. It was rejected because the pin would
keep the old chunks, and so double the file's storage, for as long as the batch is followed.

### 2. The writer keeps a compaction

A writer that opened earlier builds on the old tree, and its commit undoes the compaction; one that never closes would age
without bound. Compaction also replaces the history entry of the head, so before it commits, a writer pins the entry of
its own base. If that has changed, it applies its own changes to the new tree. This moves no file data.

The check is one etcd transaction. It is skipped within 500 ms of the open or of the previous check, so short cycles and
fast fsync loops do not wait for it.

### 3. Branches

Hosts whose cycles overlap each build on their own last commit, so the file has several branches that take turns as its
head. Test: 128 MiB, each host commits 3,000 tiny writes every 2 s (one host) or 4 s (three), for 120 s, with default
settings. The table gives the head's largest extent count, sampled every 6 s; one run each, and the larger of two cases
(the file kept open, or reopened).

| Version | One host | Three hosts |
|---|---|---|
| Mechanisms 1 and 2 | 29,000 | 276,000 and growing |
| Also taking the most fragmented branch tip as the source | 29,000 | 241,000 and growing |
| Instead, skipping a window whose extent count would grow | 29,000 | 86,000, level |
| **Both** | 35,000 | 52,000, level |

The first guess was that the planner, which samples the head, kept missing one branch. That was a minor effect. The clue
was that a branch had more extents than its host's writes could explain. A rewrite of branch A also matched the shared
chunks in branch B, and split them around every write that only A had: fragmentation moved between branches instead of
disappearing.

### 4. Commits without a pause

Two races remained. Applying a batch costs as much as the batch, so it could lose to every commit. And a writer that
reopens the file for each commit never reaches its 500 ms check, so it undid each replacement that did land.

- After a conflict the compactor keeps its replacement, and adds only the changes between the old head and the new one.
  The next attempt then costs as much as one commit. It pins each of those heads, whose chunks the replacement may use.
- A commit reads the head that it replaces, in its own transaction. If that was a compaction of its base, the host makes
  the check in every commit of that file, until one keeps a compaction or a minute has passed. Other files pay nothing.

A 128 MiB file with 200,000 extents; each commit is two tiny writes. The table gives the seconds from the start of
maintenance until three successive revisions are compact. One run each, at a load of 30 to 60.

| Writer | Store latency | Commits a second | First change only | Both |
|---|---|---|---|---|
| Kept open, 200 ms pause | 20 ms | 5 | 2.1 | 2.1 |
| Kept open, no pause | none | 25 to 40 | 1.1 | 1.3 |
| Kept open, no pause | 20 ms | 14 to 18 | 14.2 | 4.7 |
| Reopened, no pause | none | 40 | Not in 25 s, after 106 replacements | 1.1 |
| Reopened, no pause | 20 ms | 5 to 14 | 8.4 | 8.1 |

With latency and no pause the compactor still loses 36 to 124 times before it wins, since its attempt takes as many round
trips as a commit. Two designs would remove the race, and were not built. A commit that is conditional on an uncompacted
base would have to change its revision between two attempts, which endangers exactly-once. A stored pair of an old tree
and its compaction, which any writer could apply, would be a new kind of root for collection.

## Results

| | Extents | Tree | Open | Reader's peak memory | Cold read ratio | Stored over size |
|---|---|---|---|---|---|---|
| 100 cycles of 3% | 496 | 0.02 MiB | 13 ms | 409 MiB | 0.77, 0.81, 1.01 | 1.37 |
| 250 cycles | 488 | 0.02 MiB | 13 ms | 403 MiB | 0.65, 0.92, 1.15 | 1.38 |
| 500 cycles | 495 | 0.02 MiB | 18 ms | 386 MiB | 0.81, 0.81, 1.05 | 1.39 |
| 5 tiny rounds | 256 | 0.01 MiB | 19 ms | 286 MiB | 0.62, 0.81, 0.92 | 1.00 |
| 10 tiny rounds | 256 | 0.01 MiB | 12 ms | 287 MiB | 0.68, 0.77, 0.88 | 1.00 |
| 20 tiny rounds | 256 | 0.01 MiB | 14 ms | 286 MiB | 0.87, 0.92, 0.92 | 1.00 |
| 20 tiny rounds, final code | 256 | 0.01 MiB | 13 ms | 286 MiB | 0.76, 0.79, 0.99, 1.06, 1.12 | 1.00 |

The tiny rounds were measured 25 s after the last commit. While rounds run back to back, the head has 480,000 to 620,000
extents, those of the last two or three rounds, and reads at about a fifth of the speed.

## A leak that was not one

The writer's peak memory did not level off: 417, 686 and 1,301 MiB after 5, 10 and 20 rounds, with a tree cache of 128 MiB.
Each commit is composed on whichever thread is free, and each glibc arena keeps its own peak. `MALLOC_ARENA_MAX=2` confirmed
it (315 MiB instead of 662 after 8 rounds), but would make 32 writing threads share two locks. Calling `malloc_trim` every
5 s leaves the write path alone, and gave 614 MiB after 20 rounds.
