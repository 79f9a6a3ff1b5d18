# The drain of a dead node stopped its rebuild

**Found by** a language model that tested release 0.5.0.

**Symptom.** In a nearly full store, twelve chunks stayed degraded after `nodes drain` of a dead node. Without the drain all were rebuilt.

**Cause.** Repair counted the node as lost, but not among those for which the reserve was kept, so the loss seemed to exceed the reserve.

**Fix.** A lost node that is draining counts as both.

**Test.** `test_dead_node_is_rebuilt_after_its_drain`.
