# Without CAP_SYS_PTRACE, a root job's open file counts as closed

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** A job that had run a subprocess opened its file again during a slow read, and got another host's revision.
The host then had two versions, and one `fsync` dropped the other's synced write.

**Cause.** `CloseDetector` trusts an incomplete scan of `/proc` if the opener has the mount's uid. The job may still
have more capabilities.

**Fix.** A file counts as closed only if each opener was traceable at its open and still is, and no untraceable process
of the mount's user has started since, which could have inherited the descriptor.

**Rejected.** Distrusting the scan for any untraceable process of that user. Every login session has one, so a mapping
without a descriptor would always hold an ordinary user's mount at its revision. Now only a later process has that effect.

**Test.** `test_open_file_of_an_untraceable_root_job_keeps_its_revision`.
