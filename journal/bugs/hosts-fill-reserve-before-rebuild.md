# The hosts fill the rebuild reserve before the rebuild

A language model found this, on real processes. It is open.

## How it showed

Seven nodes of 64 MiB with 4+2 had 60 MiB free and 62 MiB reserved. Three seconds after one was killed, the other six
offered 104 MiB and reserved nothing. A host saved 62 MiB, and repair then rebuilt no fragment: all older files stayed
degraded. Without those saves it rebuilt all of them. A restart has the same effect: the hosts took the reserve while
the node was down, and its later death was not rebuilt.

## Cause

`run_node_monitor` leaves the nodes of the down list out of `compute_rebuild_reserves`, which subtracts them from the
number of reserved nodes. The rebuild starts only after `maintenance.dead_node_timeout` and may take an hour, and
nothing keeps its space meanwhile. The manual mentions the release, but also says that the hosts cannot fill the space
of a rebuild. The reserve should include the bytes that are not yet rebuilt.

## Test

`test_hosts_leave_the_space_for_a_pending_rebuild` in `tests/integration/faults/test_store_checks.py`, a strict `xfail`.
