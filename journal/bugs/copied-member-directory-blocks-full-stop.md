# A copy of another member's directory blocked a full stop

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** A member was seeded with a copy of another's directory while all were stopped. Both started under one
ID and counted as a quorum, so etcd never had a leader.

**Cause.** The first member to start after a full stop trusted the ID in its log.

**Fix.** A serving member stores the peer address of its ID in `etcd/peer-address`. A log with another address counts as
a lost disk, but never as an empty one: it prevents a new cluster, and moves to `etcd.previous` only when the member
starts empty. A single voter may change its address, and now tells etcd, so that members can join a survivor that was
recovered on another machine.

**Not chosen, or left.** A directory that last served under 0.3.0 has no address, and is recognized only once its etcd
has a quorum.

**Test.** `test_copy_of_another_members_directory_counts_as_a_lost_disk`,
`test_swapped_disks_are_kept_until_they_are_swapped_back` and
`test_survivor_with_a_new_address_is_found_by_the_other_members` in `tests/integration/faults/test_etcd_membership.py`.
