# A restore took one node's outdated placement map for a majority

**Found by** a language model that traced an intermittent failure of `test_generation_after_two_rollbacks_and_a_loss_is_the_highest` in release 0.5.0.

**Symptom.** After the loss of etcd, a rollback timed out with "stored 1 of the 2 required fragments", although every store node ran.

**Cause.** A node copies the placement map once a second, so its copy can lack the nodes that joined last. One offer was a majority of such a map. The restore then
reread the map only from etcd, which had none.

**Fix.** The store and the anchor of a restore reread the map from the offers too, and keep the newest (`make_recovery_source`). An etcd without a map is no error any more.
Waiting for more offers was rejected: a paused node can offer at any later time.

**Cost.** One more read of etcd for each refresh during a restore; none on the delta cycle.

**Test.** `test_restore_adopts_a_newer_placement_map_from_a_later_offer`.
