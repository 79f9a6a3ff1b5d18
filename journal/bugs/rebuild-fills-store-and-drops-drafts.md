# The rebuild of a dead node filled the store

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** Four nodes with three copies were 78% full, and one was down for a minute. Repair filled the others,
a save of 8 MiB gave `ENOSPC`, and its request for space deleted every draft.

**Cause.** Repair stops only at a node that refuses puts, and keeps no reserve for the hosts.

**First fix.** While a node is missing or its disk has failed, repair leaves the last eighth of each node to the hosts, as compaction does. It uses that space for one fragment of a
chunk that one more loss would destroy, and for every chunk once the node is removed. The target checks the limit with each
put, since one batch of the workers can exceed a small node's reserve. Drafts stay until a repair pass has reached every node,
because that pass deletes the rebuilt copies of a node that has returned.

With m nodes missing, that rebuild could still fill the store. Each node that was left had 64 MiB, the second copies needed 58 and the save needed 7, so no rule
at that time fitted both.

**Fix.** The hosts cannot fill [the space of a rebuild](../rebuild-reserve.md), and no process drops a draft.

**Test.** `test_save_that_fits_before_the_loss_of_m_nodes_fits_after_their_rebuild`,
`test_rebuild_of_more_nodes_than_are_reserved_leaves_space_for_a_small_save` and `test_rebuild_uses_the_reserve_of_the_hosts` in
`tests/integration/faults/test_store_disks.py`, and `Backups.FullStoreKeepsDrafts`.
