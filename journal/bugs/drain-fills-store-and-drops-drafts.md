# A drain filled the store, and collection dropped the drafts

**Found by.** A model that tested the fixes of this release without having written them.

**Symptom.** Four nodes with three copies were 78% full. After `nodes drain` of one, or a rise of m, saves gave `ENOSPC`, and a file that
was closed under `commit=fsync` was lost with the drafts.

**Cause.** Repair kept the [reserve of the hosts](rebuild-fills-store-and-drops-drafts.md) only while a node was missing.

**Fix.** It also keeps it for an intact chunk that leaves a draining node or gets more parity per byte; a first version also stopped a wider code that frees space. `nodes drain` refuses if the data
cannot fit. If no rack is spare, it counts only the space in the node's own rack, which a first version missed.

**Not chosen.** Keeping it for every move. In a store that is nearly full, that would stop the moves which restore the spread over racks, and
the conversions which free space.

**Left.** The rebuild after `nodes remove --force` may still use all space, with the same effect. That command is the only way to
get full redundancy back without a new node. `test_forced_removal_leaves_the_reserve` is an expected failure.

**Cost.** A drain or a rise of m needs enough space below seven eighths.

**Test.** `test_planned_change_leaves_the_reserve` in `tests/integration/faults/test_store_disks.py`.
