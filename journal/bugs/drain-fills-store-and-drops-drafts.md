# A drain filled the store, and collection dropped the drafts

**Found by.** A model that tested the fixes of this release without having written them.

**Symptom.** Four nodes with three copies were 78% full. After `nodes drain` of one, or a rise of m, saves gave `ENOSPC`, and a file that
was closed under `commit=fsync` was lost with the drafts.

**Cause.** Repair kept the [reserve of the hosts](rebuild-fills-store-and-drops-drafts.md) only while a node was missing.

**Fix.** It also keeps it for an intact chunk that leaves a draining node or gets more parity per byte; a first version also stopped a wider code that frees space. `nodes drain` refuses if the data
cannot fit. If no rack is spare, it counts only the space in the node's own rack, which a first version missed.

**Not chosen.** Keeping it for every move. In a store that is nearly full, that would stop the moves which restore the spread over racks, and
the conversions which free space.

**Forced removal.** Its rebuild may use all space, since that command is the only way to get full redundancy back without a new node. Drafts now stay whatever the
free space, and the command prints the [capacity that remains](../rebuild-reserve.md). If the data exceeds it, saves give `ENOSPC` until a node is added or data is deleted.

**Failed attempt.** That rebuild kept the reserve unless the missing fragments fitted into half of the free space, and drafts stayed while they
did not. Models that tested it found regressions from 0.3.0 in two versions, so it was undone:

| Version | Regression |
|---|---|
| Drafts stay while fragments are missing after a removal | Removed members stay in the map, so any later missing fragment counted. Drafts that filled the store blocked both the rebuild and the saves |
| Only until the rebuild has fitted once | A restart of maintenance forgot that, and a save gave `ENOSPC` beside a larger draft |
| Drafts go if their written bytes exceed the missing bytes | Drafts of half the data still blocked saves. Restored drafts counted although a head shares their chunks, so other drafts were dropped and freed nothing |

The reserve alone left a rebuild unfinished that 0.3.0 completes, if it needed over half of the free space. A correct rule needs the bytes that
only drafts retain on each node, and a record in etcd of the removals that have been rebuilt.

**Cost.** A drain or a rise of m needs enough space below seven eighths.

**Test.** `test_planned_change_leaves_the_reserve`, `test_forced_removal_that_does_not_fit_keeps_the_drafts` and `test_removal_of_a_draft_frees_a_full_store`
in `tests/integration/faults/test_store_disks.py`.
