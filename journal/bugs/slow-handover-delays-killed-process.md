# A slow handover keeps a killed process alive

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** A process with ten descriptors ends about 40 s after SIGKILL.

**Cause.** Each FLUSH of its exit is [held for a round](slow-handover-fails-health-probes.md).

**Fix.** The same: a slow drain serves the requests of killed threads.

**Test.** `test_killed_reader_ends_during_a_slow_handover` in `tests/integration/faults/test_mount_life_cycle.py`.
