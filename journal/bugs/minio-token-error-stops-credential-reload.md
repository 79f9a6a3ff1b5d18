# `InvalidTokenId` stopped the reload of credentials

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** Reads gave `EIO` although the credentials file was right again.

**Cause.** Only Amazon's name for the error was known, and others did not invalidate the provider.

**Fix.** The name is transient, and every rejection invalidates.

**Test.** `test_transient_error_of_minio_is_retried` in `tests/integration/faults/test_s3_replies.py`.
