# An idle opener with many mappings slowed every page read

**Found by** a model that tested 0.4.0 before its release. Release 0.3.0 does not have it.

**Symptom.** Beside an idle `O_RDWR` opener with 3,000 mappings, 10,000 page faults of another process took 24 to 31 s.

**Cause.** [Each page read](killed-mapper-of-cached-pages-is-taken-for-idle.md) listed that opener's mappings.

**Fix.** After a burst of 250 ms, repeated checks get an eighth of the time. One check after the first fault of each `O_RDWR` handle is always made.
It suffices while writeback names that handle, because writeback would name the idle one if that had been mapped since. If checks were skipped and
writeback names another handle, the opener counts as mapped. In one run the faults took 1.5 s, and 0.8 s without the opener.

**Failed attempt.** Counting every opener as mapped once the budget was used up let its death fail the edit of another process.

**Open.** A second mapping of a handle is missed if every page read during both mappings was skipped. With 23,000 other mappings in the opener,
another process's `close` published its killed half edit in 4 of 4 runs (`test_killed_opener_that_mapped_twice_during_skipped_checks_leaves_a_draft`).
The failed attempt above closes this gap. So does a check at every page read, at 16 to 20 times the time for those faults. This gap is therefore a cost, and no impossibility.
Skipping only an opener whose CPU time has not changed was considered and not built: the kernel updates that time at ticks, and a busy opener would be slow again.

**Tests.** `test_cost_of_a_page_fault_does_not_depend_on_the_mappings_of_an_idle_opener` and
`test_death_of_an_opener_whose_checks_were_skipped_counts_only_with_a_mapping`.
