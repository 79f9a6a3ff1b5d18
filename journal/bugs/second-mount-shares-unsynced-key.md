# Two mounts with one host name shared their keys of unsynced writes

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** With `commit=fsync`, a file was closed on one mount and renamed on another of the same machine. The second
attempt installed an empty file.

**Cause.** The key ended in the host name, so each mount took the other's key for its own, whose error is given once.

**Fix.** The key also has a hash of the mount's data directory, which survives a restart and a handover. No cost.

**Test.** `test_mount_with_the_same_host_name_cannot_publish_a_new_file`.

**Mistake.** The first version hashed the path as it was spelled, so a handover with a relative `--config` lost the mount's own keys.
A model that tested the fix found that.
