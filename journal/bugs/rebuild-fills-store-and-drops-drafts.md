# The rebuild of a dead node filled the store

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** Four nodes with three copies were 78% full, and one was down for a minute. Repair filled the others,
a save of 8 MiB gave `ENOSPC`, and its request for space deleted every draft.

**Cause.** Repair stops only at a node that refuses puts, and keeps no reserve for the hosts.

**Fix.** While a node is missing or its disk has failed, repair leaves the last eighth of each node to the hosts, as compaction does. It uses that space for one fragment of a
chunk that one more loss would destroy, and for every chunk once the node is removed. The target checks the limit with each
put, since one batch of the workers can exceed a small node's reserve. Drafts stay until a repair pass has reached every node,
because that pass deletes the rebuilt copies of a node that has returned.

**Cost.** In a store that a rebuild would fill beyond seven eighths, chunks stay short of full redundancy until the node
returns, is removed, or another is added. `status` fails meanwhile. With m nodes missing, a rebuild can still fill the store.

**Why that stays.** In the expected failure, each node that is left has 64 MiB, the second copies need 58 and the save needs 7. No rule fits both.
Keeping the reserve would leave confirmed data with one copy, to spare an unconfirmed save its `ENOSPC`. Deleting rebuilt fragments when a save needs
space is the same choice, made later.

**Test.** `test_rebuild_leaves_space_for_a_small_save` and `test_rebuild_uses_the_reserve_of_the_hosts` in
`tests/integration/faults/test_store_disks.py`, and `Backups.FullStoreKeepsDraftsUntilRepairHasReachedEveryNode`.
`test_rebuild_of_last_copies_leaves_space_for_a_save` is an expected failure.
