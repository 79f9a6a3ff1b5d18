# A write that waited for staging space outlived a discard

**Found by** a model that tested release 0.3.0 without having written it.

**Symptom.** Two processes edited a synced checkpoint beside an open reader, faster than the store accepted data. One was killed, and an open
discarded the edit. The other's waiting request was then applied to the clean file, and the next job's `fsync` committed that MiB.

**Cause.** A write checked its handle and recorded its change before it waited, and never again. Only truncations and writebacks postponed
a discard. `fallocate` and clones had the same gap.

**Fix.** After its waits, each change checks and records itself again, and postpones discards until it is applied
(`FlushController::begin_application`). Postponing them for the whole wait would have blocked the restarted job's open in an outage.

**Cost.** Three more uncontended locks of the file's controller for each request; not measured.

**Test.** `test_write_that_waited_during_a_discard_does_not_enter_the_next_save`.
