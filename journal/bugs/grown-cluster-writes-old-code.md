# After growth, running mounts wrote the old code

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** `cluster up --stores 3` on a cluster of one node changed the code to 1+2. A file that was synced
afterwards had one copy, `status` succeeded, and the replacement of one disk destroyed it.

**Cause.** Each process reads its code at its start, and `cluster up` started only the nodes that were not running.

**Fix.** `processes.json` records the code with which each process started. `cluster up` restarts the maintenance nodes
and hands over the mounts whose configured code differs. For processes that it does not manage, each heartbeat names its
m, and `status` fails for a host that writes fewer parity fragments. What such a host has written [fails `status`
too](status-ignores-lower-parity.md).

**Not chosen, or left.** A code in the placement map would reach every process without a restart, but would override the
setting of a single host, and releases that do not know the field would drop it.

**Cost.** One handover of each mount when the code changes, and one field in the heartbeat from format version 4.

**Test.** `test_running_nodes_write_the_new_code_after_growth` and
`test_status_names_a_host_that_writes_fewer_parity_fragments` in `tests/integration/faults/test_code_changes.py`.
