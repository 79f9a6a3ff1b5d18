# `status` permitted the loss of a rack that older chunks did not survive

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** One machine with six disks had 4+2. A second machine made the code 1+1, and `status` reported
`has_enough_racks`. The loss of either machine destroyed the earlier data.

**Cause.** The scan excused a chunk if the racks were too few for its own code, and `status` made its promise if they
sufficed for the configured one.

**Fix.** A node's summary flags each fragment for whose code the racks are too few. With any such flag,
`has_enough_racks` is false, and `status` says that no rack may be taken down.

**Not chosen, or left.** Converting to the narrower code would lower m, and would break the rule that only lesser
schemes are deleted, which keeps concurrent passes from deleting each other's results. Failing `status` would block
every rolling restart on a state that no repair ends.

**Test.** `test_status_promises_no_rack_while_chunks_of_a_wider_code_are_stored` in
`tests/integration/faults/test_code_changes.py`.
