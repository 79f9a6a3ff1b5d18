# `fsck` names no file while more than m nodes are down

A language model found this, on real processes. It is open.

## How it showed

With three of seven nodes down under 4+2, `fsck --json` printed no report, only a chunk ID and "Connection refused".
With two down it listed every file. The manual's action for an `unreadable` revision is to bring back the missing nodes,
so it should list these.

## Cause

`Checker::visit_roots` accepts only errors for which `is_loss` holds. An unreachable tree node gives `kUnavailable`,
whereas `ClusterStore::verify` reports an unreachable data chunk as unreadable.

## Test

`test_fsck_names_the_files_whose_trees_are_on_unreachable_nodes` in `tests/integration/faults/test_store_checks.py`, a strict `xfail`.
