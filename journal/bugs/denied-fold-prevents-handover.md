# A fold that S3 denied prevented a handover

**Found by** a language model that tested 0.4.0, and reproduced by another.

**Symptom.** A file's data was uploaded, and the bucket denied the put of its tree. A reload, as for new credentials, failed after
`mount.handover_timeout` with "the upload of unsynced writes did not end".

**Cause.** A background fold that failed scheduled itself again at once, so the drain never found the file idle.

**Fix.** **Partial.** During a handover, a background fold that has failed is not repeated. The state carries its ranges, and the next process folds them.

**Still open.** A close, a draft and a periodic commit of `commit=always` [repeat a denied fold](close-discards-during-short-s3-refusal.md) for
`mount.io_timeout`, and the drain waits for them as for any running call. The handover is then refused, and loses nothing. The first two would lose their
save if they gave up. A periodic commit could be cancelled; that was not built, and these three cases have no test.

**Test.** `test_handover_succeeds_while_a_background_fold_is_denied`.
