# One rank's exception hangs all ranks of an edit

**Found by** a language model that tested release 0.5.0.

**Symptom.** One rank raised before `checkpoint.save()`. All ranks then waited for the group's timeout, 30 minutes by default, with the exception hidden.

**Cause.** The rank reported its failure by a collective, which was paired with that of the save on the other ranks.

**Fix.** The first rank to leave the block decides, by a key of the edit. If it has failed, no rank runs a further collective, and each raises when it leaves the block. If it has succeeded, the block's
collectives are over, and all ranks meet as before. Waiting through the mount alone was not built: only the group notices that a rank has died.

**Cost.** Two more reads of etcd for each rank. The package needs a mount that knows the query.

**Open.** If one rank has left the block while a subgroup still runs collectives in it, a member that then fails waits with the others for the timeout. It logs its exception first.

**Tests.** `test_failure_of_any_type_keeps_the_ranks_in_step` and `test_torch_rank_that_fails_before_the_save_ends_the_job`. `test_rank_that_fails_after_another_has_left_the_block_raises_at_once` is an expected failure.
