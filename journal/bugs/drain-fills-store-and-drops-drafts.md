# A drain filled the store, and collection dropped the drafts

**Found by.** A model that tested the fixes of this release without having written them.

**Symptom.** Four nodes with three copies were 78% full. After `nodes drain` of one, or a rise of m, saves gave `ENOSPC`, and a file that
was closed under `commit=fsync` was lost with the drafts.

**Cause.** Repair kept the [reserve of the hosts](rebuild-fills-store-and-drops-drafts.md) only while a node was missing.

**Fix.** It also keeps it for an intact chunk that leaves a draining node or gets more parity per byte; a first version also stopped a wider code that frees space. `nodes drain` refuses if the data
cannot fit. If no rack is spare, it counts only the space in the node's own rack, which a first version missed.

**Not chosen.** Keeping it for every move. In a store that is nearly full, that would stop the moves which restore the spread over racks, and
the conversions which free space.

**After `nodes remove --force`.** That rebuild could still use all space, with the same effect. It now keeps the reserve too, until a pass
under the present placement map has counted the missing fragments, and they fit into half of what the nodes have left. A part of a rebuild
is not worth the reserve, because the store tolerates another loss only after all of it. Drafts stay while the rest does not fit, since the
rebuild would take their space, and until a pass has ended under the present map. Once it has fitted, later missing fragments no longer count:
in a first version they kept the drafts of any full store that had ever lost a node.

Drafts that exceed the missing bytes even without their redundancy are still dropped for a save. A model that tested the first version found that they otherwise
blocked both for ever.

Always keeping the reserve was not chosen: that command is the only way to get full redundancy back without a new node. A smaller fixed
reserve would be spent on rebuilds that cannot end.

**Cost.** A drain or a rise of m needs enough space below seven eighths. After a removal, a rebuild that would end only on nearly full
nodes stays unfinished, and `status` fails, until a node is added or data is deleted.

**Test.** `test_planned_change_leaves_the_reserve`, `test_forced_removal_leaves_the_reserve` and
`test_forced_removal_that_does_not_fit_keeps_the_drafts` in `tests/integration/faults/test_store_disks.py`.
