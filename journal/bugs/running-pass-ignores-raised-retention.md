# A running pass trimmed with an outdated retention

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** A pass that was paused across `retention --keep 100` cut 32 revisions to 8.

**Cause.** The collector dropped the setting's revision, on which the trimmer's guard depends. The guard's own test
passed, since it did not go through the collector.

**Fix.** The collector passes the policy whole.

**Test.** `PacedCollection.PassStopsTrimmingOnceTheRetentionIsRaised` in `tests/unit/maintenance/collector_test.cc`.
