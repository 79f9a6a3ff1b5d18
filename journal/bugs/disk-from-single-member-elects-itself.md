# A disk from before growth to three members elected itself

**Found by.** A model that tested the fix for the growth of etcd without having written it. Release 0.3.0 has the fault
too.

**How it showed.** etcd grew from one member to three. The first member restarted with a disk from before the growth,
and the others were frozen for 15 s. It served its old state alone, and 495 of 585 synced files were absent on the
majority.

**Cause.** A barrier protects the quorums of the present voters. etcd counts the voters of its own log, and a supervisor
accepted any log with the right member ID.

**Fix.** The supervisor reads the voters from the newest snapshot and the log. If they could form a quorum apart from
the present ones, the member sets its data aside and joins under a new ID, which no earlier list contains. After a full
stop, such a log counts as a lost disk. An empty disk would receive the log from its start, and so pass through the same
list: a member that joins a single voter records that ID in etcd, and an empty disk does not reuse it.

**Not chosen, or left.** An empty disk still takes its old ID if it must complete the quorum after a full stop, and in a
cluster that grew under 0.3.0. It would have to be cut off while it has applied only the part of the log with one voter;
that was not reproduced.

**Cost.** A member that was down during two changes of the membership copies the database again.

**Test.** `test_former_single_member_cannot_elect_itself_from_an_old_or_empty_disk` and
`test_disk_of_a_single_member_counts_as_lost_after_a_full_stop` in `tests/integration/faults/test_etcd_membership.py`.
