# Two revisions had one mtime

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** A second process wrote during the upload of a `close`, and closed later. Both revisions had its mtime, so
`rsync -a` never copied the second.

**Cause.** A commit took the file's mtime when it was sent, and not at its cut.

**Fix.** Each epoch records the mtime at its cut. `utime` changes it only if no write has followed.

**Tests.** `test_commit_does_not_have_the_mtime_of_a_later_write`,
`test_explicit_mtime_during_an_upload_is_that_of_the_commit`.
