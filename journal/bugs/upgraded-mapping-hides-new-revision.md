# After an upgrade, a closed mapping hid later commits

**Found by.** A model that tested the system without having written it. Release 0.3.0 does not have this fault.

**Symptom.** A job had mapped a file and closed it on a mount of 0.3.0. After the handover, each open on that host gave
the old bytes.

**Cause.** A process that the mount cannot inspect [counts as a holder](closed-mapping-of-a-user-hides-commits.md) if it
started after the open. A handle of 0.3.0 has no such time, so every one counted.

**Fix.** Such a handle counts as opened at the start of the mount process.

**Test.** `test_closed_mapping_from_the_previous_release_hides_no_commit`, in `make test-upgrade`. It shows the fault
only on a machine that has such a process.
