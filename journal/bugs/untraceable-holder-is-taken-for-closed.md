# Without CAP_SYS_PTRACE, a root job's open file counts as closed

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** A job that had run a subprocess opened its file again during a slow read, and got another host's revision.
The host then had two versions, and one `fsync` dropped the other's synced write.

**Cause.** `CloseDetector` trusts an incomplete scan of `/proc` if the opener has the mount's uid. The job may still
have more capabilities.

**Open.** No fix has been attempted. One would count a descriptor as hidden whenever a process with the opener's uid
could not be inspected.

**Test.** `test_open_file_of_an_untraceable_root_job_keeps_its_revision`, an expected failure.
