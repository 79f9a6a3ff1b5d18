# A user can keep a crashed mount from starting

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** The new process blocks while another one listens on the keeper's address.

**Cause.** The abstract address is predictable and bound only after the crash, and `connect` has no timeout.

**Fix.** If the address is taken, the helper adds a random suffix. The next process tries the plain address, which is all that 0.3.0
knows, and then each address with that prefix in `/proc/net/unix`. It connects without blocking, and skips other users' listeners.

**Test.** `test_crashed_mount_starts_although_its_keeper_address_is_taken` in `tests/integration/faults/test_mount_life_cycle.py`.
