# A truncated listing was not retried

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** One such reply failed `gc`, a backup or a restore.

**Cause.** The SDK returns a parse error, so the check for a malformed listing was never reached.

**Fix.** That error is transient.

**Test.** `test_truncated_listing_is_retried` in `tests/integration/faults/test_s3_replies.py`.
