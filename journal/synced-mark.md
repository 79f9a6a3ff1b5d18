# Marking a revision as synced

## Problem

Two decisions need to know that a revision is a finished checkpoint: whether a killed writer's changes may replace it, and
whether collection may drop it. Nine tasks that each opened, patched and closed a model made nine revisions, and collection
deleted the last complete one within 40 s. `fsync` is the only statement that programs make about it.

## Where the mark is stored

| Option | Why not |
|---|---|
| A minimum age for trimming | A save can stay unfinished for longer than any age, and the age multiplies the space of every busy file |
| `is_synced` in the commit record, as first built | Every checkpoint of 0.2.0 would be unprotected after the upgrade, and a 0.2.0 compactor drops the field when it rewrites a record |
| A key of its own | It can be written blindly, but each reader of a head or a history, and each rename, trim and unlink, must handle it |
| `is_unsynced` in the record, from format version 3 | Chosen. An old record is synced without a migration |

Storing the negative has two traps. An old draft would be synced, and take the retained slot of the real checkpoint; and
the empty head of a new file would get the field before version 3. Neither kind of record has the field or the mark. The mount
takes the mark from the commit's result, not from its request: before version 3 a close is synced, and a commit that an
`fsync` repeats may have applied as a close.

## An fsync with nothing new

`sync FILE` after `cp` is how a user protects a copy. The first version read the head, rewrote it, and ignored errors.

- A failure was remembered as a success, so repeating `sync` did nothing. It now fails the `fsync`.
- It did nothing once another host had committed, which is when retention needs the mark. It now marks the history entry.
- The pin remembers the record that it saw, so the mark takes one request instead of two, and none the second time.
- The rewritten head looked like another host's commit, which sends the next commit through the waiter protocol and its three
  requests. The session now counts the mark as observed.
- A mark between a compaction's read and its write was reported as an invalid upload pin. The compaction now tries again.

Committing the same tree again would have needed no new transaction. But a reader's `fsync` would then replace a newer head.

## Retention

The newest synced revision takes the place of the oldest retained one. Keeping it in addition was rejected, so that the
retention remains the bound on the number of revisions. A retention of 1 keeps only the head.
