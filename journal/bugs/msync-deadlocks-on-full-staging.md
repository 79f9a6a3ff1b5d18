# `msync` deadlocked a small staging area

**Found by** a language model that reviewed release 0.5.0. Another one reproduced it.

**Symptom.** With more writers than the staging area has MiB, an `msync` blocked all writes of the mount for `mount.io_timeout`, and then they failed.

**Cause.** A write took its staging space and then waited at the closed `WriteGate`. The writeback of the `msync` needed that space.

**Fix.** A write passes the gate first.

**Cost.** An `msync` also waits for the writes that are waiting for space, as an `fsync` does.

**Test.** `test_msync_gets_staging_space_beside_more_writers_than_it_has_segments`.
