# The drain of a dead node stops its rebuild

A language model found this, on real processes. It is open.

## How it showed

Four nodes with three copies were filled to 90% of what the hosts may use. One was killed and drained. Twelve chunks
stayed degraded, with 16 MiB free on each node. Without the drain, all were rebuilt.

## Cause

`RepairCoordinator::take_snapshot` counts the dead, draining node as lost, but `count_replaceable_nodes` no longer
counts it as active. So the loss seems to exceed the reserve, and `keeps_reserve` is set. `check_drain_space` takes an
unreachable node to hold 0 bytes.

## Test

`test_dead_node_is_rebuilt_after_its_drain` in `tests/integration/faults/test_store_checks.py`, a strict `xfail`.
