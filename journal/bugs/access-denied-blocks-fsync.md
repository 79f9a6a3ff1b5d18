# `AccessDenied` blocks `fsync` for `mount.io_timeout`

**Found by** a model that tested release 0.3.0 without having written it.

**Symptom.** With credentials that lack `s3:PutObject`, `fsync` gives its `EIO` only after `mount.io_timeout`, and `status` reports nothing.

**Cause.** The request fails at once, but `ChunkUploader` retries every error, and the flush waits for its deadline whatever the cause.

**Fix.** An `fsync` fails once its uploads have been denied for 5 s. It keeps the writes, so a later one can commit them.

**Kept.** A close still waits for `mount.io_timeout`. Its failure discards the writes, which a brief error in a bucket policy must not cause.

**Test.** `test_access_denied_fails_fsync_long_before_the_timeout`.
