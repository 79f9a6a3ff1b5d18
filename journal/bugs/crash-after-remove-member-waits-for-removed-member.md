# A full stop just after `remove-member` waited for the removed member

**Found by.** A model that tested the new command without having written it.

**How it showed.** The two remaining members were killed right after the command had succeeded. Both then waited for the
removed one, and the command needs a quorum.

**Cause.** etcd syncs its commit index only with the next entry, so the first member to start listed the earlier voters,
and the others took that list.

**Fix.** The command commits one more entry before it reports success.

**Not chosen, or left.** A full stop between those two entries fails the command, and needs `metadata recover
--trust-disk`.

**Test.** `test_full_stop_just_after_a_removal_does_not_wait_for_the_removed_member` in
`tests/integration/faults/test_etcd_membership.py`.
