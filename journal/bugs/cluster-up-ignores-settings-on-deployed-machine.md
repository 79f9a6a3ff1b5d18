# `cluster up --set` changed no node of a deployed machine

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** With `--set store.parity_fragments=3`, `cluster up` and `status` reported four copies. Files had
three, and the loss of three nodes destroyed some.

**Cause.** The option edits `sparsefs.toml`, which only commands read on a deployed machine. Its nodes read
`ROLE-N.toml`.

**Fix.** `cluster up` refuses `--set` in a directory that `deploy` wrote, before it changes anything. `status` also
compares m with [the stored chunks](status-ignores-lower-parity.md).

**Test.** `test_cluster_up_refuses_settings_on_a_deployed_machine` in `tests/integration/faults/test_code_changes.py`.
