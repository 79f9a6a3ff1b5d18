# A second restore raised the format under old mounts

**Found by.** A model that tested the fixes of this release without having written them.

**Symptom.** Running mounts of 0.3.0 gave `EOPNOTSUPP` until a cold restart.

**Cause.** A restore deletes the registrations, so the version waits for 30 s. The time of the restore was taken from the sequence
offset, which can be 71 minutes ahead.

**Fix.** If the offset is ahead of the clock, the version waits while the key of the locks' grace period exists. Every restore writes it,
and maintenance removes it after 20 s. A first fix waited for that key after any restore, so a cluster without maintenance never got
the new format.

**Test.** `FormatVersionTest.StaysAfterARestoreUntilTheHostsHaveRegisteredAgain`.
