# `AccessDenied` blocks `fsync` for `mount.io_timeout`

**Found by** a model that tested release 0.3.0 without having written it.

**Symptom.** With credentials that lack `s3:PutObject`, `fsync` gives its `EIO` only after `mount.io_timeout`, and `status` reports nothing.

**Cause.** The request fails at once, but `ChunkUploader` retries every error, and the flush waits for its deadline whatever the cause.

**Fix.** An `fsync` fails once its uploads have been denied for 5 s. It keeps the writes, so a later one can commit them.

**Kept, because every faster close loses a save.** A close still waits for `mount.io_timeout`. Suppose that it gave up after a shorter time T.
A denial that ends between T and the timeout, as during a change of the bucket's policy, has given the same replies up to T as one that never
ends. So that close fails too, where today it succeeds. The two cases of the test below are such a pair, with T at 8 s. A prototype
gave a close the 5 s of `fsync`. The lasting case then passed, and in the brief one `cp` failed, where it succeeds today.

| Way around it | Why it fails |
|---|---|
| Succeed at T, and upload later | The close confirms a commit that may never happen |
| Fail at T, and keep the writes for a later commit | The job still fails, and a save that it was told has failed is published |
| Fail at T, and keep a draft | The draft needs the same bucket |
| Fail at once after an earlier denial | That denial may end in the next second too |

`mount.io_timeout` is the operator's choice of T.

**Test.** `test_access_denied_fails_fsync_long_before_the_timeout`. `test_close_outlasts_only_a_brief_denial` has both cases of a close, and the
lasting one is an expected failure.

**A denied draft.** With `commit=fsync`, an `fsync` or a rename of a closed file waited for its draft until the timeout. It now gives up after the same 5 s, and the
draft goes on (`test_denied_draft_fails_its_publication_long_before_the_timeout`).
