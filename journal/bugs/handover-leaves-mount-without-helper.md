# A crash just after a handover breaks bind mounts

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** They give `ENOTCONN` after the restart.

**Cause.** The old helper is killed before the commit, and the new one starts some tens of milliseconds after it.

**Fix.** **Open; no fix was built.** The present helper cannot start earlier: its `stat` would block on the frozen
mount, and its parent's death would abort the connection.

**Test.** `test_bind_mount_survives_a_crash_just_after_a_handover` in
`tests/integration/faults/test_mount_life_cycle.py`, an expected failure.
