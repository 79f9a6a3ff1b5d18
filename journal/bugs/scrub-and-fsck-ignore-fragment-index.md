# The scrub and `fsck` ignore the fragment index

A language model found this, on real processes. It is open.

## How it showed

One bit flipped in the index entry of a chunk on each of three nodes in turn. After each flip, three scrubs, `status`
and `fsck` succeeded. After `cluster down` and `up`, the synced file gave `EIO`. With the bit in the payload instead,
each copy was repaired in turn and nothing was lost.

## Cause

The index is read only by `load_index`, at the start. The scrub and the `check` operation use the copy in memory. The
loader drops a damaged entry, and `load_entries` then punches a hole over the record, although that is intact and
contains its fragment ID.

## Test

`test_fragments_that_fsck_accepts_survive_a_restart` in `tests/integration/faults/test_store_checks.py`, a strict `xfail`.
