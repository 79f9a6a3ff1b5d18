# An unlock missed the stores to a file that the mount may not read

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** Before Linux 6.16, on a mount without root, a job stored to a mapping of its file of mode 0600, and
unlocked while the page's writeback was waiting. The next holder read the old bytes.

**Cause.** The helper waits for writeback by opening and closing the file. Without the permission, the mount invalidated
the pages instead, which overtakes a writeback that has begun.

**Fix.** After that invalidation, the mount waits until it has answered each writeback that the kernel had queued, as it
does for `fsync`.

**Test.** `test_unlock_includes_stores_to_a_file_that_the_mount_may_not_read`, which fails without the fix only on those
kernels.
