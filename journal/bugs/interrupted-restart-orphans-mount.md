# An interrupted `cluster restart` loses track of the mount

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** The handover completes, but `cluster status` says that the mount is stopped, and `down` leaves it running.

**Cause.** The new process is recorded only once it is ready.

**Fix.** **Open; no fix was built.** A similar fault after growth is [fixed](added-store-host-orphans-maintenance.md).

**Test.** `test_cluster_tracks_the_mount_of_an_interrupted_restart` in
`tests/integration/faults/test_mount_life_cycle.py`, an expected failure.
