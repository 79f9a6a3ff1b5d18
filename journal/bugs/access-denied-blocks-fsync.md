# `AccessDenied` blocks `fsync` for `mount.io_timeout`

**Open.** Found by a model that tested release 0.3.0 without having written it.

**Symptom.** With credentials that lack `s3:PutObject`, `fsync` gives its `EIO` only after `mount.io_timeout`, and `status` reports nothing.

**Cause.** The request fails at once, but `ChunkUploader` retries every error, and the flush waits for its deadline whatever the cause.

**Not tried.** Ending the wait at that error. It would make a close discard its writes during a brief error in a bucket policy or a
certificate, which the wait now survives.

**Test.** `test_access_denied_fails_fsync_long_before_the_timeout`, an expected failure.
