# An interrupted `cluster restart` loses track of the mount

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** The handover completes, but `cluster status` says that the mount is stopped, and `down` leaves it running.

**Cause.** The new process is recorded only once it is ready.

**Fix.** `processes.json` lists it as a successor from its start. It becomes the node's process once the old one has exited, and
`cluster down` stops both. A [similar fault](added-store-host-orphans-maintenance.md) followed growth.

**Test.** `test_cluster_tracks_the_mount_of_an_interrupted_restart` in `tests/integration/faults/test_mount_life_cycle.py`.
