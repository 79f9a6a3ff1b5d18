# Any reply with status 200 confirmed a PUT

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** A gateway answered with its own page, and `fsync` committed a revision with no chunks.

**Cause.** The reply was discarded.

**Fix.** It needs an `ETag`, and the same CRC-32C if it has one. Otherwise the PUT is retried.

**Cost.** A proxy must pass the `ETag` on. The tests' own proxy did not.

**Test.** `test_put_needs_more_than_status_200` in `tests/integration/faults/test_s3_replies.py`.
