# Without `deploy`, one machine could hold every copy of a chunk

**Found by.** A language model that tested release 0.4.0 without having written it.

**Cause.** A node with no `store_node.rack` was its own failure domain, also beside other nodes on its machine.

**Fix.** A new node's rack is the host of its address, as `deploy` chooses it. `cluster up` sets the old default.

**Left.** A rack cannot change, since every process derives the placement from it. `status` names a machine whose older nodes share no rack, and they must be drained and added again.
A machine whose nodes have different addresses needs an explicit rack.

**Wrong guess.** A first version exempted `127.0.0.1` for local clusters. But those have a random loopback address, so three of their nodes became one rack.

**Test.** `test_nodes_of_one_machine_share_a_rack_by_default` in `tests/integration/faults/test_store_disks.py`.
