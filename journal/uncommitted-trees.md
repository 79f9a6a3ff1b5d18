# Pinning uncommitted trees

## Problem

An open file had one upload pin until its next commit, and a pin keeps every chunk under its ID. Overwriting 32 MiB
without a flush filled a 512 MiB store. An unlinked file never commits, so fsync did not help it. Each fold of scattered
tiny writes also rewrote the whole tree and kept the old one, which is quadratic space.

## Options

1. **Many upload pins, each counted by the ranges that use it.** No new kind of pin. But the counts are lost when ranges
   are folded into a tree, one live byte keeps a whole pin, and the number of pins has no bound.
2. **Commit a hidden history entry.** An unlinked file has no history, and the entry would outlive a crashed host.
3. **Pin the folded tree, then release the upload pins.** The pin is an ordinary base pin that names a revision which was
   never committed, so collectors need no change.

Option 3 was built. A fold gives later layers a new upload pin, and each layer holds the pins of its own chunks, so an
old pin lives exactly as long as an unfolded layer uses it. If the tree cannot be pinned, the old pins stay.

The pin protocol model has the new action (359,876 states with one host and three uploads), and needs both safeguards:

| Removed | Trace to a lost chunk |
|---|---|
| A tree is pinned only while its base and upload pins exist | open, upload, fence, snapshot, pin tree, sweep |
| A tree pin is never renewed | open, upload, pin tree, fence, snapshot, renew, sweep |

## When to fold

A file folds once it has overwritten 32 MiB of its own uploads, and half as much as it still uses. A fixed amount alone
would make a 25 GiB cycle with hot regions fold every few deltas. Forty passes over 32 MiB now hold 64 to 103 MiB on each
node. A chunk stays whole while one byte of it is used, as in a committed revision.

## Quadratic writes

The pin makes the space linear, but not the work: a leaf has 1,024 extents, so a fold of 26,000 scattered ranges touches every
leaf of a tree with millions. The [memory budget](write-memory.md) makes folds smaller, and this worse. A small fold now
starts a tree of its own, in which a gap shows the trees below, and a tree is merged into the next lower one when it is
half as large. 128 folds of 200 scattered ranges write 1.19 MB of nodes, against 12.28 MB when each is merged at once.

Only the lowest tree can express zeros. A fold with a hole or a truncation is merged all the way down, so scattered hole
punching still costs quadratic work, though linear space.

The first test of this showed no gain at all (2.1 MB either way). It used the tiny fan-out of the other tests, with which
a fold touches few leaves. The test now has the real fan-out.
