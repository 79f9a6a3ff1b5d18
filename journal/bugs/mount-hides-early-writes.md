# A mount hides what a job saved before it

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** The synced file stays on the node's disk, below the mountpoint.

**Cause.** Nothing protects or checks the underlying directory.

**Fix.** **Open; no fix was built.** The mount could refuse a mountpoint that has files.

**Test.** `test_mount_does_not_hide_what_a_job_saved_before_it` in `tests/integration/faults/test_mount_life_cycle.py`,
an expected failure.
