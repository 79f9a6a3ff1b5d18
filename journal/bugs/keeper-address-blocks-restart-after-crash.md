# A user can keep a crashed mount from starting

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** The new process blocks while another one listens on the keeper's address.

**Cause.** The abstract address is predictable and bound only after the crash, and `connect` has no timeout.

**Fix.** **Open; no fix was built.** The address needs a random part, while that of 0.3.0 must still be tried.

**Test.** `test_crashed_mount_starts_although_its_keeper_address_is_taken` in
`tests/integration/faults/test_mount_life_cycle.py`, an expected failure.
