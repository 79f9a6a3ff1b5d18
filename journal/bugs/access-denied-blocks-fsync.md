# `AccessDenied` blocks `fsync` for `mount.io_timeout`

**Found by** a model that tested release 0.3.0 without having written it.

**Symptom.** With credentials that lack `s3:PutObject`, `fsync` gives its `EIO` only after `mount.io_timeout`, and `status` reports nothing.

**Cause.** The request fails at once, but `ChunkUploader` retries every error, and the flush waits for its deadline whatever the cause.

**Fix.** An `fsync` fails once its uploads have been denied for 5 s. It keeps the writes, so a later one can commit them.

**Kept.** A close still waits for `mount.io_timeout`. Its failure discards the writes, and their draft would need the same bucket. A denial that will
end, as during a change of the bucket's policy or of the credentials, gets the same replies as one that will not. So any earlier error loses a
save that succeeds today.

**Test.** `test_access_denied_fails_fsync_long_before_the_timeout`. `test_close_outlasts_only_a_brief_denial` has both cases of a close, and the
lasting one is an expected failure.
