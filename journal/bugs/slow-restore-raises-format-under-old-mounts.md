# A slow restore raised the format under old mounts

**Found by.** A model that tested the fixes of this release without having written them.

**Symptom.** After a restore of over 30 s, running mounts of 0.3.0 gave `EOPNOTSUPP` until a cold restart.

**Cause.** The [30 s for the hosts to register again](restore-during-upgrade-locks-out-old-mounts.md) counted from the start of the restore.

**Fix.** Its last transaction stores the time in `sparsefs-restore-time`, and they count from that too. The command of release 0.3.0 does
not store it, so restore with the new one.

**Test.** `FormatVersionTest.StaysAfterASlowRestore`.
