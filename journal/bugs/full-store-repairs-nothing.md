# A full store replaces no damaged fragment

A language model found this, on real processes. It is open.

## How it showed

Three nodes of 256 MiB were filled until `ENOSPC`, at 246 MiB. A damaged fragment of 1 MiB was still there after 20 s of
passes. In a half empty store it was replaced.

## Cause

Such a store has no rebuild reserve, so `take_snapshot` lists every node that refuses the hosts' puts in `full_nodes`,
and repair chooses no target. The node itself would accept a put with `sparsefs-use-reserve`, and a replacement frees as
much as it takes.

## Test

`test_damaged_fragment_is_replaced_in_a_store_that_the_hosts_have_filled` in `tests/integration/faults/test_store_checks.py`, a strict `xfail`.
