# After growth, a crash of three members of five needed an operator

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** Two members were added as documented, with no restart of the first three. Members 3 to 5 crashed and
returned, and etcd never had a leader again.

**Cause.** Members 1 and 2 were a majority of the list that they had read at their start, so they never stopped for the
full stop that the others awaited.

**Fix.** A serving supervisor follows etcd's voters every second; see [the growth of
etcd](growth-lets-old-disk-win-election.md).

**Test.** `test_members_that_were_not_restarted_after_growth_take_part_in_a_full_stop` in
`tests/integration/faults/test_etcd_membership.py`.
