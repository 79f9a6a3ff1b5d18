# A stopping mount confirmed stores that it had refused

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** After SIGTERM, while another file was still uploading, a job stored to shared mappings. A repeated `msync`,
an unlock and a rename over a checkpoint all succeeded, and no revision had the stores.

**Cause.** The stop refuses page writeback, and the kernel then marks the pages clean. A flush failed after the stop
only if the file was dirty, which it no longer was.

**Fix.** One flag for the mount fails every new `fsync`, rename, link, lock call and close of a writable handle with
`EIO`, and every writable open with `EROFS`. A flush that has passed that check fails too if its file is stopped before
it begins, dirty or not. A close still does its bookkeeping, because the FLUSH of a killed process must not be lost.
Locks that a close releases during the stop wait for all commits of the mount.

**Rejected.** Recording the refused writeback as a failure would discard the changes that the stop is saving.

**Cost.** During the stop, those calls fail also on files that lack nothing.

**Test.** `test_stopping_mount_confirms_no_refused_store`.

The first version of `test_stopping_mount_confirms_no_refused_store` failed under load. It waited for the `EIO` of `msync`, which
begins before the stop has saved that file's pages, so its next store could still be saved. It now waits until writeback fails.
