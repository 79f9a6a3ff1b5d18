# A second restore raised the format under old mounts

**Found by.** A model that tested the fixes of this release without having written them.

**Symptom.** Running mounts of 0.3.0 gave `EOPNOTSUPP` until a cold restart.

**Cause.** A restore deletes the registrations, so the version waits for 30 s. The time of the restore was taken from the sequence
offset, which can be 71 minutes ahead.

**Fix.** The version also waits while the key of the locks' grace period exists. Every restore writes it, and maintenance removes
it after 20 s on a monotonic clock. Treating each future offset as recent would hold an upgrade back for as long as a clock had
been wrong.

**Test.** `FormatVersionTest.StaysAfterARestoreUntilTheHostsHaveRegisteredAgain`.
