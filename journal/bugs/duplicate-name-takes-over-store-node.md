# A second store node of the same name took over the first one's address

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** It was a lead from reading the code. In a test, a node with an empty directory and the name of a
running node started, and replaced that node's address in the placement map, which hid its fragments.

**Cause.** A new address under a known name counted as a move.

**Fix.** A node with a new address first pings the registered one, and does not start if a node of its name answers
there.

**Not chosen, or left.** A node that is paused or partitioned at that moment still loses its name, as in a replacement
of its disk.

**Cost.** A start at a new address takes up to 3 s longer.

**Test.** `test_node_does_not_take_the_name_of_a_running_node` in `tests/integration/faults/test_store_disks.py`.
