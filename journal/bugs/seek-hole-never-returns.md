# `SEEK_HOLE` never returned

**Found by** a model that tested release 0.3.0 without having written it.

**Symptom.** After cached reads in over 65,536 separate MiB of a file with an `O_RDWR` handle, `lseek` spun in the mount. Its caller held the
inode lock and survived SIGKILL, so the file's writers blocked.

**Cause.** At that limit the cached ranges become one up to `INT64_MAX`. The search rounded that up, and no data offset exceeds 2^63.

**Fix.** The search ends at the file's size, and when its caller is killed.

**Cost.** None.

**Test.** `test_seek_hole_returns_after_more_cached_ranges_than_the_mount_tracks`.
