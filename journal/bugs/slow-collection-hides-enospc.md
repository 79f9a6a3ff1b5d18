# A full store gave `EIO` if its collections outlasted `mount.io_timeout`

**Found by** a language model, when `test_hosts_leave_the_space_for_a_pending_rebuild` failed in about one run of 40.

**Symptom.** With a timeout of 3 s and one node down, a close gave `EIO` with "no upload progress: no reply", and not `ENOSPC`.

**Cause.** From reading: the refused put waited for up to two collections before it reported anything, and the flush timed out first.

**Fix.** A put waits for at most two thirds of `mount.io_timeout`. Uploads are repeated until the timeout anyway.

**Cost.** A put that nothing repeats gives `ENOSPC` sooner if the collection is slow.

**Test.** That test, which shows it only now and then.
