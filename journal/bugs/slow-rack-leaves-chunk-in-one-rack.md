# A slow rack left confirmed chunks dependent on another rack

**Found by.** The [simulator](../fleet-simulator.md). It was accepted until a model [reviewed that verdict](../unfixable-losses.md).

**Symptom.** With two copies in two racks, of which one answered 400 ms late, a synced file was unreadable after the loss of the other.

**Cause.** A hedge, or a put that avoided a suspect node, went to any healthy node, also in a rack that had m fragments already.

**Fix.** A rack gets more than m fragments only if every free node elsewhere is unusable, or on the down list as down.

**Not chosen.** Ignoring the down list, as the rule for nodes does. A lone put would then wait 4 s for each node of a silent rack in turn.

**Cost.** Without a spare rack, writes go at the speed of the slowest one. After the loss of a rack they wait for the down list, or
until its nodes are unusable.

**Test.** `test_slow_racks_leave_no_chunk_in_a_single_rack` and `test_saves_continue_without_a_rack` in
`tests/integration/faults/test_store_nodes.py`.
