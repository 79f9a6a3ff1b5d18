# A new etcd member copies a corrupt leader, and the intact member is discarded

A language model found this, on real processes. It is open.

## How it showed

One bit of a directory entry's key flipped in the running leader. A follower's disk was replaced before the next
comparison. That comparison moved the third member's intact data to `etcd.diverged`. The file then gave `ENOENT` on a
new mount and its directory `EIO`, and `status` told the operator to check the disk of the intact member. Without the
replacement, the leader was recopied and the file stayed readable. The recovery was not tried.

## Cause

A member without data receives the leader's database file as a snapshot. `add_learner` in `member_startup.cc` does not
compare the leader with the other voters first, and nothing verifies the checksums of a received snapshot.
`classify_consistency` counts the copy as an independent vote. Only a member that finds a corrupt record on its own disk
calls `has_majority_among_others`.

## Test

`test_replacement_of_a_disk_does_not_spread_the_damage_of_the_leader` in `tests/integration/faults/test_damaged_members.py`, a strict `xfail`.
