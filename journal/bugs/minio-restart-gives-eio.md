# A graceful restart of MinIO gave `EIO`

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** Requests that ran at its shutdown failed at once.

**Cause.** MinIO answers them with status 499, which counted as permanent.

**Fix.** It is retried.

**Test.** `test_transient_error_of_minio_is_retried` in `tests/integration/faults/test_s3_replies.py`.
