# A replaced metadata machine stayed a voter

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** A dead machine was replaced by one with another name. `status` printed 3 of 3 while etcd had four
voters, and etcd did not return from the next restart of one member.

**Cause.** Nothing compared the config file with etcd's voters, and no command removed one.

**Fix.** A member refuses to join while etcd has a voter that its list lacks, and names the new command `metadata
remove-member`. That command needs the member's port to be closed, and an entry that the others commit without it.
`status` checks every voter that etcd lists.

**Not chosen, or left.** Removing the voter automatically would let one mistyped list expel a member that is only
partitioned.

**Cost.** One more step in such a replacement. `status` must reach the client address of every voter.

**Test.** `test_member_with_a_new_address_joins_only_after_the_removal_of_the_dead_one` in
`tests/integration/faults/test_etcd_membership.py`.
