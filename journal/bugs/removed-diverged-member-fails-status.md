# `status` reports a diverged member after its removal

A language model found this, on real processes. It is open.

## How it showed

A member diverged and was recopied. Its machine was stopped and erased, removed with `metadata remove-member`, and
replaced under another address. `status` kept asking for the deletion of `etcd.diverged` on the removed machine, so
every procedure that waits for `status` was blocked. The replacement of a member that had not diverged ended healthy.

## Cause

Only the member's own supervisor deletes `sparsefs-diverged/NAME`. `remove_stopped_member` leaves the key, and
`check_diverged_members` does not compare it with the voters.

## Test

`test_status_does_not_report_the_divergence_of_a_removed_member` in `tests/integration/faults/test_damaged_members.py`, a strict `xfail`.
