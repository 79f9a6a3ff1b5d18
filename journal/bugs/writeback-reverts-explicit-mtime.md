# Writeback replaced the mtime of a later `utime`

**Found by** a language model that tested release 0.5.0 without having written it.

**Symptom.** After stores to a mapping, `utime` and `msync`, the revision had the time of the writeback.

**Cause.** The stores reached the mount after the `utime`, and counted as a new write.

**Fix.** An explicit mtime first writes the stores back.

**Cost.** Such a `utime` on a mapped file takes as long as the first step of an `fsync`.

**Test.** `test_explicit_mtime_outlasts_the_writeback_of_earlier_stores`.
