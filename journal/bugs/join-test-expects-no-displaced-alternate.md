# The test of a node's join failed now and then

**Found by.** CI, under AddressSanitizer.

**Symptom.** In 3 of 24 runs of `AddingAndDrainingANodeMoveOnlyItsShare`, repair moved one fragment more than the new node had.

**Cause.** The test was wrong. A put chooses between a fragment's primary node and its alternate by their load. A join can
[displace an alternate](../two-candidates.md) too, whose fragment then moves between two old nodes. The test expected every move
to end on the new node, which holds only if no put had chosen such an alternate.

**Wrong guess.** That repair had found the new node slow. A log line for that never appeared in the failing runs. A list of the
misplaced fragments showed the extra one.

**Fix.** The test computes the target of each move from the placement, and expects exactly those on the new node.
