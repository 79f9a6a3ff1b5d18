# Compaction of histories

## Problem

Ten commits of 25 KiB to a 64 MiB file stored 8 times the file. Compaction copied the head after each commit, and each
history entry kept the copy of its time. The target is 1.6 times the largest retained size plus twice the bytes written.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Compact less often | The bound holds only if it never compacts a file with a history, and then reads fall to a tenth |
| Compact the oldest revision, and let the others inherit | The head keeps the fragmentation of seven commits |
| Apply each batch to every entry | Needs the batch. A crash, a writer that missed it, or a history stored earlier leaves a copy for good |
| **Compare bytes, and store each revision as its differences from the next newer one** | Reads data |

The trees cannot tell a copy from a write: both are extents that differ. Upload IDs nearly can, since a commit cannot
reference a chunk that is younger than itself, but a batch that began before the commit defeats that. Comparing
everything would read 50 GiB per cycle of the main job. So each pair of revisions is sampled once, at 64 places of 16
bytes, and compared in full only if at least 4 are equal. A history is rewritten only if it stores more than 1.5 times
its distinct bytes, which large deltas do not reach.

The entries are replaced from newest to oldest, each conditional on itself and on the entry whose chunks it takes. That
needs no base pin, and any prefix of the work is a valid history.

## Results

The ten commits now store 1.03 times the file. The head has 16 extents, and each older entry 6,400 more than its
successor, up to 44,700. Maintenance read 8 times the file per round, mostly because the scattered bytes of each entry
are fetched as one span per chunk. Fetching only their blocks would not help at this density, since nearly every block
has one.

The property test runs 30 seeds over nine patterns and their mixture, with the default policy, and checks the bound after
each settled commit.

## Where the bound cannot hold

- **Dense writes of a few bytes.** The entry k commits back needs two extents for each write since, about 10 bytes, which
  is 35 bytes per write over 8 revisions. Twice one written byte cannot pay for that. The test counts such a write as 64
  bytes, and allows 4 KiB per revision, since even a file of one byte has a tree node.
- **Branches.** Hosts that each build on their own last commit diverge by writes that are no longer retained. Sharing
  chunks with an open branch's tip also moves fragmentation into it (see `compaction.md`), so a tip is left alone while
  the file is open.

## A fault that the property test could not see

On a live cluster the script stayed at 2.02 times the file in four runs of four. The log fits a collection that trimmed and
deleted the oldest entry while the pass was sampling it: the missing chunk counted as a failure, which delays the file for 30
passes. A missing chunk now counts only if the history is unchanged.

## Space

Refusing to compact near the limit is not enough, because a writer can fill the store faster than maintenance polls. So
the writer asks: a put that meets a full store sets a key, and waits until a collection has run that released the
automatic backup and, if that was too little, the drafts.
