# The history checker rejected an open that followed a killed close

**Refuted: the oracle was wrong.** One run of `test_promises_hold_under_faults` reported `close-to-open`: "opened 5096, replaced 26.8 s earlier". A language model
then repeated the test under load, and got three such records in 11 runs, as `exact-read`.

**The records.** A worker is killed while the store corrupts payloads, so the background commit of its changes is delayed. The next session of that host opens the file and reads those
changes, with the killed session's own stamps. The mount is killed about a second later, which ends the commit. Stalled puts, a killed writer, a read and a killed mount force this order.

**Why that is right.** A host reads its own acknowledged writes, and a crash may lose those that were not synced. An open that always waits for the background commit was
[rejected](open-during-background-commit-gets-stale-base.md).

**The oracle** now accepts a base of the killed session plus all its acknowledged changes, if the reader is on the same host, committed nothing, and that mount then crashed.

**Tests.** `test_reader_before_a_mount_crash_may_see_only_the_exact_changes_of_a_killed_session`, which rejects a torn write, a missing write, a hole and another base, and
`test_uncommitted_changes_are_visible_only_after_a_kill_on_the_mount_that_crashes`.
