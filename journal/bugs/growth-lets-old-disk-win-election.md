# A restart that grew etcd let an old disk drop a commit

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** One member lagged, all three stopped, the list grew to five, and another member returned with an old
disk. The lagging member and the old disk elected a leader, and a synced file had its previous contents.

**Cause.** After a full stop exactly a quorum starts, so that a leader needs the vote of the newest log. The quorum was
that of `meta_node.members`: three of five, which was every one of etcd's three voters.

**Fix.** The start rules count over a `MemberList`. It begins as the configured members, and follows etcd's voters while
the member serves. Without a quorum, it follows the voters that the running members list. A member that replays its log
lists the voters of earlier times, so a differing list counts only after two election timeouts without a change, and no
member starts meanwhile. A member that learns of a further voter forgets the full stop that it has seen. The comparison
of the databases counts voters too.

**Not chosen, or left.** Taking the list from the member's own disk would make an old disk wait for a member that was
removed long ago. This fix missed [a disk from before the growth](disk-from-single-member-elects-itself.md).

**Cost.** A full stop takes two election timeouts longer if the config files and etcd disagree.

**Test.** `test_full_stop_that_adds_members_starts_only_a_quorum_of_the_voters` in
`tests/integration/faults/test_etcd_membership.py`, and `tests/unit/metadata_server/member_list_test.cc`. The model of
restarts still has a fixed membership.
