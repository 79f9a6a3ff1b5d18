# A damaged fragment on its primary node was never repaired

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** A node with bit rot was down until its fragments had been rebuilt on their alternates. After its
return, `status` reported damaged fragments for ever, and repair found no work.

**Cause.** Repair took the alternate with its intact copy as the target, and a primary node refuses to delete its own
copy.

**Fix.** A writable primary node with any copy is the target, so a damaged one is overwritten from the alternate.

**Not chosen, or left.** A full primary node keeps its damaged copy until it has space.

**Test.** `AlternateRepairTest.DamagedCopyOnThePrimaryNodeIsOverwrittenFromTheAlternate` in
`tests/unit/store/alternates_test.cc`.
